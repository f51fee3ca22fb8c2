package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.MergedWrites;
import io.phasegate.protocol.WriteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that an entry includes, from which a refused writer learns that it has taken effect.
 */
final class MergeHistory {
  static final int DELETE_WRITER_VERSION = 0;

  /** Marks the order up to which the replicas had lost the key's writes. */
  static final int UNKNOWN_WRITER_VERSION = -1;

  private MergeHistory() {}

  /** Returns the last write of each writer version in the entry or delete of {@code reply}. */
  static List<MergedWrites.Write> listWrites(EntryReply reply) {
    List<MergedWrites.Write> writes = new ArrayList<>();
    if (!reply.getMergedWrites().isEmpty()) {
      writes.addAll(
          Messages.parseMessage(MergedWrites.parser(), reply.getMergedWrites()).getWritesList());
    }
    if ((reply.getDeleted() || ReadRules.isEntry(reply)) && reply.getWriterVersion() >= 0) {
      writes.add(createWrite(reply.getWriterVersion(), reply.getOrder()));
    }
    return writes;
  }

  /**
   * Returns the history of a write over {@code previous}. No build below {@code oldestLiveVersion}
   * can write.
   */
  static ByteString extendHistory(
      Replies replies, @Nullable EntryReply previous, int writerVersion, int oldestLiveVersion) {
    if (writerVersion == DELETE_WRITER_VERSION) {
      // Its own order completes every earlier write.
      return ByteString.EMPTY;
    }
    if (previous == null || !ReadRules.isEntry(previous)) {
      return startHistory(replies);
    }
    if (previous.getWriterVersion() == writerVersion) {
      return previous.getMergedWrites();
    }
    MergedWrites.Builder history = MergedWrites.newBuilder();
    for (MergedWrites.Write write : listWrites(previous)) {
      int version = write.getWriterVersion();
      if (version != writerVersion
          && (version <= DELETE_WRITER_VERSION || version >= oldestLiveVersion)) {
        history.addWrites(write);
      }
    }
    return history.build().toByteString();
  }

  /**
   * Returns whether another writer version made the last write of {@code reply}, or one from {@code
   * minOrder} on.
   */
  static boolean hasOtherWriter(EntryReply reply, int writerVersion, WriteOrder minOrder) {
    return listWrites(reply).stream()
        .filter(
            write ->
                write.getWriterVersion() > DELETE_WRITER_VERSION
                    && write.getWriterVersion() != writerVersion)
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
