package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Sequencing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Creates the SET of an announcement that has its sequence. If it cannot compute the write before
 * it, it reads until that is stored. The newest build never waits, so the waits form no chain.
 */
final class SequencedMerge {
  /** The awaited writer may have stopped. */
  private static final long MIN_TIMEOUT_NANOS = 50_000_000;

  private static final int TIMEOUT_ROUND_TRIPS = 8;

  private final Environment environment;
  private final ReplicaGroup group;
  private final SetCommands commands;
  private final RangeHint assigned;
  private final long revision;
  private final Sequencing sequencing;
  private final long startNanos;

  /** The pending writes are complete only above this sequence. */
  private long minBaseSequence;

  private @Nullable Backoff backoff;

  SequencedMerge(
      ReplicaGroup group,
      SetCommands commands,
      RangeHint assigned,
      long revision,
      Sequencing sequencing) {
    this.environment = group.environment;
    this.group = group;
    this.commands = commands;
    this.assigned = assigned;
    this.revision = revision;
    this.sequencing = sequencing;
    this.startNanos = environment.getMonotonicNanos();
  }

  /**
   * Completes with a SET that includes the announcement, or with none if the range must be closed.
   */
  CompletableFuture<Optional<EntryCommand>> createSet(Replies replies) {
    // An acknowledged set that the sequencer has yet to store may have erased hidden fields.
    EntryReply base =
        replies.findHighest(
            reply -> assigned.containsEntry(reply) && !isLater(reply), Replies::compareOrders);
    // The first replies include the sequencer's.
    if (base != null && minBaseSequence == 0) {
      minBaseSequence = base.getOrder().getSequence();
    }
    if (base != null && base.getOrder().getSequence() >= minBaseSequence) {
      List<Sequencing.Write> pendingWrites =
          sequencing.getPendingWritesList().stream()
              .filter(write -> write.getSequence() > base.getOrder().getSequence())
              .toList();
      Envelope stored = Replies.parseEnvelope(base);
      if (PendingWrites.isResultKnown(commands.format.getNewestVersion(), stored, pendingWrites)) {
        return mergeWrites(base, stored, pendingWrites);
      }
    }
    EntryReply later =
        replies.findHighest(
            reply -> assigned.containsEntry(reply) && isLater(reply), Replies::compareOrders);
    return later == null
        ? readAgain()
        : CompletableFuture.completedFuture(Optional.of(repeatWrite(later)));
  }

  private boolean isLater(EntryReply reply) {
    return reply.getOrder().getSequence() > assigned.order().getSequence();
  }

  private CompletableFuture<Optional<EntryCommand>> readAgain() {
    if (environment.getMonotonicNanos() - startNanos
        > MIN_TIMEOUT_NANOS + TIMEOUT_ROUND_TRIPS * group.getRoundTripNanos()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    if (backoff != null) {
      return backoff.createDelay().thenCompose(unused -> readEntry());
    }
    backoff = new Backoff(environment);
    return readEntry();
  }

  private CompletableFuture<Optional<EntryCommand>> readEntry() {
    return group.startCall(
        new QuorumCall<>(
            commands.createRead(),
            replies -> true,
            replies ->
                replies.countReplies(assigned::containsEntry) == 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : createSet(replies),
            failure -> CompletableFuture.failedFuture(failure.withUnknownOutcome())));
  }

  /** Every later write of the range includes this one. */
  private EntryCommand repeatWrite(EntryReply later) {
    return addRange(commands.createSet(null))
        .setEnvelope(Replies.parseEnvelope(later))
        .setTtlMillis(later.getTtlMillis())
        .setOrder(later.getOrder())
        .setRevision(later.getRevision())
        .setMergedWrites(later.getMergedWrites())
        .setConfirmedRevision(revision)
        .build();
  }

  private CompletableFuture<Optional<EntryCommand>> mergeWrites(
      EntryReply base, Envelope stored, List<Sequencing.Write> pendingWrites) {
    if (!commands.isMergeRequired(stored)
        && pendingWrites.stream()
            .map(PendingWrites::parseEnvelope)
            .noneMatch(commands::isMergeRequired)) {
      return CompletableFuture.completedFuture(Optional.of(createWrite(null, base, pendingWrites)));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Envelope previous =
                PendingWrites.applyWrites(commands.format, commands.state, stored, pendingWrites);
            return Optional.of(createWrite(previous, base, pendingWrites));
          } catch (PhasegateException e) {
            // The cause may be another writer's value. If it is this one's, it recurs and is
            // reported.
            return Optional.empty();
          }
        },
        environment.getApplicationExecutor());
  }

  private EntryCommand createWrite(
      @Nullable Envelope previous, EntryReply base, List<Sequencing.Write> pendingWrites) {
    return addRange(commands.createSet(previous))
        .setOrder(assigned.order())
        .setRevision(revision)
        .setMergedWrites(
            MergeHistory.extendRangeHistory(
                base,
                pendingWrites,
                sequencing,
                commands.format.getNewestVersion(),
                assigned.order()))
        .build();
  }

  private EntryCommand.Builder addRange(EntryCommand.Builder set) {
    return set.setRange(assigned.range()).setWriterVersion(assigned.writerVersion());
  }
}
