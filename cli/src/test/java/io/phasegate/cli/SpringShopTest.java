package io.phasegate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.PgBouncer;
import io.phasegate.harness.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of examples/spring-shop/README.md, through PgBouncer. */
@Tag("slow")
class SpringShopTest {
  private static final Path EXAMPLE = Path.of("../examples/spring-shop").toAbsolutePath();

  /**
   * Maven would need the artifacts of this build in its local repository. So {@code mvn} compiles
   * the source into a copy of the example's jar, which keeps the starter only if pom.xml names it.
   */
  private static final String PREAMBLE =
      """
      cp -r "$EXAMPLE"/{pom.xml,src,releases,deploy,Traffic.java} .
      mvn() (
        rm -rf target && mkdir -p target/jar && cd target/jar
        jar -xf "$EXAMPLE/target/shop.jar"
        grep -q phasegate-spring-boot-starter ../../pom.xml || rm BOOT-INF/lib/phasegate-*
        rm -r BOOT-INF/classes && cp -r ../../src/main/resources BOOT-INF/classes
        javac -J-XX:TieredStopAtLevel=1 -parameters -proc:none -cp 'BOOT-INF/lib/*' \\
          -d BOOT-INF/classes ../../src/main/java/shop/*.java &&
          jar -c0mf META-INF/MANIFEST.MF ../shop.jar .
      )
      trap 'touch stop; kill $(jobs -p) $(ls instances) || true; phasegate cluster down || true' EXIT
      """;

  @TempDir Path directory;

  @Test
  void adoptsWithAtMostThirtyChangedLines() throws IOException {
    assertThat(Files.readAllLines(EXAMPLE.resolve("releases/1-adopt.patch")))
        .filteredOn(line -> line.matches("[+-](?![+-]{2} ).*"))
        .hasSizeBetween(1, 30);
  }

  @Test
  void shipsEveryReleaseUnderTraffic() throws Exception {
    ServerAssumptions.assumeServersInstalled();
    ServerAssumptions.assumePgBouncerInstalled();
    String tutorial = Files.readString(EXAMPLE.resolve("README.md"));
    Files.writeString(
        directory.resolve("cluster.yaml"),
        Files.readString(EXAMPLE.resolve("cluster.yaml"))
            .replaceAll(":740[12]", ":%d")
            .formatted(FreePorts.allocatePort(), FreePorts.allocatePort()));
    try (PostgresServer server =
            PostgresServer.start(directory, ProcessBuilder::start, List.of("search_path=public"));
        PgBouncer pooler = new PgBouncer(directory, server)) {
      String output =
          TutorialTest.runScript(
              directory,
              Map.of(
                  "EXAMPLE",
                  EXAMPLE.toString(),
                  "SHOP_DATABASE_URL",
                  server.getUri(),
                  "SPRING_DATASOURCE_URL",
                  pooler.getUri()),
              PREAMBLE
                  + TutorialTest.findMatches(tutorial, "```sh\n(.*?)```").stream()
                      .map(block -> block.group(1))
                      .collect(Collectors.joining()));
      System.out.println(output);

      List<String> expectedLines =
          TutorialTest.findMatches(tutorial, "# prints (.*?)\n").stream()
              .map(line -> line.group(1))
              .toList();
      assertThat(expectedLines).contains("all responses were correct");
      assertThat(output).containsSubsequence(expectedLines);
    }
  }
}
