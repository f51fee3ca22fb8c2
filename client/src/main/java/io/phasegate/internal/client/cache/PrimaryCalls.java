package io.phasegate.internal.client.cache;

import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.RetryPolicy;
import io.phasegate.internal.spi.CachePrimaries;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What a {@link CacheQuorum} does differently if each group is a primary with replicas. */
record PrimaryCalls(Environment environment, CachePrimaries primaries) {
  /** A row write waits for at most this long after its group has become vacant. */
  private static final Duration MAX_INVALIDATION_BACKOFF = Duration.ofMillis(50);

  static boolean isVacant(Attempt attempt, int group) {
    return PrimaryLease.getGrant(attempt.state(), group).getMode() == PrimaryGrant.Mode.VACANT;
  }

  RetryPolicy createRetryPolicy() {
    return new RetryPolicy(environment).limitBackoff(MAX_INVALIDATION_BACKOFF);
  }

  /** Precedes the invalidation of another process's commit, which may have had a newer grant. */
  CompletableFuture<FleetState> confirmGrants() {
    return confirmGrants(new RetryPolicy(environment));
  }

  private CompletableFuture<FleetState> confirmGrants(RetryPolicy retryPolicy) {
    return primaries
        .getLease()
        .confirmState()
        .exceptionallyCompose(
            error ->
                retryPolicy.retryOrThrow(
                    PhasegateException.from(error), () -> confirmGrants(retryPolicy)));
  }

  /** A vacant group has no entry, but only a shard can show that the vacancy has not ended. */
  CompletableFuture<WriteResult> deleteInVacancy(Attempt attempt) {
    return primaries
        .getLease()
        .confirmState()
        .thenApply(
            confirmed -> {
              FenceRules.checkEpoch(confirmed, attempt.header());
              return new WriteResult.Acknowledged(
                  /* revision= */ 0, attempt.header().getEpoch(), /* version= */ 0);
            });
  }
}
