package io.phasegate.store.cache;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.store.WriteOrders;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.WriteOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A view of one entry in a chunk: a header, the key and the serialized envelope. It is valid under
 * the segment's lock until the segment next stores an entry.
 */
// The layout never leaves the process, and every chunk comes from ByteBuffer.allocate.
@SuppressWarnings({"EnumOrdinal", "ByteBufferBackingArray"})
final class StoredEntry {
  /** The 64-bit fields of the header. */
  enum Field {
    KEY_HASH,
    REVISION,
    ORDER_GENERATION,
    ORDER_START_NUMBER,
    ORDER_TIMESTAMP_MICROS,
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
  private static final int KEY_LENGTH_OFFSET = ENVELOPE_LENGTH_OFFSET + Integer.BYTES;
  private static final int FLAGS_OFFSET = KEY_LENGTH_OFFSET + Short.BYTES;
  private static final int HEADER_BYTES = FLAGS_OFFSET + Flag.values().length;

  private final ByteBuffer chunk;
  private final int offset;

  StoredEntry(ByteBuffer chunk, int offset) {
    this.chunk = chunk;
    this.offset = offset;
  }

  static int computeSize(ByteString key, Envelope envelope) {
    return HEADER_BYTES + key.size() + envelope.getSerializedSize();
  }

  /** Returns the bytes that the entry occupies, which a smaller envelope does not reduce. */
  int getCapacity() {
    return chunk.getInt(offset + CAPACITY_OFFSET);
  }

  void setCapacity(int capacity) {
    chunk.putInt(offset + CAPACITY_OFFSET, capacity);
  }

  int getSize() {
    return getEnvelopeOffset() - offset + chunk.getInt(offset + ENVELOPE_LENGTH_OFFSET);
  }

  long getField(Field field) {
    return chunk.getLong(offset + field.ordinal() * Long.BYTES);
  }

  void setField(Field field, long value) {
    chunk.putLong(offset + field.ordinal() * Long.BYTES, value);
  }

  void raiseField(Field field, long value) {
    setField(field, Math.max(value, getField(field)));
  }

  WriteOrder getOrder() {
    return WriteOrders.createOrder(
        getField(Field.ORDER_GENERATION),
        getField(Field.ORDER_START_NUMBER),
        getField(Field.ORDER_TIMESTAMP_MICROS));
  }

  void setOrder(WriteOrder order) {
    setField(Field.ORDER_GENERATION, order.getGeneration());
    setField(Field.ORDER_START_NUMBER, order.getStartNumber());
    setField(Field.ORDER_TIMESTAMP_MICROS, order.getTimestampMicros());
  }

  boolean hasFlag(Flag flag) {
    return chunk.get(offset + FLAGS_OFFSET + flag.ordinal()) != 0;
  }

  void setFlag(Flag flag, boolean value) {
    chunk.put(offset + FLAGS_OFFSET + flag.ordinal(), (byte) (value ? 1 : 0));
  }

  int getVersion() {
    return chunk.getInt(offset + VERSION_OFFSET);
  }

  int getFormatId() {
    return chunk.getInt(offset + FORMAT_ID_OFFSET);
  }

  /** Returns the key without copying it. Its bytes never change, because no chunk is reused. */
  ByteString getKey() {
    return UnsafeByteOperations.unsafeWrap(
        chunk.array(), offset + HEADER_BYTES, chunk.getShort(offset + KEY_LENGTH_OFFSET));
  }

  void setKey(int formatId, EntryKey key) {
    setField(Field.KEY_HASH, key.hash());
    chunk
        .putInt(offset + FORMAT_ID_OFFSET, formatId)
        .putShort(offset + KEY_LENGTH_OFFSET, (short) key.key().size());
    key.key().copyTo(chunk.array(), offset + HEADER_BYTES);
  }

  Envelope getEnvelope() {
    try {
      return Envelope.parser()
          .parseFrom(
              chunk.array(), getEnvelopeOffset(), chunk.getInt(offset + ENVELOPE_LENGTH_OFFSET));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void setContent(CacheEntry content) {
    Envelope envelope = content.getEnvelope();
    setField(Field.REVISION, content.getRevision());
    setFlag(Flag.TABLE_BACKED, content.getTableBacked());
    setFlag(Flag.HAS_RESIDUALS, envelope.getResidualsCount() > 0);
    chunk
        .putInt(offset + VERSION_OFFSET, envelope.getVersion())
        .putInt(offset + ENVELOPE_LENGTH_OFFSET, envelope.getSerializedSize())
        .put(getEnvelopeOffset(), envelope.toByteArray());
  }

  List<Residual> getResiduals() {
    return hasFlag(Flag.HAS_RESIDUALS) ? getEnvelope().getResidualsList() : List.of();
  }

  ScannedRecord toScannedRecord() {
    return ScannedRecord.newBuilder()
        .setLocator(getKey())
        .setRevision(getField(Field.REVISION))
        .setEnvelope(getEnvelope())
        .build();
  }

  /** Copies everything but the capacity to {@code target}. */
  void copyTo(StoredEntry target) {
    int capacity = target.getCapacity();
    target.chunk.put(target.offset, chunk.array(), offset, getSize());
    target.setCapacity(capacity);
  }

  private int getEnvelopeOffset() {
    return offset + HEADER_BYTES + chunk.getShort(offset + KEY_LENGTH_OFFSET);
  }
}
