package io.phasegate.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.FormerCache;
import io.phasegate.internal.node.LocalNodes;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.config.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "cluster",
    description =
        "Initializes, starts and stops the nodes of the cluster file that are on this host.",
    footer = {"%nExample:", "  phasegate cluster init && phasegate cluster up"})
final class ClusterCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "init",
      description = {
        "Prepares a new cluster: the cluster file if there is none, certificates and data directories.",
        "Never run it on a machine that replaces one of an existing cluster."
      })
  void initializeCluster(@Mixin CommonOptions options) throws IOException {
    Path clusterFile = options.getClusterFile();
    if (!Files.exists(clusterFile)) {
      ClusterInitializer.writeDefaultFile(clusterFile);
    }
    ClusterConfig cluster = ClusterFile.load(clusterFile);
    boolean changed =
        ClusterInitializer.initializeNodes(cluster, new LocalNodes(cluster).getNodes());
    PrintWriter output = spec.commandLine().getOut();
    if (options.isJson()) {
      output.println(
          JsonNodeFactory.instance
              .objectNode()
              .put("changed", changed)
              .put("dataDirectory", cluster.dataDirectory().toString()));
    } else {
      output.printf(
          "%s %s, with data in %s. Next: phasegate cluster up%n",
          changed ? "Initialized" : "Already initialized", clusterFile, cluster.dataDirectory());
    }
  }

  @Command(
      name = "create-certificates",
      description = {
        "Writes a new authority, and a certificate and key for each role, to a new directory.",
        "It changes no cluster. Running processes reload the files of their tlsDirectory."
      })
  void createCertificates(
      @Parameters(paramLabel = "DIRECTORY", description = "The directory to create.")
          Path outputDirectory)
      throws IOException {
    if (Files.exists(outputDirectory)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "directory=" + outputDirectory + " exists; name a new one");
    }
    CertificateAuthority.createCertificates(outputDirectory);
    spec.commandLine().getOut().println("Created the certificates in " + outputDirectory);
  }

  @Command(
      name = "up",
      description =
          "Starts this host's nodes in the background, and waits until they are ready (default timeout: 2m).")
  void startNodes(@Mixin CommonOptions options) throws IOException, InterruptedException {
    List<String> jvmOptions =
        Pattern.compile("\\s+")
            .splitAsStream(requireNonNullElse(System.getenv("PHASEGATE_JAVA_OPTIONS"), ""))
            .filter(option -> !option.isEmpty())
            .toList();
    List<String> arguments =
        List.of("node", "--cluster", options.getClusterFile().toAbsolutePath().toString());
    printNodes(
        options,
        "ready",
        loadLocalNodes(options)
            .startNodes(
                jvmOptions,
                PhasegateCommand.class.getName(),
                arguments,
                options.getTimeout(Duration.ofMinutes(2))));
  }

  @Command(
      name = "down",
      description =
          "Stops this host's nodes and keeps their data. Kills a node after the timeout (default: 30s).")
  void stopNodes(@Mixin CommonOptions options) throws IOException, InterruptedException {
    printNodes(
        options,
        "stopped",
        loadLocalNodes(options).stopNodes(options.getTimeout(Duration.ofSeconds(30))));
  }

  @Command(
      name = "reconfigure",
      description = {
        "Lets this host's stopped nodes start with a cluster file that changes the cache or adds a store.",
        "Stop every node of the cluster first, and run it on every host."
      })
  void reconfigureNodes(
      @Mixin CommonOptions options,
      @Option(
              names = "--former-cluster",
              paramLabel = "FILE",
              description =
                  "The previous cluster file, whose credentials retire the removed cache servers.")
          @Nullable Path formerFile,
      @Option(
              names = "--evict-server",
              paramLabel = "URI",
              description =
                  "A removed cache server that no process can reach any more. Repeatable.")
          @Nullable List<String> evictedServers)
      throws IOException {
    ClusterConfig cluster = options.loadCluster();
    boolean changed =
        ClusterInitializer.reconfigureNodes(
            cluster,
            new LocalNodes(cluster).getNodes(),
            new FormerCache(
                formerFile == null ? null : ClusterFile.load(formerFile),
                requireNonNullElse(evictedServers, List.of())));
    PrintWriter output = spec.commandLine().getOut();
    if (options.isJson()) {
      output.println(JsonNodeFactory.instance.objectNode().put("changed", changed));
    } else {
      output.printf(
          "%s. Next: phasegate cluster up%n",
          changed ? "Stored the new layout" : "The layout is unchanged");
    }
  }

  private static LocalNodes loadLocalNodes(CommonOptions options) throws IOException {
    return new LocalNodes(options.loadCluster());
  }

  private void printNodes(CommonOptions options, String state, Map<String, Long> pids) {
    PrintWriter output = spec.commandLine().getOut();
    if (options.isJson()) {
      ArrayNode nodes = JsonNodeFactory.instance.arrayNode();
      pids.forEach(
          (nodeId, pid) ->
              nodes.addObject().put("nodeId", nodeId).put("pid", pid).put("state", state));
      output.println(nodes);
    } else if (pids.isEmpty()) {
      output.println("No node is running on this host.");
    } else {
      pids.forEach((nodeId, pid) -> output.printf("%-16s %s (pid %d)%n", nodeId, state, pid));
    }
  }
}
