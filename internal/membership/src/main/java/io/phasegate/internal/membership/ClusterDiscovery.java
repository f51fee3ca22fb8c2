package io.phasegate.internal.membership;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.ClusterDescription;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the coordinator's leader for the cluster's identity and nodes. Thread-safe. */
public final class ClusterDiscovery {
  public static final RpcMethod<Empty, ClusterDescription> DESCRIBE_CLUSTER =
      new RpcMethod<>(
          230,
          "cluster.describe",
          Empty.parser(),
          ClusterDescription.parser(),
          Priority.CONTROL,
          Set.of(Role.values()));

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);

  private final Environment environment;
  private final ChannelPool channels;
  private final List<NodeConfig> coordinators;
  private final CompletableFuture<ClusterDescription> result = new CompletableFuture<>();
  private volatile String lastFailure = "no answer";

  private ClusterDiscovery(
      Environment environment, Transport transport, List<NodeConfig> coordinators) {
    this.environment = environment;
    this.channels = new ChannelPool(transport);
    this.coordinators = coordinators;
  }

  /**
   * Calls {@code coordinators} in turn, until one answers or refuses, or the result is cancelled.
   */
  public static ClusterDiscovery start(
      Environment environment, Transport transport, List<NodeConfig> coordinators) {
    ClusterDiscovery discovery = new ClusterDiscovery(environment, transport, coordinators);
    discovery.result.whenComplete((description, error) -> discovery.channels.close());
    discovery.callCoordinator(0);
    return discovery;
  }

  public CompletableFuture<ClusterDescription> getResult() {
    return result;
  }

  /** Returns the result, which fails with UNAVAILABLE after {@code timeout}. */
  public CompletableFuture<ClusterDescription> getResult(Duration timeout) {
    Cancellable timer =
        environment.schedule(
            timeout,
            () ->
                result.completeExceptionally(
                    new PhasegateException(
                        ErrorCode.UNAVAILABLE,
                        "no coordinator described the cluster within timeout=%s: %s"
                            .formatted(timeout, lastFailure))));
    return result.whenComplete((description, error) -> timer.cancel());
  }

  private void callCoordinator(long attemptIndex) {
    if (result.isDone()) {
      return;
    }
    channels
        .getChannel(coordinators.get((int) (attemptIndex % coordinators.size())).address())
        .call(DESCRIBE_CLUSTER, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .whenComplete(
            (description, error) -> {
              if (error == null) {
                result.complete(description);
              } else {
                handleFailure(PhasegateException.from(error), attemptIndex + 1);
              }
            });
  }

  private void handleFailure(PhasegateException failure, long attemptCount) {
    if (!failure.isRetryable()) {
      result.completeExceptionally(failure);
      return;
    }
    lastFailure = String.valueOf(failure.getMessage());
    Duration delay =
        attemptCount % coordinators.size() == 0
            ? MIN_RETRY_DELAY.multipliedBy(attemptCount / coordinators.size())
            : Duration.ZERO;
    environment.schedule(
        Collections.min(List.of(delay, MAX_RETRY_DELAY)), () -> callCoordinator(attemptCount));
  }
}
