package io.phasegate.internal.coordinator;

import static io.phasegate.internal.coordinator.TestRequests.createStart;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.internal.protocol.Phase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The link checks that a large fleet sends to an external server. */
class ServerCheckTest extends FleetFixture {
  private final List<SimulatedApplication> applications = startApplications(2100, NEW_BUILD);

  @Test
  void sendsFewerThanTwoChecksPerSecondWhileStepWaits() {
    AtomicInteger checkCount = new AtomicInteger();
    applications.get(1).table.linkDelay =
        shard -> CompletableFuture.completedFuture(checkCount.addAndGet(shard == 0 ? 1 : 0));
    applications.get(0).hasHungOperation = true;
    executeCommand(createStart(FORMAT, 2));
    simulation.runFor(Duration.ofSeconds(1));
    checkCount.set(0);

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(checkCount.get()).isBetween(3, 5);
  }

  /** The pooler serves 6,000 queries a second in order, of which 4,200 are the foreground's. */
  @Test
  void finishesChangeWhenServerCannotServeOneCheckPerSecond() {
    long serviceNanos = Duration.ofSeconds(1).toNanos() / 6000;
    AtomicLong queueEndNanos = new AtomicLong();
    AtomicLong lastArrivalNanos = new AtomicLong(simulation.getNowNanos());
    for (SimulatedApplication application : applications) {
      application.table.linkDelay =
          shard -> {
            if (shard > 0) {
              return CompletableFuture.completedFuture(true);
            }
            long nowNanos = simulation.getNowNanos();
            long foregroundNanos = (nowNanos - lastArrivalNanos.getAndSet(nowNanos)) * 7 / 10;
            long endNanos =
                queueEndNanos.updateAndGet(
                    end -> Math.max(nowNanos, end + foregroundNanos) + serviceNanos);
            CompletableFuture<Boolean> answer = new CompletableFuture<>();
            application.process.schedule(
                Duration.ofNanos(endNanos - nowNanos), () -> answer.complete(true));
            return answer;
          };
    }
    // A backlog, as after a deployment.
    queueEndNanos.set(simulation.getNowNanos() + Duration.ofSeconds(1).toNanos());

    executeCommand(createStart(FORMAT, 2));

    assertThat(waitForPhase(Phase.STABLE)).isLessThan(Duration.ofSeconds(30));
  }

  @Test
  void finishesChangeWhenEachCheckTakesMostOfEvidenceAge() {
    for (SimulatedApplication application : applications) {
      application.table.linkDelay =
          shard -> {
            CompletableFuture<Boolean> answer = new CompletableFuture<>();
            application.process.schedule(Duration.ofMillis(750), () -> answer.complete(true));
            return answer;
          };
    }

    executeCommand(createStart(FORMAT, 2));

    assertThat(waitForPhase(Phase.STABLE)).isLessThan(Duration.ofSeconds(30));
  }
}
