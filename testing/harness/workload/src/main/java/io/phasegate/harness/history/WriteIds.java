package io.phasegate.harness.history;

/** Write IDs identify the write that produced a field group's content. */
public final class WriteIds {
  /** A miss, a deleted record, or a field group that no write has set. */
  public static final long ABSENT = 0;

  public static final long BULK_LOAD = 1;

  private static final int SEQUENCE_BITS = 31;

  private WriteIds() {}

  /** Returns an ID that is unique in a run and above {@link Integer#MAX_VALUE}. */
  public static long createWriteId(int processIndex, int sequence) {
    return ((processIndex + 1L) << SEQUENCE_BITS) | sequence;
  }
}
