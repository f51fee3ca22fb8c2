package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds the state that a session's operations use, and counts the attempts in flight in each epoch.
 * Thread-safe; starting and finishing an attempt take no lock.
 */
public final class EpochTracker {
  private final long sessionId;
  private final int serviceId;
  private final AtomicLong completedEpoch = new AtomicLong();
  private volatile Epoch current;
  private volatile @Nullable Failure refusal;
  private volatile @Nullable Failure callRefusal;
  private CompletableFuture<Void> olderEpochsDrained = CompletableFuture.allOf();
  private boolean closed;

  public EpochTracker(long sessionId) {
    this(sessionId, /* service= */ "");
  }

  /** Creates a tracker at epoch 0, which has no formats. */
  public EpochTracker(long sessionId, String service) {
    this.serviceId = service.hashCode();
    this.sessionId = sessionId;
    this.current = createEpoch(FleetState.getDefaultInstance());
  }

  /**
   * Makes later attempts use {@code state}, unless they already use its epoch or a higher one.
   *
   * @return a future that completes when no attempt of a lower epoch is in flight
   */
  public CompletableFuture<Void> adoptState(FleetState state) {
    Epoch previous;
    CompletableFuture<Void> drained;
    synchronized (this) {
      previous = current;
      if (state.getEpoch() <= previous.attempt().state().getEpoch()) {
        return olderEpochsDrained;
      }
      current = createEpoch(state);
      drained = CompletableFuture.allOf(olderEpochsDrained, previous.references().drained);
      olderEpochsDrained = drained;
    }
    previous.references().release();
    return drained;
  }

  public FleetState getState() {
    return current.attempt().state();
  }

  /** Records that the step of {@code epoch} is complete. A lower value is ignored. */
  public void raiseCompletedEpoch(long epoch) {
    completedEpoch.accumulateAndGet(epoch, Math::max);
  }

  /** Returns the highest epoch whose step is known to be complete. */
  public long getCompletedEpoch() {
    return completedEpoch.get();
  }

  /** Makes every later attempt fail with {@code failure}, until {@link #clearRefusal}. */
  public synchronized void refuseOperations(Failure failure) {
    if (!closed) {
      refusal = failure;
    }
  }

  public synchronized void clearRefusal() {
    if (!closed) {
      refusal = null;
    }
  }

  /** Makes every later attempt fail with {@code failure}. */
  public synchronized void refuseOperationsPermanently(Failure failure) {
    refusal = failure;
    closed = true;
  }

  /** Makes every later call fail with {@code failure}. Calls in progress still make attempts. */
  void refuseCalls(Failure failure) {
    callRefusal = failure;
  }

  @Nullable Failure getCallRefusal() {
    return callRefusal;
  }

  boolean refusesAttempts() {
    return refusal != null;
  }

  /** Returns why operations are refused, or empty if the session is admitted. */
  public Optional<Failure> findRefusal() {
    return Optional.ofNullable(callRefusal).or(() -> Optional.ofNullable(refusal));
  }

  /** Starts an attempt, or throws the refusal. The caller releases the result exactly once. */
  Epoch acquireEpoch() {
    Failure failure = refusal;
    if (failure != null) {
      throw new PhasegateException(failure);
    }
    while (true) {
      Epoch epoch = current;
      epoch.references().retain();
      // If adoptState ran before the increment, the epoch may already be reported as drained.
      if (epoch.references().equals(current.references())) {
        return epoch;
      }
      epoch.references().release();
    }
  }

  private Epoch createEpoch(FleetState state) {
    RequestHeader header =
        RequestHeader.newBuilder()
            .setEpoch(state.getEpoch())
            .setSessionId(sessionId)
            .setServiceId(serviceId)
            .setClusterId(state.getCluster().getId())
            .setLineageId(Generations.getLineageId(state))
            .build();
    return new Epoch(new Attempt(state, header), new ReferenceCount());
  }

  /** One epoch, with a reference per attempt and one more while it is the current epoch. */
  record Epoch(Attempt attempt, ReferenceCount references) {}
}
