package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.Announcer;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.MergedWrites;
import io.phasegate.protocol.MergedWrites.Announcements;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.Sequencing;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes that an entry includes, from which a refused writer learns that it has taken effect.
 */
final class MergeHistory {
  static final int DELETE_WRITER_VERSION = 0;

  /** Marks the order up to which the replicas had lost the key's writes. */
  static final int UNKNOWN_WRITER_VERSION = -1;

  /** Exceeds the time for which a write is retried. */
  private static final Duration ANNOUNCEMENT_RETENTION = Duration.ofSeconds(60);

  /**
   * Each write of a hot key sends and receives the history, so a long one would sustain an
   * overload.
   */
  private static final int MAX_ANNOUNCER_COUNT = 256;

  /** A longer history is searched for old announcements at each write. */
  private static final int MAX_UNCHECKED_HISTORY_BYTES = 128;

  private MergeHistory() {}

  static MergedWrites parseHistory(EntryReply reply) {
    return reply.getMergedWrites().isEmpty()
        ? MergedWrites.getDefaultInstance()
        : Messages.parseMessage(MergedWrites.parser(), reply.getMergedWrites());
  }

  /** Returns the last write of each writer version in the entry or delete of {@code reply}. */
  static List<MergedWrites.Write> listWrites(EntryReply reply) {
    List<MergedWrites.Write> writes = new ArrayList<>(parseHistory(reply).getWritesList());
    if ((reply.getDeleted() || ReadRules.isEntry(reply))
        && Writer.isShared(reply.getWriterVersion())) {
      writes.add(createWrite(reply.getWriterVersion(), reply.getOrder()));
    }
    return writes;
  }

  /** Returns whether {@code reply} includes that announcement, or a later one of its announcer. */
  static boolean includesAnnouncement(EntryReply reply, Announcer announcement) {
    return parseHistory(reply).getAnnouncementsList().stream()
        .flatMap(announcements -> announcements.getAnnouncersList().stream())
        .anyMatch(
            last ->
                last.getId() == announcement.getId()
                    && last.getRevision() >= announcement.getRevision());
  }

  /**
   * Returns the history of a write over {@code previous}. No build below {@code oldestLiveVersion}
   * can write.
   */
  static ByteString extendHistory(
      Replies replies,
      @Nullable EntryReply previous,
      int writerVersion,
      int oldestLiveVersion,
      long nowMillis) {
    if (writerVersion == DELETE_WRITER_VERSION) {
      return createDeleteHistory(replies, nowMillis);
    }
    if (previous == null || !ReadRules.isEntry(previous)) {
      return startHistory(replies);
    }
    if (previous.getWriterVersion() == writerVersion
        && previous.getMergedWrites().size() <= MAX_UNCHECKED_HISTORY_BYTES) {
      return previous.getMergedWrites();
    }
    List<MergedWrites.Write> writes = listWrites(previous);
    writes.removeIf(
        write ->
            write.getWriterVersion() == writerVersion
                || (write.getWriterVersion() > Writer.COMMON_VERSION
                    && write.getWriterVersion() < oldestLiveVersion));
    return createHistory(writes, parseHistory(previous).getAnnouncementsList(), nowMillis);
  }

  /**
   * A delete's own order completes every write that has reserved one. It may not know the current
   * entry, so it keeps the announcements of all, which overlap it or are complete.
   */
  private static ByteString createDeleteHistory(Replies replies, long nowMillis) {
    List<MergedWrites> histories =
        IntStream.range(0, replies.getReplicaCount())
            .mapToObj(replies::findReply)
            .filter(reply -> reply != null && ReadRules.isEntry(reply))
            .map(MergeHistory::parseHistory)
            .toList();
    if (histories.isEmpty()) {
      return startHistory(replies);
    }
    return createHistory(
        histories.stream()
            .flatMap(history -> history.getWritesList().stream())
            .filter(write -> write.getWriterVersion() == UNKNOWN_WRITER_VERSION)
            .toList(),
        histories.stream().flatMap(history -> history.getAnnouncementsList().stream()).toList(),
        nowMillis);
  }

