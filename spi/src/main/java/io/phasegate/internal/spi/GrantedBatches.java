package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * Runs the batches of one cache group as its {@link PrimaryGrant} permits. An invalidation needs no
 * lease, because its grant is at least as new as the fence that accepted the commit. Thread-safe.
 */
public final class GrantedBatches {
  /** The reads of a batch wait this long for its invalidations on a sealed server. */
  private static final Duration SEALED_TIMEOUT = Duration.ofMillis(200);

  /** Sends a batch to the server of a grant, which refuses it under another replication ID. */
  @FunctionalInterface
  public interface BatchSender {
    CompletableFuture<EntryBatchResponse> sendBatch(PrimaryGrant grant, EntryBatch batch);
  }

  private record PendingBatch(long changeEpoch, CompletableFuture<EntryBatchResponse> response) {}

  private final Environment environment;
  private final PrimaryLease lease;
  private final int group;
  private final BatchSender sender;

  private final Set<PendingBatch> pendingBatches = new LinkedHashSet<>();

  /** Guarded by {@link #pendingBatches}. */
  private boolean isRenewalScheduled;

  private final AtomicBoolean hasSealedBatch = new AtomicBoolean();

  public GrantedBatches(
      Environment environment, PrimaryLease lease, int group, BatchSender sender) {
    this.environment = environment;
    this.lease = lease;
    this.group = group;
    this.sender = sender;
  }

  /** Returns the failure of a call that needs an active grant. */
  public static PhasegateException createRefusal(int group, PrimaryGrant grant) {
    return new PhasegateException(
        ErrorCode.UNAVAILABLE,
        "cache group=%d has mode=%s, and waits for the coordinator to grant it to a primary"
            .formatted(group + 1, grant.getMode()));
  }

  public CompletableFuture<EntryBatchResponse> runBatch(EntryBatch batch) {
    lease.renewIfDue();
    FleetState state = lease.getState();
    PrimaryGrant grant = PrimaryLease.getGrant(state, group);
    if (state.getEpoch() == 0) {
      // An unknown grant is no vacancy.
      return CompletableFuture.failedFuture(createRefusal(group, grant));
    }
    return switch (grant.getMode()) {
      case ACTIVE ->
          sendBatch(grant, batch).thenCompose(response -> checkLease(grant, batch, response));
      case SEALED -> runSealedBatch(grant, batch);
      case VACANT -> CompletableFuture.completedFuture(answerVacantBatch(grant, batch));
      case UNRECOGNIZED -> CompletableFuture.failedFuture(createRefusal(group, grant));
    };
  }

  /** Fails the batches of an earlier grant, so that none waits for a silent server's timeout. */
  public void failOutdatedBatches() {
    List<CompletableFuture<EntryBatchResponse>> outdated;
    PrimaryGrant grant = getGrant();
    synchronized (pendingBatches) {
      outdated =
          pendingBatches.stream()
              .filter(pending -> pending.changeEpoch() < grant.getChangeEpoch())
              .map(PendingBatch::response)
              .toList();
    }
    PhasegateException failure =
        PhasegateException.createUnknownOutcome(
            ErrorCode.UNAVAILABLE,
            "cache group=%d changed to mode=%s during the call"
                .formatted(group + 1, grant.getMode()));
    outdated.forEach(response -> response.completeExceptionally(failure));
  }

  private PrimaryGrant getGrant() {
    return PrimaryLease.getGrant(lease.getState(), group);
  }

  private CompletableFuture<EntryBatchResponse> sendBatch(PrimaryGrant grant, EntryBatch batch) {
    CompletableFuture<EntryBatchResponse> response = sender.sendBatch(grant, batch).copy();
    PendingBatch pending = new PendingBatch(grant.getChangeEpoch(), response);
    synchronized (pendingBatches) {
      pendingBatches.add(pending);
      if (!isRenewalScheduled) {
        isRenewalScheduled = true;
        environment.schedule(PrimaryLease.RENEWAL_AGE, this::renewWhilePending);
      }
    }
    if (getGrant().getChangeEpoch() != grant.getChangeEpoch()) {
      failOutdatedBatches();
    }
    response.whenComplete(
        (unused, error) -> {
          synchronized (pendingBatches) {
            pendingBatches.remove(pending);
          }
        });
    return response;
  }

