package io.phasegate.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.MessageOrBuilder;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.ClusterDescriptions;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.ClusterDiscovery;
import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that calls the coordinator with the operator's certificate. */
abstract class OperatorCommand implements Callable<Integer> {
  static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofSeconds(15);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Mixin CommonOptions options;
  @Spec private CommandSpec spec;

  /** Runs the command and returns its exit code. */
  abstract int runCommand(AdminClient admin) throws IOException, InterruptedException;

  /** Returns whether the command may set up a database before the coordinator's first start. */
  boolean mayCreateSchema() {
    return false;
  }

  /** Returns the time limit of one call, retries included. */
  Duration getCallTimeout() {
    return options.getTimeout(DEFAULT_CALL_TIMEOUT);
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterConfig cluster = options.loadCluster();
    try (SystemEnvironment environment = new SystemEnvironment();
        NettyTransport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
        ChannelPool channels = new ChannelPool(transport)) {
      return runCommand(
          new AdminClient(
              environment, channels, cluster, System.getProperty("user.name"), getCallTimeout()));
    }
  }

  /**
   * Prints {@code result} as one line of JSON if {@code --json} is set, and {@code lines} if not.
   */
  final void printResult(MessageOrBuilder result, List<String> lines) {
    printResult(AdminJson.toJson(result), lines);
  }

  final void printResult(JsonNode result, List<String> lines) {
    PrintWriter output = spec.commandLine().getOut();
    (options.isJson() ? List.of(result.toString()) : lines)
        .forEach(line -> output.println(TerminalText.escapeLine(line)));
    output.flush();
  }

  /**
   * Opens the cluster's stores for the duration of {@code operation}. Throws CLUSTER_MISMATCH if
   * the cluster file has other stores than the cluster.
   */
  final <R> R callStores(BiFunction<Environment, Stores, R> operation) {
    ClusterConfig cluster = loadClusterWithStores();
    try (SystemEnvironment environment = new SystemEnvironment()) {
      try (NettyTransport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
          Stores stores = StoreConnector.openStores(cluster, environment, transport)) {
        Optional<FleetState> state =
            ExpectedDatabase.adoptState(environment, transport, cluster, stores, mayCreateSchema());
        // A built-in node compares the layouts in its handshake.
        if (stores.getAll().get(StoreKind.TABLE) instanceof PostgresTable table) {
          FleetState fence = table.readFence().join();
          checkLayout(cluster, fence);
          state = state.or(() -> Optional.of(fence));
        }
        if (state.isPresent() && stores.getAll().get(StoreKind.CACHE) instanceof CacheStore cache) {
          checkCacheServers(cache, state.get());
          cache.adoptReplicaMap(state.get().getCacheReplicaMap());
        }
        return operation.apply(environment, stores);
      }
    }
  }

  /** Returns the cluster file, with the coordinator's layout if the file has no store. */
  final ClusterConfig loadClusterWithStores() {
    ClusterConfig local = options.loadCluster();
    if (!local.stores().isEmpty()) {
      return local;
    }
    try (SystemEnvironment environment = new SystemEnvironment();
        NettyTransport transport = NettyTransport.create(local, Role.OPERATOR, 1)) {
      return ClusterDiscovery.start(environment, transport, local.coordinator().nodes())
          .getResult(getCallTimeout())
          .thenApply(description -> ClusterDescriptions.completeConfig(local, description))
          .join();
    }
  }

  private static void checkLayout(ClusterConfig cluster, FleetState fence) {
    Optional<String> mismatch =
        ClusterIdentities.findMismatch(
            fence.getCluster(), ClusterIdentities.createIdentity(cluster, 0));
    if (mismatch.isPresent()) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "the cluster file does not match the table's cluster: it has " + mismatch.get());
    }
  }

  /** The layout has a secret reference as text, so it does not show which servers that names. */
  private static void checkCacheServers(CacheStore cache, FleetState state) {
    String expectedDigest = state.getCluster().getCacheServersDigest();
    if (!expectedDigest.isEmpty() && !expectedDigest.equals(cache.getServersDigest())) {
      throw new PhasegateException(
          ErrorCode.CLUSTER_MISMATCH,
          "cache.options, with its secret references, names other servers or another order than the coordinator's");
    }
  }

  /** Prints to the error stream, so that the output stays parseable. */
  final void printProgress(String line) {
    spec.commandLine().getErr().println(TerminalText.escapeLine(line));
  }

  /** Separates a repeated result from the previous one. */
  final void clearScreen() {
    if (!options.isJson()) {
      spec.commandLine().getOut().println(Ansi.AUTO.enabled() ? CLEAR_SCREEN : "---");
    }
  }

  /** Returns the status, or reports that the coordinator is unavailable and returns empty. */
  final Optional<FleetStatus> pollStatus(AdminClient admin, String format) {
    try {
      return Optional.of(admin.getStatus(format).join());
    } catch (CompletionException e) {
      PhasegateException failure = PhasegateException.from(e);
      if (!failure.isRetryable()) {
        throw failure;
      }
      printProgress("waiting for the coordinator: " + failure.getMessage());
      return Optional.empty();
    }
  }
}
