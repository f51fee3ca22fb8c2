package io.phasegate.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The boundaries between modules. This module has all of them on its class path. */
class ArchitectureTest {
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/internal/io/netty/"))
          .importPackages("io.phasegate");

  private static final String FOUNDATION_PACKAGES =
      "core internal.protocol internal.runtime internal.config internal.spi internal.format";

  @Test
  void foundationUsesNoNetwork() {
    noClasses()
        .that()
        .resideInAnyPackage(toOwnPatterns(FOUNDATION_PACKAGES))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            toPatterns("java.net java.nio.channels io.netty io.phasegate.internal.io.netty"))
        .check(CLASSES);
  }

  @Test
  void clientBringsNoServerCodeAndNoNetty() throws IOException {
    List<String> jarNames =
        Stream.of(Files.readString(Path.of("../../client/target/classpath.txt")).split(":"))
            .map(jar -> Path.of(jar).getFileName().toString().replaceFirst("-\\d.*", ""))
            .toList();

    assertThat(jarNames)
        .filteredOn(name -> name.startsWith("phasegate-"))
        .map(name -> name.substring("phasegate-".length()))
        .containsExactlyInAnyOrder(
            "api",
            "spi",
            "protocol",
            "runtime",
            "config",
            "rpc",
            "membership",
            "routing",
            "store-driver");
    assertThat(jarNames).noneMatch(name -> name.matches("rocksdb.*|microraft|picocli"));
    // The reactor resolves the original POM of the transport, and applications resolve this one.
    assertThat(Path.of("../../internal/transport/.reduced-pom.xml"))
        .content()
        .contains("phasegate-spi")
        .doesNotContain("<groupId>io.netty");
  }

  @Test
  void productionCommandBringsNoHarness() throws IOException {
    assertThat(Files.readString(Path.of("../../cli/target/classpath.txt")))
        .contains("phasegate-node-")
        .doesNotContain("phasegate-harness-");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      core internal.spi internal.config | rpc internal.rpc client internal.client
      client internal.client            | internal.consensus internal.coordinator internal.relay internal.store.replicated internal.store.cache
      internal.coordinator              | store internal.store client internal.client internal.postgres internal.redis
      internal.coordinator.state        | core.runtime internal.runtime rpc internal.rpc
      internal.consensus                | store internal.store internal.coordinator core.format
      store internal.store              | client internal.client internal.coordinator core.format
      internal.redis                    | client internal.client internal.coordinator store internal.store
      harness.checker                   | internal.coordinator store internal.store membership internal.membership
      """)
  void packageDoesNotDependOnOtherLayers(String sourcePackage, String forbiddenPackages) {
    noClasses()
        .that()
        .resideInAnyPackage(toOwnPatterns(sourcePackage))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toOwnPatterns(forbiddenPackages))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "io.microraft, internal.consensus",
    "org.rocksdb, internal.store.replicated.storage",
    // Lettuce is configured with Netty's types.
    "io.netty io.phasegate.internal.io.netty, rpc internal.rpc internal.redis",
    "io.lettuce, internal.redis"
  })
  void libraryIsUsedOnlyByItsOwners(String libraryPackage, String ownerPackages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(toOwnPatterns(ownerPackages))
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
            toOwnPatterns(
                FOUNDATION_PACKAGES
                    + " internal.consensus membership internal.membership relay internal.routing internal.relay"
                    + " internal.coordinator client internal.client store internal.store"))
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

  private static String[] toOwnPatterns(String packageNames) {
    return Stream.of(toPatterns(packageNames)).map("io.phasegate."::concat).toArray(String[]::new);
  }

  private static String[] toPatterns(String packageNames) {
    return Stream.of(packageNames.split(" ")).map(name -> name + "..").toArray(String[]::new);
  }
}
