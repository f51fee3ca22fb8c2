package io.phasegate.internal.client.cache;

import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.Announcer;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.WriteOrder;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the order of a {@code set} from the sequencer of a contended key, so that it takes two or
 * three rounds however many processes write that key.
 *
 * <p>This is Multi-Paxos. An exclusive write reserves a range of sequences with its SET. A later
 * set announces its value to the range's sequencer, which returns the next sequence and the
 * announced values before it. The writer merges those itself, so each SET of the range includes all
 * earlier ones, and none conflicts with another.
 *
 * <p>An announcement can thus take effect through another writer's SET. Each entry lists the last
 * announcement of each process that may not know a sequence, so that they are not applied again.
 */
final class SequencedSet {
  private static final long RANGE_LENGTH = 1 << 24;

  /** Bounds the memory of a sequencer. */
  private static final int MAX_ANNOUNCED_BYTES = 128 << 10;

  /** After this many rounds for ranges that have closed, an attempt uses only reservations. */
  private static final int MAX_ROUND_COUNT = 8;

  private final Environment environment;
  private final ReplicaGroup group;
  private final WriteProgress progress;
  private final SetCommands commands;
  private final LongSupplier revisionFactory;
  private final RangeHints.Key hintKey;
  private final long announcerId;
  private int roundCount;

  /** The range that the latest replies have shown. */
  private @Nullable RangeHint discoveredRange;

  /** The range that the previous round could not yet join. */
  private @Nullable SequenceRange awaitedRange;

  /** {@code processId} is random, and the same for all sets with one {@code revisionFactory}. */
  SequencedSet(
      ReplicaGroup group,
      WriteProgress progress,
      SetCommands commands,
      long processId,
      LongSupplier revisionFactory) {
    this.announcerId = processId + commands.format.getNewestVersion();
    this.environment = group.environment;
    this.group = group;
    this.progress = progress;
    this.commands = commands;
    this.revisionFactory = revisionFactory;
    this.hintKey = new RangeHints.Key(commands.format.getName(), commands.key);
  }

  private boolean isEnabled() {
    // A sequencer tells no set about the pending ones of its own build.
    return roundCount < MAX_ROUND_COUNT
        && progress.erasedFields == null
        && commands.unmerged.getSerializedSize() <= MAX_ANNOUNCED_BYTES;
  }

  /** Returns the {@code min_joinable_sequence} of the next reservation. */
  long getMinJoinableSequence() {
    return isEnabled() ? progress.minJoinableSequence : 0;
  }

  private boolean isJoinable(RangeHint hint) {
    return isEnabled() && hint.range().getFirstSequence() >= progress.minJoinableSequence;
  }

  /**
   * Returns a range for an exclusive write with {@code order}, whose sequencer has just replied.
   */
  @Nullable SequenceRange createRange(WriteOrder order, Replies granted) {
    int[] indexes =
        IntStream.range(0, group.replicaCount)
            .filter(index -> granted.findReply(index) != null)
            .toArray();
    return !isEnabled()
        ? null
        : SequenceRange.newBuilder()
            .setFirstSequence(order.getSequence())
            .setLastSequence(order.getSequence() + RANGE_LENGTH)
            .setSequencerShard(
                group.firstShard
                    + indexes[Math.floorMod(environment.nextRandomLong(), indexes.length)])
            .build();
  }

  /** Lets the later sets of this process announce at once. */
  void rememberRange(RangeHint hint) {
    // An announcement for an expired entry can have an unknown outcome.
    long lifetimeNanos =
        commands.ttlMillis == 0
            ? RangeHints.LIFETIME.toNanos()
            : Math.min(
                RangeHints.LIFETIME.toNanos(),
                TimeUnit.MILLISECONDS.toNanos(commands.ttlMillis) / 2);
    group.rangeHints.putHint(hintKey, hint, environment.getMonotonicNanos() + lifetimeNanos);
  }

  /** Returns the range to announce to, if one is known and the set has sent nothing yet. */
  @Nullable RangeHint takeRange() {
    RangeHint hint = discoveredRange != null ? discoveredRange : findRememberedRange();
    discoveredRange = null;
    return hint != null && progress.lastWrite == null && isJoinable(hint) ? hint : null;
  }

  private @Nullable RangeHint findRememberedRange() {
    RangeHint hint = group.rangeHints.findHint(hintKey, environment.getMonotonicNanos());
    return hint == null || group.getLink(getSequencerIndex(hint)).isSuspected() ? null : hint;
  }

  private int getSequencerIndex(RangeHint hint) {
    return hint.range().getSequencerShard() - group.firstShard;
  }

  private @Nullable RangeHint findJoinableRange(Replies replies) {
    EntryReply latest = replies.findHighest(ReadRules::isEntry, Replies::compareOrders);
    RangeHint hint = latest == null ? null : RangeHint.fromReply(latest);
    return hint != null && isJoinable(hint) ? hint : null;
  }

  /** Returns whether {@link #tryJoinRange} lacks the reply of a sequencer. */
  boolean awaitsSequencer(Replies replies) {
    RangeHint hint = findJoinableRange(replies);
    return hint != null && replies.isOutstanding(getSequencerIndex(hint));
  }

