package io.phasegate.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The boundaries between modules. This module has all of them on its class path. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.phasegate");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      io.phasegate.internal.protocol              | java.net java.nio.channels io.netty io.phasegate.internal.rpc
      io.phasegate.client            | io.phasegate.internal.consensus io.phasegate.internal.coordinator io.phasegate.internal.store.replicated io.phasegate.internal.store.cache
      io.phasegate.internal.coordinator       | io.phasegate.internal.store io.phasegate.client io.phasegate.internal.postgres io.phasegate.internal.redis
      io.phasegate.internal.coordinator.state | io.phasegate.internal.runtime io.phasegate.internal.rpc
      io.phasegate.internal.consensus         | io.phasegate.internal.store io.phasegate.internal.coordinator io.phasegate.core.format
      io.phasegate.internal.store             | io.phasegate.client io.phasegate.internal.coordinator io.phasegate.core.format
      io.phasegate.internal.redis             | io.phasegate.client io.phasegate.internal.coordinator io.phasegate.internal.store
      io.phasegate.harness.checker   | io.phasegate.internal.coordinator io.phasegate.internal.store io.phasegate.internal.membership
      """)
  void packageDoesNotDependOnOtherLayers(String sourcePackage, String forbiddenPackages) {
    noClasses()
        .that()
        .resideInAnyPackage(toPatterns(sourcePackage))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns(forbiddenPackages))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "io.microraft, io.phasegate.internal.consensus",
    "org.rocksdb, io.phasegate.internal.store.replicated.storage",
    // Lettuce is configured with Netty's types.
    "io.netty, io.phasegate.internal.rpc io.phasegate.internal.redis",
    "io.lettuce, io.phasegate.internal.redis"
  })
  void libraryIsUsedOnlyByItsOwners(String libraryPackage, String ownerPackages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toPatterns(ownerPackages))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPatterns(libraryPackage))
        .check(CLASSES);
  }

  @Test
  void simulatedCodeTakesTimeAndThreadsFromEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            toPatterns(
                "io.phasegate.internal.protocol io.phasegate.internal.consensus io.phasegate.internal.membership io.phasegate.internal.relay io.phasegate.internal.coordinator io.phasegate.client io.phasegate.internal.store"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .callMethod(Thread.class, "sleep", long.class)
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .check(CLASSES);
  }

  private static String[] toPatterns(String packageNames) {
    return Stream.of(packageNames.split(" ")).map(name -> name + "..").toArray(String[]::new);
  }
}