  /**
   * Replaces old announcements by an unknown write. So a wrong clock can cause an unknown outcome,
   * but no second effect.
   */
  private static ByteString createHistory(
      List<MergedWrites.Write> writes, List<Announcements> announcementGroups, long nowMillis) {
    MergedWrites.Builder history = MergedWrites.newBuilder();
    List<WriteOrder> unknownOrders = new ArrayList<>();
    for (MergedWrites.Write write : writes) {
      if (write.getWriterVersion() == UNKNOWN_WRITER_VERSION) {
        unknownOrders.add(write.getOrder());
      } else {
        history.addWrites(write);
      }
    }
    Map<Long, Long> revisionsByAnnouncerId = new HashMap<>();
    for (Announcements announcements :
        announcementGroups.stream()
            .sorted(
                Comparator.comparing(Announcements::getOrder, WriteOrders::compareOrders)
                    .reversed())
            .toList()) {
      long closedMillis =
          announcements.getClosedMillis() == 0 ? nowMillis : announcements.getClosedMillis();
      List<Announcer> announcers =
          announcements.getAnnouncersList().stream()
              .filter(
                  last ->
                      last.getRevision() > revisionsByAnnouncerId.getOrDefault(last.getId(), 0L))
              .toList();
      if (announcers.isEmpty()) {
        continue;
      }
      if (revisionsByAnnouncerId.size() >= MAX_ANNOUNCER_COUNT
          || Math.abs(nowMillis - closedMillis) > ANNOUNCEMENT_RETENTION.toMillis()) {
        unknownOrders.add(announcements.getOrder());
      } else {
        announcers.forEach(last -> revisionsByAnnouncerId.put(last.getId(), last.getRevision()));
        history.addAnnouncements(
            announcements.toBuilder()
                .clearAnnouncers()
                .addAllAnnouncers(announcers)
                .setClosedMillis(closedMillis));
      }
    }
    unknownOrders.stream()
        .max(WriteOrders::compareOrders)
        .ifPresent(order -> history.addWrites(createWrite(UNKNOWN_WRITER_VERSION, order)));
    return history.build().toByteString();
  }

  /**
   * Returns the history of the set with {@code order} in the range of {@code base}, which follows
   * {@code pendingWrites}.
   */
  static ByteString extendRangeHistory(
      EntryReply base,
      List<Sequencing.Write> pendingWrites,
      Sequencing sequencing,
      int formatVersion,
      WriteOrder order) {
    MergedWrites previous = parseHistory(base);
    Map<Integer, WriteOrder> ordersByVersion = new LinkedHashMap<>();
    for (MergedWrites.Write write : previous.getWritesList()) {
      ordersByVersion.merge(
          write.getWriterVersion(), write.getOrder(), WriteOrders::getHigherOrder);
    }
    for (Sequencing.Write write : pendingWrites) {
      ordersByVersion.put(
          write.getFormatVersion(), order.toBuilder().setSequence(write.getSequence()).build());
    }
    ordersByVersion.put(formatVersion, order);
    MergedWrites.Builder history = MergedWrites.newBuilder().setRange(previous.getRange());
    ordersByVersion.forEach((version, last) -> history.addWrites(createWrite(version, last)));
    for (Announcements announcements : previous.getAnnouncementsList()) {
      if (announcements.getClosedMillis() != 0) {
        history.addAnnouncements(announcements);
      }
    }
    if (sequencing.getUnconfirmedAnnouncersCount() > 0) {
      history.addAnnouncements(
          Announcements.newBuilder()
              .setOrder(order)
              .addAllAnnouncers(sequencing.getUnconfirmedAnnouncersList()));
    }
    return history.build().toByteString();
  }

  static ByteString addRange(ByteString history, SequenceRange range) {
    return history.concat(MergedWrites.newBuilder().setRange(range).build().toByteString());
  }

  /**
   * Returns whether another writer version made the last write of {@code reply}, or one from {@code
   * minOrder} on.
   */
  static boolean hasOtherWriter(EntryReply reply, IntPredicate isOwnVersion, WriteOrder minOrder) {
    return listWrites(reply).stream()
        .filter(
            write ->
                write.getWriterVersion() > DELETE_WRITER_VERSION
                    && !isOwnVersion.test(write.getWriterVersion()))
        .anyMatch(
            write ->
                write.getOrder().equals(reply.getOrder())
                    || WriteOrders.compareOrders(write.getOrder(), minOrder) >= 0);
  }

  /** Adds a write that its entry's writer version does not name. */
  static ByteString addWrite(ByteString history, int writerVersion, WriteOrder order) {
    return history.concat(
        MergedWrites.newBuilder()
            .addWrites(createWrite(writerVersion, order))
            .build()
            .toByteString());
  }

  private static ByteString startHistory(Replies replies) {
    EntryReply highestMiss =
        replies.findHighest(reply -> !ReadRules.isEntry(reply), Replies::compareOrders);
    return highestMiss == null
        ? ByteString.EMPTY
        : MergedWrites.newBuilder()
            .addWrites(createWrite(UNKNOWN_WRITER_VERSION, highestMiss.getOrder()))
            .build()
            .toByteString();
  }

  private static MergedWrites.Write createWrite(int writerVersion, WriteOrder order) {
    return MergedWrites.Write.newBuilder().setWriterVersion(writerVersion).setOrder(order).build();
  }
}
