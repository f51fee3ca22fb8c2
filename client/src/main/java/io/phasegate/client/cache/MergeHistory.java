package io.phasegate.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.MergedWrites;
import io.phasegate.store.driver.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that an entry includes, from which a refused writer learns that it has taken effect.
 */
final class MergeHistory {
  private MergeHistory() {}

  /** Returns the last write of each writer version in the entry or delete of {@code reply}. */
  static List<MergedWrites.Write> listWrites(EntryReply reply) {
    List<MergedWrites.Write> writes = new ArrayList<>();
    if (!reply.getMergedWrites().isEmpty()) {
      writes.addAll(
          Messages.parseMessage(MergedWrites.parser(), reply.getMergedWrites()).getWritesList());
    }
    if (reply.getDeleted() || (ReadRules.isEntry(reply) && reply.getWriterVersion() > 0)) {
      writes.add(
          MergedWrites.Write.newBuilder()
              .setWriterVersion(reply.getWriterVersion())
              .setOrder(reply.getOrder())
              .build());
    }
    return writes;
  }

  /**
   * Returns the history of a write over {@code previous}. No build below {@code oldestLiveVersion}
   * can write.
   */
  static ByteString extendHistory(
      Replies replies, @Nullable EntryReply previous, int writerVersion, int oldestLiveVersion) {
    if (previous == null) {
      return ByteString.EMPTY;
    }
    // A restarted replica's copy has no history, and of two misses only one may know the delete.
    EntryReply source =
        replies.findHighest(
            reply -> reply.getRevision() == previous.getRevision(),
            Comparator.comparing(EntryReply::getDeleted)
                .thenComparingInt(reply -> reply.getMergedWrites().size())
                .thenComparing(Replies::compareOrders));
    MergedWrites.Builder history = MergedWrites.newBuilder();
    for (MergedWrites.Write write : listWrites(source == null ? previous : source)) {
      int version = write.getWriterVersion();
      if (version != writerVersion && (version == 0 || version >= oldestLiveVersion)) {
        history.addWrites(write);
      }
    }
    return history.build().toByteString();
  }
}