  /**
   * Returns whether {@code replies} show a range that {@link #takeRange} now returns. The caller
   * has found that no chosen entry among them includes the set.
   *
   * @param lastSentOrder the highest order that may be stored with this set, if any
   */
  boolean tryJoinRange(Replies replies, @Nullable WriteOrder lastSentOrder, RetryRules retryRules) {
    RangeHint hint = findJoinableRange(replies);
    if (hint == null) {
      // A replica that has missed the latest write would keep refusing in favor of its own range.
      for (int index = 0; index < group.replicaCount; index++) {
        EntryReply reply = replies.findReply(index);
        RangeHint superseded = reply == null ? null : RangeHint.fromReply(reply);
        if (superseded != null) {
          abandonRange(superseded);
        }
      }
      return false;
    }
    EntryReply sequencerReply = replies.findReply(getSequencerIndex(hint));
    // A sequencer that has granted the reservation has closed its range, or will never open it.
    if (sequencerReply == null || sequencerReply.getApplied()) {
      abandonRange(hint);
      return false;
    }
    EntryReply chosen =
        replies.findHighest(
            reply -> hint.containsEntry(reply) && ReadRules.isChosen(replies, reply),
            Replies::compareOrders);
    if (!hint.containsEntry(sequencerReply) || (lastSentOrder != null && chosen == null)) {
      // The range's first write may be on its way.
      if (Objects.equals(hint.range(), awaitedRange)) {
        abandonRange(hint);
      }
      awaitedRange = hint.range();
      return false;
    }
    if (lastSentOrder != null
        && (WriteOrders.compareOrders(
                    lastSentOrder, hint.createOrder(hint.range().getFirstSequence()))
                >= 0
            || retryRules.isSuccessorLost(replies, chosen))) {
      abandonRange(hint);
      return false;
    }
    // A chosen entry above every send lacks the set, so no send can take effect any more.
    progress.forgetSends();
    discoveredRange = hint;
    return true;
  }

  /** Makes the next reservation close the range. */
  void abandonRange(RangeHint hint) {
    progress.minJoinableSequence =
        Math.max(progress.minJoinableSequence, hint.range().getFirstSequence() + 1);
    group.rangeHints.removeHint(hintKey, hint);
  }

  /** Completes with the SET to send, or with none if the set must start another round. */
  CompletableFuture<Optional<EntryCommand>> announceSet(
      RangeHint hint, @Nullable CombinableSet combinableSet) {
    roundCount++;
    long revision = revisionFactory.getAsLong();
    progress.recordAnnouncement(
        hint, Announcer.newBuilder().setId(announcerId).setRevision(revision).build());
    return group.startCall(
        new QuorumCall<>(
                commands
                    .createAnnouncement()
                    .setAnnouncerId(announcerId)
                    .setRange(hint.range())
                    .setWriterVersion(hint.writerVersion())
                    .setOrder(hint.order())
                    .setRevision(revision)
                    .build(),
                replies -> isAnnouncementDecided(hint, replies),
                replies -> handleAnnouncement(hint, revision, replies),
                failure -> {
                  abandonRange(hint);
                  return CompletableFuture.failedFuture(failure.withUnknownOutcome());
                })
            .withCombinableSet(combinableSet)
            .withSequencerWait(replies -> true));
  }

  private boolean isAnnouncementDecided(RangeHint hint, Replies replies) {
    EntryReply reply = replies.findReply(getSequencerIndex(hint));
    return reply != null
        && (reply.getSequencing().getSequence() == 0
            || replies.hasMajority(EntryReply::getApplied));
  }

  private CompletableFuture<Optional<EntryCommand>> handleAnnouncement(
      RangeHint hint, long revision, Replies replies) {
    EntryReply reply = replies.findReply(getSequencerIndex(hint));
    if (reply != null && reply.hasSequencing() && reply.getSequencing().getSequence() == 0) {
      progress.forgetSends();
      handleRefusal(hint, reply, replies);
      return CompletableFuture.completedFuture(Optional.empty());
    }
    // Unless the range is open on a majority, a write above it may have ended before this one
    // began.
    if (reply == null || !reply.hasSequencing() || !replies.hasMajority(EntryReply::getApplied)) {
      abandonRange(hint);
      return CompletableFuture.completedFuture(Optional.empty());
    }
    RangeHint assigned =
        new RangeHint(
            hint.range(),
            hint.writerVersion(),
            hint.createOrder(reply.getSequencing().getSequence()));
    rememberRange(assigned);
    progress.recordSequence(assigned.order(), revision);
    return new SequencedMerge(group, commands, assigned, revision, reply.getSequencing())
        .createSet(replies)
        .thenApply(
            set -> {
              if (set.isEmpty()) {
                abandonRange(hint);
              }
              return set;
            });
  }

  private void handleRefusal(RangeHint hint, EntryReply sequencerReply, Replies replies) {
    RangeHint current = findJoinableRange(replies);
    if (current == null
        || (current.range().equals(hint.range())
            && !sequencerReply.getSequencing().getOutdated())) {
      abandonRange(hint);
      return;
    }
    group.rangeHints.removeHint(hintKey, hint);
    EntryReply reply = replies.findReply(getSequencerIndex(current));
    discoveredRange = reply != null && current.containsEntry(reply) ? current : null;
  }
}
