package io.phasegate.harness.hosts;

import io.phasegate.harness.protocol.HostProgress;
import io.phasegate.harness.protocol.RunProgress;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One host's end of {@code progress.proto}. Each {@code waitFor} method is one barrier. */
interface ProgressExchange extends AutoCloseable {
  Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  RpcMethod<HostProgress, RunProgress> REPORT_PROGRESS =
      new RpcMethod<>(
          900,
          "harness.reportProgress",
          HostProgress.parser(),
          RunProgress.parser(),
          Priority.CONTROL,
          Set.of(Role.RELAY));

  /** Waits until every host is here or lost. */
  void waitForHosts() throws InterruptedException;

  /** Also waits until each of {@code hostIndexes} is lost or has already recovered. */
  default void waitForLostHosts(List<Integer> hostIndexes) throws InterruptedException {
    waitForHosts();
  }

  /** Also waits until each of {@code hostIndexes} has recovered. */
  default void waitForRecoveredHosts(List<Integer> hostIndexes) throws InterruptedException {
    waitForHosts();
  }

  /** Also waits for the hosts that a partition made look lost. */
  default void waitForReconnectedHosts() throws InterruptedException {
    waitForHosts();
  }

  CompletableFuture<FleetStatus> getStatus(Supplier<CompletableFuture<FleetStatus>> request);

  /** Withdraws from all further barriers, and returns when no host needs this one's nodes. */
  void leaveTimeline(boolean recovered) throws InterruptedException;

  /** Describes a failure of the exchange that did not end the timeline. */
  default Optional<String> findFailure() {
    return Optional.empty();
  }

  @Override
  void close();
}
