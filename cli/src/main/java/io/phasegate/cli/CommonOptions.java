package io.phasegate.cli;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.rpc.config.YamlFiles;
import io.phasegate.rpc.config.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that addresses a cluster. Use it as a {@code @Mixin}. */
final class CommonOptions {
  @Option(
      names = {"-c", "--cluster"},
      paramLabel = "FILE",
      description = "The cluster file. Default: PHASEGATE_CLUSTER, or else cluster.yaml.")
  private Path clusterFile =
      Path.of(Objects.requireNonNullElse(System.getenv("PHASEGATE_CLUSTER"), "cluster.yaml"));

  @Option(names = "--json", description = "Print the result, or the error, as JSON.")
  private boolean json;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "The time limit, such as 500ms, 30s, 10m or 2h.")
  private @Nullable Duration timeout;

  Path getClusterFile() {
    return clusterFile;
  }

  ClusterConfig loadCluster() {
    if (Files.notExists(clusterFile)) {
      throw YamlFiles.createError(
          clusterFile,
          "the file does not exist; pass --cluster FILE, or create one with `phasegate cluster init`");
    }
    return ClusterFile.load(clusterFile);
  }

  boolean isJson() {
    return json;
  }

  Duration getTimeout(Duration defaultTimeout) {
    return Objects.requireNonNullElse(timeout, defaultTimeout);
  }
}
