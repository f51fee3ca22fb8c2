package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.OverlayWriter;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.MergedWrites;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SequenceRange;
import io.phasegate.protocol.WriteOrder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A view of one entry in a chunk: a header, the key, the serialized envelope and its merged writes.
 * It is valid under the segment's lock until the segment next stores an entry.
 */
@SuppressWarnings("EnumOrdinal") // The layout never leaves the process.
final class StoredEntry {
  /** The 64-bit fields of the header. */
  enum Field {
    KEY_HASH,
    REVISION,
    ORDER_GENERATION,
    ORDER_START_NUMBER,
    ORDER_SEQUENCE,
    WRITER_VERSION,
    DERIVATIONS,
    EXCLUSIVE_SEQUENCE_COUNT,
    MIN_TOKEN_COUNTER,
    /** Nanoseconds since the start of the replica. */
    EXPIRY_NANOS
  }

  enum Flag {
    LIVE,
    TABLE_BACKED,
    HAS_RESIDUALS,
    /** The entry was used since eviction last considered it. */
    REFERENCED
  }

  private static final int CAPACITY_OFFSET = Field.values().length * Long.BYTES;
  private static final int VERSION_OFFSET = CAPACITY_OFFSET + Integer.BYTES;
  private static final int FORMAT_ID_OFFSET = VERSION_OFFSET + Integer.BYTES;
  private static final int ENVELOPE_LENGTH_OFFSET = FORMAT_ID_OFFSET + Integer.BYTES;
  private static final int MERGED_WRITES_LENGTH_OFFSET = ENVELOPE_LENGTH_OFFSET + Integer.BYTES;
  private static final int KEY_LENGTH_OFFSET = MERGED_WRITES_LENGTH_OFFSET + Integer.BYTES;
  private static final int FLAGS_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  private static final int HEADER_BYTES = FLAGS_OFFSET + Flag.values().length;
  private static final byte[] EMPTY_HEADER = new byte[HEADER_BYTES];

  final EntryLog.Chunk chunk;
  private final ByteBuffer buffer;
  private final int offset;

  StoredEntry(EntryLog.Chunk chunk, int offset) {
    this.chunk = chunk;
    this.buffer = chunk.buffer;
    this.offset = offset;
  }

  long getAddress() {
    return chunk.address + offset;
  }

  @Nullable StoredEntry findNextLiveEntry() {
    return chunk.findLiveEntry(offset + getCapacity());
  }

  static int computeSize(ByteString key, EntryContent content) {
    return HEADER_BYTES
        + key.size()
        + content.envelopeBytes().size()
        + content.mergedWrites().size();
  }

  /** Returns the bytes that the entry occupies, which a smaller envelope does not reduce. */
  int getCapacity() {
    return buffer.getInt(offset + CAPACITY_OFFSET);
  }

  /** Makes this a live entry whose other fields are zero. */
  void initializeHeader(int capacity) {
    buffer.put(offset, EMPTY_HEADER).putInt(offset + CAPACITY_OFFSET, capacity);
    setFlag(Flag.LIVE, true);
  }

  int getSize() {
    return getMergedWritesOffset() - offset + buffer.getInt(offset + MERGED_WRITES_LENGTH_OFFSET);
  }

  long getField(Field field) {
    return buffer.getLong(offset + field.ordinal() * Long.BYTES);
  }

  void setField(Field field, long value) {
    buffer.putLong(offset + field.ordinal() * Long.BYTES, value);
  }

  void raiseField(Field field, long value) {
    setField(field, Math.max(value, getField(field)));
  }

  void setExpiry(long expiryNanos) {
    setField(Field.EXPIRY_NANOS, expiryNanos);
    chunk.expiryCheckNanos = Math.min(chunk.expiryCheckNanos, expiryNanos);
  }

  /** Returns the remaining time of an unexpired entry, or 0 for no expiry. */
  long getTtlMillis(long nowNanos) {
    long expiryNanos = getField(Field.EXPIRY_NANOS);
    return expiryNanos == Long.MAX_VALUE
        ? 0
        : Math.max(1, TimeUnit.NANOSECONDS.toMillis(expiryNanos - nowNanos));
  }

  WriteOrder getOrder() {
    return WriteOrders.createOrder(
        getField(Field.ORDER_GENERATION),
        getField(Field.ORDER_START_NUMBER),
        getField(Field.ORDER_SEQUENCE));
  }

  void setOrder(WriteOrder order) {
    setField(Field.ORDER_GENERATION, order.getGeneration());
    setField(Field.ORDER_START_NUMBER, order.getStartNumber());
    setField(Field.ORDER_SEQUENCE, order.getSequence());
  }

  boolean hasFlag(Flag flag) {
    return buffer.get(offset + FLAGS_OFFSET + flag.ordinal()) != 0;
  }

  void setFlag(Flag flag, boolean value) {
    buffer.put(offset + FLAGS_OFFSET + flag.ordinal(), (byte) (value ? 1 : 0));
  }

  int getVersion() {
    return buffer.getInt(offset + VERSION_OFFSET);
  }

  boolean hasRevisionAndVersion(long revision, int version) {
    return getField(Field.REVISION) == revision && getVersion() == version;
  }

  boolean isTombstone() {
    return getVersion() == EntryBatches.TOMBSTONE_VERSION;
  }

  int getFormatId() {
    return buffer.getInt(offset + FORMAT_ID_OFFSET);
  }

  ByteString copyKey() {
    return copyBytes(offset + HEADER_BYTES, buffer.getShort(offset + KEY_LENGTH_OFFSET));
  }

  boolean hasKey(ByteString key) {
    if (buffer.getShort(offset + KEY_LENGTH_OFFSET) != key.size()) {
      return false;
    }
    for (int index = 0; index < key.size(); index++) {
      if (buffer.get(offset + HEADER_BYTES + index) != key.byteAt(index)) {
        return false;
      }
    }
    return true;
  }

