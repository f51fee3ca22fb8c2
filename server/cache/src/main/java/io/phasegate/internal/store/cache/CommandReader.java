package io.phasegate.internal.store.cache;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.WriteOrder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the commands of a serialized {@link EntryBatch}. It decodes the fields of the
 * frequent commands without an object for each, and {@link #getMessage} has all others. One
 * instance serves a thread's batches. Not thread-safe.
 */
final class CommandReader {
  private static final int RECENT_FORMAT_COUNT = 8;
  private static final byte[] NO_BYTES = {};

  private final int[] commandOffsets = new int[CacheStore.MAX_COMMAND_COUNT];
  private final int[] commandLengths = new int[CacheStore.MAX_COMMAND_COUNT];
  private final @Nullable String[] recentFormats = new String[RECENT_FORMAT_COUNT];
  private final byte[][] recentFormatBytes = new byte[RECENT_FORMAT_COUNT][0];
  private final IntArrayList readableVersions = new IntArrayList();
  private int nextFormatIndex;

  private byte[] batch = NO_BYTES;
  private int commandIndex;
  private @Nullable EntryCommand message;

  /** The last arguments with which {@link FenceRules#checkEpoch} has passed. */
  private @Nullable FleetState checkedFence;

  private long checkedEpoch;
  private long checkedClusterId;

  int shard;
  int commandCount;

  EntryCommand.Kind kind = EntryCommand.Kind.KIND_UNSPECIFIED;
  long epoch;
  long sessionId;
  private long clusterId;
  private long lineageId;
  long generation;
  String omittedNodeId = "";
  String format = "";
  ByteString key = ByteString.EMPTY;
  long revision;
  boolean hasEnvelope;
  Envelope envelope = Envelope.getDefaultInstance();
  private ByteString envelopeBytes = ByteString.EMPTY;
  long ttlMillis;
  int mergeBelowVersion;
  WriteOrder order = WriteOrder.getDefaultInstance();
  int writerVersion;
  int priority;
  ByteString mergedWrites = ByteString.EMPTY;
  long revokedSequence;
  boolean hasRange;
  long minJoinableSequence;
  long derivations;

  /** The serialized tokens, of which a replica needs one. */
  private final List<ByteString> tokens = new ArrayList<>();

  /** Finds the commands of {@code bytes}, or throws INVALID_ARGUMENT or LIMIT_EXCEEDED. */
  void openBatch(byte[] bytes) {
    batch = bytes;
    shard = 0;
    commandCount = 0;
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (tag == (EntryBatch.COMMANDS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED)) {
          Limits.checkSize("commandCount", commandCount + 1L, CacheStore.MAX_COMMAND_COUNT);
          commandLengths[commandCount] = input.readRawVarint32();
          commandOffsets[commandCount] = input.getTotalBytesRead();
          input.skipRawBytes(commandLengths[commandCount++]);
        } else if (tag == (EntryBatch.SHARD_FIELD_NUMBER << 3 | WIRETYPE_VARINT)) {
          shard = input.readUInt32();
        } else {
          input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw createMalformedError(e);
    }
  }

  /** Releases the batch's memory. */
  void closeBatch() {
    batch = NO_BYTES;
    clearFields();
  }

  /** Moves to the command at {@code index}, or throws INVALID_ARGUMENT. */
  void readCommand(int index) {
    readFields(index, /* stopsAtKey= */ false);
  }

  /**
   * Like {@link #readCommand}, for the key and the fields before it, usually the kind and format.
   */
  void readUntilKey(int index) {
    readFields(index, /* stopsAtKey= */ true);
  }

  private void readFields(int index, boolean stopsAtKey) {
    commandIndex = index;
    clearFields();
    CodedInputStream input =
        CodedInputStream.newInstance(batch, commandOffsets[index], commandLengths[index]);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        readField(input, tag);
        if (stopsAtKey && !key.isEmpty()) {
          return;
        }
      }
    } catch (IOException e) {
      throw createMalformedError(e);
    }
  }

  private void clearFields() {
    message = null;
    kind = EntryCommand.Kind.KIND_UNSPECIFIED;
    epoch = 0;
    sessionId = 0;
    clusterId = 0;
    lineageId = 0;
    generation = 0;
    omittedNodeId = "";
    format = "";
    key = ByteString.EMPTY;
    readableVersions.clear();
    revision = 0;
    hasEnvelope = false;
    envelope = Envelope.getDefaultInstance();
    envelopeBytes = ByteString.EMPTY;
    ttlMillis = 0;
    mergeBelowVersion = 0;
    order = WriteOrder.getDefaultInstance();
    writerVersion = 0;
    priority = 0;
    mergedWrites = ByteString.EMPTY;
    revokedSequence = 0;
    hasRange = false;
    minJoinableSequence = 0;
    derivations = 0;
    tokens.clear();
  }

  private void readField(CodedInputStream input, int tag) throws IOException {
    switch (tag) {
      case EntryCommand.KIND_FIELD_NUMBER << 3 | WIRETYPE_VARINT -> {
        EntryCommand.Kind known = EntryCommand.Kind.forNumber(input.readEnum());
        kind = known == null ? EntryCommand.Kind.UNRECOGNIZED : known;
      }
      case EntryCommand.HEADER_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED -> readHeader(input);
      case EntryCommand.GENERATION_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          generation = input.readUInt64();
      case EntryCommand.OMITTED_NODE_ID_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          omittedNodeId = input.readStringRequireUtf8();
      case EntryCommand.FORMAT_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          format = readFormat(input);
      case EntryCommand.KEY_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          key = input.readBytes();
      case EntryCommand.READABLE_VERSIONS_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          readableVersions.addInt(input.readUInt32());
      case EntryCommand.READABLE_VERSIONS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED -> {
        int limit = input.pushLimit(input.readRawVarint32());
        while (!input.isAtEnd()) {
          readableVersions.addInt(input.readUInt32());
        }
        input.popLimit(limit);
      }
      case EntryCommand.REVISION_FIELD_NUMBER << 3 | WIRETYPE_FIXED64 ->
          revision = input.readFixed64();
      case EntryCommand.ENVELOPE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED -> {
        hasEnvelope = true;
        envelopeBytes = readSlice(input);
        envelope = Messages.parseMessage(Envelope.parser(), envelopeBytes);
      }
      case EntryCommand.TTL_MILLIS_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          ttlMillis = input.readUInt64();
      case EntryCommand.MERGE_BELOW_VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          mergeBelowVersion = input.readUInt32();
      case EntryCommand.ORDER_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          order = input.readMessage(WriteOrder.parser(), ExtensionRegistryLite.getEmptyRegistry());
      case EntryCommand.WRITER_VERSION_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          writerVersion = input.readUInt32();
      case EntryCommand.PRIORITY_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          priority = input.readUInt32();
      case EntryCommand.MERGED_WRITES_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          mergedWrites = readSlice(input);
      case EntryCommand.REVOKED_SEQUENCE_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          revokedSequence = input.readUInt64();
      case EntryCommand.RANGE_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED -> {
        hasRange = true;
        input.skipField(tag);
      }
      case EntryCommand.MIN_JOINABLE_SEQUENCE_FIELD_NUMBER << 3 | WIRETYPE_VARINT ->
          minJoinableSequence = input.readUInt64();
      case EntryCommand.DERIVATIONS_FIELD_NUMBER << 3 | WIRETYPE_FIXED64 ->
          derivations = input.readFixed64();
      case EntryCommand.TOKENS_FIELD_NUMBER << 3 | WIRETYPE_LENGTH_DELIMITED ->
          tokens.add(readSlice(input));
      default -> input.skipField(tag);
    }
  }

  private void readHeader(CodedInputStream input) throws IOException {
    int limit = input.pushLimit(input.readRawVarint32());
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      switch (tag) {
        case RequestHeader.EPOCH_FIELD_NUMBER << 3 | WIRETYPE_VARINT -> epoch = input.readUInt64();
        case RequestHeader.SESSION_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64 ->
            sessionId = input.readFixed64();
        case RequestHeader.CLUSTER_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64 ->
            clusterId = input.readFixed64();
        case RequestHeader.LINEAGE_ID_FIELD_NUMBER << 3 | WIRETYPE_FIXED64 ->
            lineageId = input.readFixed64();
        default -> input.skipField(tag);
      }
    }
    input.popLimit(limit);
  }

  private ByteString readSlice(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    int offset = commandOffsets[commandIndex] + input.getTotalBytesRead();
    input.skipRawBytes(length);
    return UnsafeByteOperations.unsafeWrap(batch, offset, length);
  }

  /** Reuses a recent string, which knows its hash code. */
  private String readFormat(CodedInputStream input) throws IOException {
    int length = input.readRawVarint32();
    int offset = commandOffsets[commandIndex] + input.getTotalBytesRead();
    input.skipRawBytes(length);
    for (int index = 0; index < RECENT_FORMAT_COUNT; index++) {
      String recent = recentFormats[index];
      byte[] bytes = recentFormatBytes[index];
      if (recent != null && Arrays.equals(bytes, 0, bytes.length, batch, offset, offset + length)) {
        return recent;
      }
    }
    String decoded = getMessage().getFormat();
    nextFormatIndex = (nextFormatIndex + 1) % RECENT_FORMAT_COUNT;
    recentFormats[nextFormatIndex] = decoded;
    recentFormatBytes[nextFormatIndex] = decoded.getBytes(StandardCharsets.UTF_8);
    return decoded;
  }

  /** Returns the serialized envelope, without any redundant bytes that its size limit ignores. */
  ByteString getEnvelopeBytes() {
    return envelopeBytes.size() == envelope.getSerializedSize()
        ? envelopeBytes
        : envelope.toByteString();
  }

  /** Like {@link EntryBatches#getCommandToken}, or throws INVALID_ARGUMENT. */
  FillToken parseToken() {
    return tokens.isEmpty()
        ? FillToken.getDefaultInstance()
        : Messages.parseMessage(
            FillToken.parser(), tokens.get(Integer.remainderUnsigned(shard, tokens.size())));
  }

  boolean isReadable(int version) {
    return readableVersions.containsInt(version);
  }

  /** Returns the header's fields that a fence checks. */
  RequestHeader createHeader() {
    return RequestHeader.newBuilder()
        .setEpoch(epoch)
        .setSessionId(sessionId)
        .setClusterId(clusterId)
        .setLineageId(lineageId)
        .build();
  }

  /** Like {@link FenceRules#checkEpoch}, whose result does not depend on the session. */
  @SuppressWarnings("ReferenceEquality") // A state is immutable, and too large to compare.
  void checkEpoch(FleetState fence) {
    if (fence != checkedFence || epoch != checkedEpoch || clusterId != checkedClusterId) {
      FenceRules.checkEpoch(fence, createHeader());
      checkedFence = fence;
      checkedEpoch = epoch;
      checkedClusterId = clusterId;
    }
  }

  /** Returns the whole command, or throws INVALID_ARGUMENT. */
  EntryCommand getMessage() {
    if (message == null) {
      message =
          Messages.parseMessage(
              EntryCommand.parser(),
              UnsafeByteOperations.unsafeWrap(
                  batch, commandOffsets[commandIndex], commandLengths[commandIndex]));
    }
    return message;
  }

  private static PhasegateException createMalformedError(IOException cause) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "malformed cache batch: " + cause.getMessage());
  }
}
