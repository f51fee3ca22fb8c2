package io.phasegate.internal.client.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  @Test
  void retriesShedRequestUntilOperationTimeout() {
    Simulation simulation = new Simulation(1);
    RetryPolicy policy = new RetryPolicy(simulation.startProcess("web"));
    PhasegateException refusal =
        new PhasegateException(ErrorCode.OVERLOADED, "the request was shed");
    Supplier<CompletableFuture<String>> operation =
        () -> CompletableFuture.completedFuture("applied");

    simulation.runFor(Duration.ofSeconds(12));
    assertThat(simulation.awaitResult(policy.retryOrThrow(refusal, operation)))
        .isEqualTo("applied");

    simulation.runFor(Duration.ofSeconds(3));
    assertThatThrownBy(() -> policy.retryOrThrow(refusal, operation)).isSameAs(refusal);
  }

  @Test
  void retriesTimeoutUntilReplicasAreSilentForFifteenSeconds() {
    Simulation simulation = new Simulation(1);
    RetryPolicy policy =
        new RetryPolicy(simulation.startProcess("web"))
            .trackAnswers(() -> Duration.ofSeconds(10).toNanos());

    simulation.runFor(Duration.ofSeconds(24));
    assertThat(policy.findBackoff(new PhasegateException(ErrorCode.TIMEOUT, "late"))).isPresent();
    assertThat(policy.findBackoff(new PhasegateException(ErrorCode.OVERLOADED, "shed"))).isEmpty();

    simulation.runFor(Duration.ofSeconds(1));
    assertThat(policy.findBackoff(new PhasegateException(ErrorCode.TIMEOUT, "late"))).isEmpty();
  }

  @Test
  void endsRetriesAtOperationTimeoutAlthoughReplicasAnswer() {
    Simulation simulation = new Simulation(1);
    RetryPolicy policy =
        new RetryPolicy(simulation.startProcess("web")).trackAnswers(simulation::getNowNanos);

    simulation.runFor(Deadline.OPERATION_TIMEOUT);

    assertThat(policy.findBackoff(new PhasegateException(ErrorCode.TIMEOUT, "late"))).isEmpty();
  }
}