  void writeOrder(ResponseWriter reply) {
    reply.writeOrder(
        EntryReply.ORDER_FIELD_NUMBER,
        getField(Field.ORDER_GENERATION),
        getField(Field.ORDER_START_NUMBER),
        getField(Field.ORDER_SEQUENCE));
  }

  void writeEnvelope(ResponseWriter reply) {
    reply.writeBytes(
        EntryReply.ENVELOPE_FIELD_NUMBER,
        buffer,
        getEnvelopeOffset(),
        buffer.getInt(offset + ENVELOPE_LENGTH_OFFSET));
  }

  void writeMergedWrites(ResponseWriter reply) {
    reply.writeBytes(
        EntryReply.MERGED_WRITES_FIELD_NUMBER,
        buffer,
        getMergedWritesOffset(),
        buffer.getInt(offset + MERGED_WRITES_LENGTH_OFFSET));
  }

  void setKey(int formatId, EntryKey key) {
    setField(Field.KEY_HASH, key.hash());
    buffer
        .putInt(offset + FORMAT_ID_OFFSET, formatId)
        .putShort(offset + KEY_LENGTH_OFFSET, (short) key.key().size());
    buffer.put(offset + HEADER_BYTES, key.key().toByteArray());
  }

  ByteString copyEnvelopeBytes() {
    return copyBytes(getEnvelopeOffset(), buffer.getInt(offset + ENVELOPE_LENGTH_OFFSET));
  }

  ByteString copyMergedWrites() {
    int length = buffer.getInt(offset + MERGED_WRITES_LENGTH_OFFSET);
    return length == 0 ? ByteString.EMPTY : copyBytes(getMergedWritesOffset(), length);
  }

  /** Returns the range of sequences to which the entry's write belongs, if any. */
  @Nullable SequenceRange findRange() {
    // Only an exclusive write has a range, so other entries are not parsed.
    if (hasFlag(Flag.TABLE_BACKED) || getField(Field.WRITER_VERSION) >= 0) {
      return null;
    }
    SequenceRange range =
        Messages.parseMessage(MergedWrites.parser(), copyMergedWrites()).getRange();
    return range.getFirstSequence() == 0 ? null : range;
  }

  Envelope getEnvelope() {
    return Messages.parseMessage(Envelope.parser(), copyEnvelopeBytes());
  }

  void setContent(EntryContent content) {
    Envelope envelope = content.envelope();
    ByteBuffer bytes = content.envelopeBytes().asReadOnlyByteBuffer();
    chunk.versionBits |= EntryLog.getVersionBit(getFormatId(), envelope.getVersion());
    setField(Field.REVISION, content.revision());
    setFlag(Flag.TABLE_BACKED, content.tableBacked());
    setFlag(Flag.HAS_RESIDUALS, envelope.getResidualsCount() > 0);
    buffer
        .putInt(offset + VERSION_OFFSET, envelope.getVersion())
        .putInt(offset + ENVELOPE_LENGTH_OFFSET, bytes.remaining())
        .put(getEnvelopeOffset(), bytes, bytes.position(), bytes.remaining())
        .putInt(offset + MERGED_WRITES_LENGTH_OFFSET, content.mergedWrites().size())
        .put(getMergedWritesOffset(), content.mergedWrites().toByteArray());
  }

  /** Returns whether storing {@code content} would leave the counts by version unchanged. */
  boolean isCountedLike(EntryContent content) {
    return getVersion() == content.envelope().getVersion()
        && hasFlag(Flag.TABLE_BACKED) == content.tableBacked()
        && !hasFlag(Flag.HAS_RESIDUALS)
        && content.envelope().getResidualsCount() == 0;
  }

  List<Residual> getResiduals() {
    return hasFlag(Flag.HAS_RESIDUALS) ? getEnvelope().getResidualsList() : List.of();
  }

  ScannedRecord toScannedRecord() {
    return ScannedRecord.newBuilder()
        .setLocator(copyKey())
        .setRevision(getField(Field.REVISION))
        .setEnvelope(getEnvelope())
        .build();
  }

  /** Like {@link #toScannedRecord}, for an entry of a chunk's copy. Returns the record's size. */
  @SuppressWarnings("ByteBufferBackingArray") // A copy wraps a whole array.
  int writeScannedRecord(OverlayWriter output) {
    return output.writeRecord(
        UnsafeByteOperations.unsafeWrap(
            buffer.array(), offset + HEADER_BYTES, buffer.getShort(offset + KEY_LENGTH_OFFSET)),
        getField(Field.REVISION),
        UnsafeByteOperations.unsafeWrap(
            buffer.array(), getEnvelopeOffset(), buffer.getInt(offset + ENVELOPE_LENGTH_OFFSET)));
  }

  /** Copies everything but the capacity to {@code target}. */
  void copyTo(StoredEntry target) {
    target.chunk.versionBits |= EntryLog.getVersionBit(getFormatId(), getVersion());
    int capacity = target.getCapacity();
    target
        .buffer
        .put(target.offset, buffer, offset, getSize())
        .putInt(target.offset + CAPACITY_OFFSET, capacity);
    target.setExpiry(getField(Field.EXPIRY_NANOS));
  }

  private ByteString copyBytes(int start, int length) {
    byte[] bytes = new byte[length];
    buffer.get(start, bytes);
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private int getEnvelopeOffset() {
    return offset + HEADER_BYTES + buffer.getShort(offset + KEY_LENGTH_OFFSET);
  }

  private int getMergedWritesOffset() {
    return getEnvelopeOffset() + buffer.getInt(offset + ENVELOPE_LENGTH_OFFSET);
  }
}
