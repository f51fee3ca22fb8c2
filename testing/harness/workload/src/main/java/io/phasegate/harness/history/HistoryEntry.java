package io.phasegate.harness.history;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.StringJoiner;

/**
 * A view of one operation in a memory-mapped history: a header, then one write ID per field group.
 *
 * <p>The operation byte is stored last when the operation begins, and the outcome byte last when it
 * ends. So SIGKILL at any instruction leaves no entry, a pending entry or a complete one.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are part of the versioned file format.
public final class HistoryEntry {
  public static final int MAX_FIELD_GROUPS = 4;
  public static final int ALL_FIELD_GROUPS = (1 << MAX_FIELD_GROUPS) - 1;

  private static final int OPERATION_OFFSET = 0;
  private static final int OUTCOME_OFFSET = 1;
  private static final int DATASET_OFFSET = 2;
  private static final int GROUP_MASK_OFFSET = 3;
  private static final int EPOCH_OFFSET = 4;
  private static final int KEY_OFFSET = 8;
  private static final int INVOKED_OFFSET = 16;
  private static final int DURATION_OFFSET = 24;
  private static final int SEND_DELAY_OFFSET = 28;
  private static final int VERSION_OFFSET = 32;
  private static final int ERROR_CODE_OFFSET = 34;
  private static final int FLAGS_OFFSET = 35;
  private static final int HEADER_BYTES = 36;

  private static final int MEASURED_FLAG = 1;
  private static final int CACHE_HIT_FLAG = 2;
  private static final Operation[] OPERATIONS = Operation.values();
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final ByteBuffer buffer;
  private final int offset;

  HistoryEntry(ByteBuffer buffer, int offset) {
    this.buffer = buffer;
    this.offset = offset;
  }

  static int computeSize(int groupMask) {
    return HEADER_BYTES + Long.BYTES * Integer.bitCount(groupMask);
  }

  void begin(Operation operation, int dataset, long key, int groupMask, long writeId, long micros) {
    buffer.put(offset + DATASET_OFFSET, (byte) dataset);
    buffer.put(offset + GROUP_MASK_OFFSET, (byte) groupMask);
    buffer.putLong(offset + KEY_OFFSET, key);
    buffer.putLong(offset + INVOKED_OFFSET, micros);
    for (int position = HEADER_BYTES; position < computeSize(groupMask); position += Long.BYTES) {
      buffer.putLong(offset + position, writeId);
    }
    VarHandle.releaseFence();
    buffer.put(offset + OPERATION_OFFSET, (byte) (operation.ordinal() + 1));
  }

  boolean isPresent() {
    return buffer.get(offset + OPERATION_OFFSET) != 0;
  }

  /** Includes the operation in the latency figures, which count from {@code scheduledMicros}. */
  public void setScheduledMicros(long scheduledMicros) {
    buffer.putInt(offset + SEND_DELAY_OFFSET, saturateMicros(getInvokedMicros() - scheduledMicros));
    setFlag(MEASURED_FLAG);
  }

  public void setEpoch(long epoch) {
    buffer.putInt(offset + EPOCH_OFFSET, Math.toIntExact(epoch));
  }

  public void setVersion(int version) {
    buffer.putChar(offset + VERSION_OFFSET, (char) version);
  }

  public void setWriteId(int group, long writeId) {
    buffer.putLong(getWriteIdPosition(group), writeId);
  }

  public void markCacheHit() {
    setFlag(CACHE_HIT_FLAG);
  }

  /** Ends the operation. Call the setters before this method. */
  public void complete(Outcome outcome, long micros) {
    buffer.putInt(offset + DURATION_OFFSET, saturateMicros(micros - getInvokedMicros()));
    VarHandle.releaseFence();
    buffer.put(offset + OUTCOME_OFFSET, (byte) outcome.ordinal());
  }

  /** Ends the operation as refused or unknown. */
  public void completeExceptionally(PhasegateException error, long micros) {
    buffer.put(offset + ERROR_CODE_OFFSET, (byte) error.getCode().getNumber());
    complete(error.isOutcomeUnknown() ? Outcome.UNKNOWN : Outcome.REFUSED, micros);
  }

  public Operation getOperation() {
    return OPERATIONS[buffer.get(offset + OPERATION_OFFSET) - 1];
  }

  public Outcome getOutcome() {
    return OUTCOMES[buffer.get(offset + OUTCOME_OFFSET)];
  }

  public boolean isFailed() {
    return getOutcome() == Outcome.REFUSED || getOutcome() == Outcome.UNKNOWN;
  }

  /** Returns the code of an operation that {@linkplain #isFailed() failed}. */
  public ErrorCode getErrorCode() {
    return Objects.requireNonNull(ErrorCode.forNumber(buffer.get(offset + ERROR_CODE_OFFSET)));
  }

  /** Returns an index into the datasets of the process's {@link Event.ProcessStarted}. */
  public int getDataset() {
    return buffer.get(offset + DATASET_OFFSET);
  }

  public long getKey() {
    return buffer.getLong(offset + KEY_OFFSET);
  }

  public int getGroupMask() {
    return buffer.get(offset + GROUP_MASK_OFFSET);
  }

  public boolean hasGroup(int group) {
    return (getGroupMask() & (1 << group)) != 0;
  }

  /** Returns the write ID that was sent or received for a group that the entry has. */
  public long getWriteId(int group) {
    return buffer.getLong(getWriteIdPosition(group));
  }

  public long getEpoch() {
    return buffer.getInt(offset + EPOCH_OFFSET);
  }

  /** Returns the version of the stored record, or 0 if the operation involved none. */
  public int getVersion() {
    return buffer.getChar(offset + VERSION_OFFSET);
  }

  public long getInvokedMicros() {
    return buffer.getLong(offset + INVOKED_OFFSET);
  }

  /** Returns {@link Long#MAX_VALUE} if the operation is pending or took over 35 minutes. */
  public long getCompletedMicros() {
    int duration = buffer.getInt(offset + DURATION_OFFSET);
    return getOutcome() == Outcome.PENDING || duration == Integer.MAX_VALUE
        ? Long.MAX_VALUE
        : getInvokedMicros() + duration;
  }

  public boolean isMeasured() {
    return hasFlag(MEASURED_FLAG) && getOutcome() != Outcome.PENDING;
  }

  /** Returns the time from the scheduled send until the response. */
  public long getLatencyMicros() {
    return (long) buffer.getInt(offset + SEND_DELAY_OFFSET)
        + buffer.getInt(offset + DURATION_OFFSET);
  }

  public boolean isCacheHit() {
    return hasFlag(CACHE_HIT_FLAG);
  }

  @Override
  public String toString() {
    StringJoiner writeIds = new StringJoiner(", ", "{", "}");
    for (int group = 0; group < MAX_FIELD_GROUPS; group++) {
      if (hasGroup(group)) {
        writeIds.add(group + "=" + getWriteId(group));
      }
    }
    return "%s key=%d writeIds=%s version=%d epoch=%d invokedMicros=%d completedMicros=%d outcome=%s%s"
        .formatted(
            getOperation(),
            getKey(),
            writeIds,
            getVersion(),
            getEpoch(),
            getInvokedMicros(),
            getCompletedMicros(),
            getOutcome(),
            isFailed() ? " errorCode=" + getErrorCode() : "");
  }

  private int getWriteIdPosition(int group) {
    return offset + computeSize(getGroupMask() & ((1 << group) - 1));
  }

  private boolean hasFlag(int flag) {
    return (buffer.get(offset + FLAGS_OFFSET) & flag) != 0;
  }

  private void setFlag(int flag) {
    buffer.put(offset + FLAGS_OFFSET, (byte) (buffer.get(offset + FLAGS_OFFSET) | flag));
  }

  private static int saturateMicros(long micros) {
    return (int) Math.max(0, Math.min(micros, Integer.MAX_VALUE));
  }
}
