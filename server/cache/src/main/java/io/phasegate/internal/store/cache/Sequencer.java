package io.phasegate.internal.store.cache;

import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.Sequencing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.LongHashSet;

/**
 * Assigns the sequences of one range to the sets of its key, and tells each writer what the writers
 * before it are about to store. Once closed, it assigns none. Not thread-safe.
 */
final class Sequencer {
  /** After this time without overlapping sets of two builds, reservations serve the key as well. */
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

  /** A duplicate is recognized for at least this many further sequences. */
  static final int REMEMBERED_SEQUENCE_COUNT = 4096;

  static final int MAX_UNCONFIRMED_COUNT = 16_384;

  private static final Optional<Sequencing> REFUSAL = Optional.of(Sequencing.getDefaultInstance());

  private final long keyHash;
  private final int writerVersion;
  private final SequenceRange range;

  /** A write of another epoch could carry the fields of a writer that the fence has refused. */
  private final long epoch;

  private final List<Sequencing.Write> pendingWrites = new ArrayList<>();
  private final UnconfirmedAnnouncements unconfirmed = new UnconfirmedAnnouncements();

  /** Together, the revisions of the sequences above {@link #forgottenSequence}. */
  private LongHashSet olderRevisions = new LongHashSet();

  private LongHashSet newerRevisions = new LongHashSet();

  private long forgottenSequence;
  private long lastSequence;
  private long lastOverlapNanos;
  private long lastUseNanos;
  private boolean closed;

  Sequencer(long keyHash, EntryCommand firstWrite, long nowNanos) {
    this.keyHash = keyHash;
    this.writerVersion = firstWrite.getWriterVersion();
    this.range = firstWrite.getRange();
    this.epoch = firstWrite.getHeader().getEpoch();
    this.forgottenSequence = range.getFirstSequence();
    this.lastSequence = range.getFirstSequence();
    this.lastOverlapNanos = nowNanos;
    this.lastUseNanos = nowNanos;
  }

  boolean hasRange(long otherKeyHash, EntryCommand command) {
    return keyHash == otherKeyHash
        && writerVersion == command.getWriterVersion()
        && range.getFirstSequence() == command.getRange().getFirstSequence();
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  /** Keeps only what distinguishes a duplicate from an announcement that was never ordered. */
  void closeRange() {
    if (!closed) {
      closed = true;
      pendingWrites.clear();
      olderRevisions = new LongHashSet();
      newerRevisions = new LongHashSet();
    }
  }

  /** Frees the memory of a range that {@code added} replaces, or that is no longer contended. */
  void closeIfObsolete(Sequencer added) {
    if (keyHash == added.keyHash || isIdle(added.lastUseNanos)) {
      closeRange();
    }
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - lastOverlapNanos > IDLE_TIMEOUT.toNanos();
  }

  /**
   * Returns the sequence of {@code announcement}, or a refusal. Returns neither for a duplicate
   * whose writer may still be waiting for an answer.
   */
  Optional<Sequencing> orderWrite(EntryCommand announcement, long nowNanos) {
    lastUseNanos = nowNanos;
    long revision = announcement.getRevision();
    if (unconfirmed.containsRevision(revision)) {
      return Optional.empty();
    }
    if (announcement.getHeader().getEpoch() > epoch
        || isIdle(nowNanos)
        || lastSequence == range.getLastSequence()
        || unconfirmed.getCount() == MAX_UNCONFIRMED_COUNT) {
      closeRange();
    }
    if (closed || announcement.getHeader().getEpoch() < epoch) {
      return REFUSAL;
    }
    if (announcement.getOrder().getSequence() < forgottenSequence) {
      return Optional.of(Sequencing.newBuilder().setOutdated(true).build());
    }
    if (olderRevisions.contains(revision) || !newerRevisions.add(revision)) {
      return REFUSAL;
    }
    Sequencing.Builder sequencing = Sequencing.newBuilder().setSequence(++lastSequence);
    int formatVersion = announcement.getFormatVersion();
    sequencing.addAllPendingWrites(pendingWrites);
    pendingWrites.removeIf(write -> write.getFormatVersion() == formatVersion);
    if (!pendingWrites.isEmpty()) {
      lastOverlapNanos = nowNanos;
    } else {
      // Sets of one build need nothing of each other.
      sequencing.clearPendingWrites();
    }
    sequencing.addAllUnconfirmedAnnouncers(unconfirmed.getAnnouncers());
    unconfirmed.addAnnouncement(announcement.getAnnouncerId(), revision);
    pendingWrites.add(
        Sequencing.Write.newBuilder()
            .setFormatVersion(formatVersion)
            .setSequence(lastSequence)
            .setMergesOlderFields(announcement.getMergesOlderFields())
            .setEnvelope(announcement.getEnvelope().toByteString())
            .build());
    if (newerRevisions.size() == REMEMBERED_SEQUENCE_COUNT) {
      forgetOlderRevisions();
    }
    return Optional.of(sequencing.build());
  }

  private void forgetOlderRevisions() {
    forgottenSequence += olderRevisions.size();
    LongHashSet emptied = olderRevisions;
    emptied.clear();
    olderRevisions = newerRevisions;
    newerRevisions = emptied;
  }

  /** Records that the writer of {@code write} knows its sequence. */
  void confirmWrite(EntryCommand write, boolean isApplied) {
    unconfirmed.removeAnnouncement(write.getRevision());
    unconfirmed.removeAnnouncement(write.getConfirmedRevision());
    if (isApplied) {
      pendingWrites.removeIf(pending -> pending.getSequence() <= write.getOrder().getSequence());
    }
  }
}
