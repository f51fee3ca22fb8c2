package io.phasegate.internal.client.cache;

import com.google.protobuf.CodedOutputStream;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** A command that the calling thread has serialized, once for all replicas. Immutable. */
final class EncodedCommand {
  final EntryCommand.Kind kind;
  private final byte[] bytes;

  EncodedCommand(EntryCommand.Kind kind, byte[] bytes) {
    this.kind = kind;
    this.bytes = bytes;
  }

  static EncodedCommand of(EntryCommand command) {
    return new EncodedCommand(command.getKind(), command.toByteArray());
  }

  int getSize() {
    return bytes.length;
  }

  /** Returns a serialized {@link EntryBatch}. */
  static byte[] encodeBatch(int shard, List<EncodedCommand> commands) {
    int size =
        shard == 0 ? 0 : CodedOutputStream.computeUInt32Size(EntryBatch.SHARD_FIELD_NUMBER, shard);
    for (EncodedCommand command : commands) {
      size +=
          CodedOutputStream.computeByteArraySize(EntryBatch.COMMANDS_FIELD_NUMBER, command.bytes);
    }
    byte[] batch = new byte[size];
    CodedOutputStream output = CodedOutputStream.newInstance(batch);
    try {
      if (shard != 0) {
        output.writeUInt32(EntryBatch.SHARD_FIELD_NUMBER, shard);
      }
      for (EncodedCommand command : commands) {
        output.writeByteArray(EntryBatch.COMMANDS_FIELD_NUMBER, command.bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return batch;
  }
}
