package io.phasegate.internal.client.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Reads a cache-only entry whose last write may be incomplete, until one is {@linkplain
 * ReadRules#isChosen chosen}.
 *
 * <p>It repeats the incomplete write, which disturbs no writer. If a reservation refuses that, it
 * waits for the reservation's write, and only then rewrites the entry.
 */
final class EntrySettlement {
  private static final int MAX_ROUND_COUNT = 128;
  private static final int UNCHANGED_ROUNDS_BEFORE_REWRITE = 3;

  final EntryCommand read;
  private final Environment environment;
  private final ReplicaGroup group;
  private final Function<EntryReply, EntryCommand.Builder> copyFactory;
  private final IntFunction<CompletableFuture<?>> rewriter;
  private final Backoff backoff;
  private final EntryReply firstCurrent;

  private long refusedRevision;
  private int unchangedRoundCount;
  private int roundCount;

  /**
   * Creates a settlement that uses the READ command {@code read}.
   *
   * @param copyFactory creates a SET or DELETE with the content and expiry of an entry; runs
   *     converters
   * @param rewriter tries a rewrite with a given priority
   * @param firstCurrent an entry that was current after the caller's operation began
   */
  EntrySettlement(
      Environment environment,
      ReplicaGroup group,
      EntryCommand.Builder read,
      Function<EntryReply, EntryCommand.Builder> copyFactory,
      IntFunction<CompletableFuture<?>> rewriter,
      EntryReply firstCurrent) {
    this.environment = environment;
    this.group = group;
    this.read = read.setMergeBelowVersion(Integer.MAX_VALUE).build();
    this.copyFactory = copyFactory;
    this.rewriter = rewriter;
    this.firstCurrent = firstCurrent;
    this.backoff = new Backoff(environment);
  }

  /** Returns whether the caller may return {@code chosen}, whenever it was read. */
  boolean isRecentEnough(EntryReply chosen) {
    return !ReadRules.mayReplace(firstCurrent, chosen);
  }

  /** Completes with a chosen entry or tombstone, or with none for a miss. */
  CompletableFuture<Optional<EntryReply>> readChosenEntry() {
    if (++roundCount > MAX_ROUND_COUNT) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "no majority of cache replicas agreed on the entry in roundCount=" + MAX_ROUND_COUNT);
    }
    return group.startCall(
        new QuorumCall<>(
            read,
            replies -> ReadRules.findReadResult(replies, firstCurrent) != null,
            this::handleReplies,
            CompletableFuture::failedFuture));
  }

  private CompletableFuture<Optional<EntryReply>> handleReplies(Replies replies) {
    EntryReply result = ReadRules.findReadResult(replies, firstCurrent);
    EntryReply unchosen = result == null ? ReadRules.findCurrentReply(replies) : null;
    if (unchosen == null) {
      return CompletableFuture.completedFuture(
          Optional.ofNullable(result).filter(ReadRules::isEntry));
    }
    return CompletableFuture.supplyAsync(
            () -> copyFactory.apply(unchosen), environment.getApplicationExecutor())
        .thenCompose(copy -> repeatWrite(copy, unchosen));
  }

  private CompletableFuture<Optional<EntryReply>> repeatWrite(
      EntryCommand.Builder copy, EntryReply entry) {
    copy.setIsRepetition(true)
        .setRevision(entry.getRevision())
        .setOrder(entry.getOrder())
        .setWriterVersion(entry.getWriterVersion())
        .setMergedWrites(entry.getMergedWrites());
    return group.startCall(
        new QuorumCall<>(
            copy.build(),
            QuorumWrite::isWriteDecided,
            outcomes ->
                outcomes.hasMajority(EntryReply::getApplied)
                    ? CompletableFuture.completedFuture(Optional.of(entry))
                    : handleRefusal(entry),
            CompletableFuture::failedFuture));
  }

  private CompletableFuture<Optional<EntryReply>> handleRefusal(EntryReply entry) {
    unchangedRoundCount = entry.getRevision() == refusedRevision ? unchangedRoundCount + 1 : 1;
    refusedRevision = entry.getRevision();
    CompletableFuture<?> progress =
        unchangedRoundCount % UNCHANGED_ROUNDS_BEFORE_REWRITE == 0
            ? rewriter.apply(
                WritePriority.computePriority(
                    unchangedRoundCount / WritePriority.UNCHANGED_ROUNDS_BEFORE_PREEMPTION,
                    environment.getWallClockMillis()))
            : backoff.createDelay();
    return progress.thenCompose(unused -> readChosenEntry());
  }
}
