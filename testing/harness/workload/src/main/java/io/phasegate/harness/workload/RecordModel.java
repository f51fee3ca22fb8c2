package io.phasegate.harness.workload;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.spec.Ranges;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Generates the values of one record type, so that every field of a read can be verified.
 *
 * <p>The fields form up to four groups. Group 0 has the fields that every version represents; each
 * other group has fields that only some versions have, and has the same number in all of them. A
 * group's content is a function of the key and a write ID, and one of its fields holds that ID. A
 * reader extracts the IDs, generates the value again and compares the two with {@code equals}.
 */
public final class RecordModel<T> {
  private final Function<RecordSeed, T> generator;
  private final Map<Integer, ToLongFunction<T>> writeIdReaders;
  private final int groupMask;

  private RecordModel(
      Function<RecordSeed, T> generator, Map<Integer, ToLongFunction<T>> writeIdReaders) {
    this.generator = generator;
    this.writeIdReaders = Map.copyOf(writeIdReaders);
    groupMask = writeIdReaders.keySet().stream().mapToInt(group -> 1 << group).sum();
  }

  /**
   * Creates a model with group 0 only.
   *
   * @param generator deterministic. It must not call a converter, because it is the reference that
   *     converted records are compared with.
   */
  public static <T> RecordModel<T> of(
      Function<RecordSeed, T> generator, ToLongFunction<T> writeIdReader) {
    return new RecordModel<>(generator, Map.of(0, writeIdReader));
  }

  /**
   * Returns this model with another group. For write ID 0 the generator must produce the defaults
   * that a converter gives these fields.
   */
  public RecordModel<T> withFieldGroup(int group, ToLongFunction<T> writeIdReader) {
    Ranges.checkRange("group", group, 1, HistoryEntry.MAX_FIELD_GROUPS - 1);
    Map<Integer, ToLongFunction<T>> readers = new HashMap<>(writeIdReaders);
    readers.put(group, writeIdReader);
    return new RecordModel<>(generator, readers);
  }

  /** Returns a mask in which bit g is set if the type has group g. */
  public int getGroupMask() {
    return groupMask;
  }

  public T createValue(RecordSeed seed) {
    return generator.apply(seed);
  }

  /** Returns the write ID of each group of {@code value}, with 0 for a group that T lacks. */
  public long[] getWriteIds(T value) {
    long[] writeIds = new long[HistoryEntry.MAX_FIELD_GROUPS];
    for (int group = 0; group < writeIds.length; group++) {
      if ((groupMask & (1 << group)) != 0) {
        writeIds[group] = Objects.requireNonNull(writeIdReaders.get(group)).applyAsLong(value);
      }
    }
    return writeIds;
  }
}