  /** Finds the seal of a silent server, also with no session and no further call. */
  private void renewWhilePending() {
    synchronized (pendingBatches) {
      isRenewalScheduled = !pendingBatches.isEmpty();
      if (!isRenewalScheduled) {
        return;
      }
    }
    environment.schedule(PrimaryLease.RENEWAL_AGE, this::renewWhilePending);
    lease.renewIfDue();
  }

  /** A lease that begins after the reply covers it too, because the grant has lasted until then. */
  private CompletableFuture<EntryBatchResponse> checkLease(
      PrimaryGrant grant, EntryBatch batch, EntryBatchResponse response) {
    if (lease.coversGrant(group, grant)
        || batch.getCommandsList().stream().allMatch(GrantedBatches::isInvalidation)) {
      return CompletableFuture.completedFuture(response);
    }
    return lease
        .awaitRenewal()
        .thenApply(
            unused ->
                lease.coversGrant(group, grant)
                    ? response
                    : discardUnleasedReplies(batch, response));
  }

  private EntryBatchResponse discardUnleasedReplies(EntryBatch batch, EntryBatchResponse response) {
    EntryReply refusal =
        createReply(
            PhasegateException.createUnknownOutcome(
                ErrorCode.UNAVAILABLE,
                "no shard of the table or queue has renewed the lease on the primary of cache group="
                    + (group + 1)));
    EntryBatchResponse.Builder remaining = response.toBuilder();
    for (int index = 0; index < batch.getCommandsCount(); index++) {
      if (!isInvalidation(batch.getCommands(index)) && !response.getReplies(index).hasFailure()) {
        remaining.setReplies(index, refusal);
      }
    }
    return remaining.build();
  }

  /** Sends one batch at a time, because the server is probably silent. */
  private CompletableFuture<EntryBatchResponse> runSealedBatch(
      PrimaryGrant grant, EntryBatch batch) {
    PhasegateException refusal = createRefusal(group, grant);
    List<EntryCommand> invalidations =
        batch.getCommandsList().stream().filter(GrantedBatches::isInvalidation).toList();
    if (!invalidations.isEmpty()) {
      lease.pollGrants();
    }
    if (invalidations.isEmpty() || !hasSealedBatch.compareAndSet(false, true)) {
      return CompletableFuture.failedFuture(refusal);
    }
    CompletableFuture<EntryBatchResponse> sent =
        sendBatch(grant, batch.toBuilder().clearCommands().addAllCommands(invalidations).build());
    environment.schedule(SEALED_TIMEOUT, () -> sent.completeExceptionally(refusal));
    pollGrantsWhilePending(sent);
    return sent.whenComplete((unused, error) -> hasSealedBatch.set(false))
        .thenApply(
            response -> {
              Iterator<EntryReply> replies = response.getRepliesList().iterator();
              return createResponse(
                  batch,
                  command -> isInvalidation(command) ? replies.next() : createReply(refusal));
            });
  }

  private void pollGrantsWhilePending(CompletableFuture<?> response) {
    if (!response.isDone()) {
      lease.pollGrants();
      environment.schedule(
          PrimaryLease.SEALED_POLL_INTERVAL, () -> pollGrantsWhilePending(response));
    }
  }

  /**
   * The next grant starts with no entry, so a read misses and an invalidation has nothing to do.
   */
  private EntryBatchResponse answerVacantBatch(PrimaryGrant grant, EntryBatch batch) {
    EntryReply refusal = createReply(createRefusal(group, grant));
    return createResponse(
        batch,
        command ->
            isInvalidation(command) || command.getKind() == EntryCommand.Kind.READ
                ? EntryReply.getDefaultInstance()
                : refusal);
  }

  private static EntryBatchResponse createResponse(
      EntryBatch batch, Function<EntryCommand, EntryReply> replyFactory) {
    EntryBatchResponse.Builder response = EntryBatchResponse.newBuilder();
    batch.getCommandsList().forEach(command -> response.addReplies(replyFactory.apply(command)));
    return response.build();
  }

  private static EntryReply createReply(PhasegateException failure) {
    return EntryReply.newBuilder().setFailure(failure.getFailure()).build();
  }

  private static boolean isInvalidation(EntryCommand command) {
    return command.getKind() == EntryCommand.Kind.INVALIDATE;
  }
}
