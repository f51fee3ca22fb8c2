package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The writes and deletes of one key, as their callers saw them. Times are generated IDs. */
final class WriteHistory {
  private final RunContext run;
  private final List<Write> writes = new ArrayList<>();

  /** One operation. Without a result, it may take effect at any later time. */
  final class Write {
    private final @Nullable Map<String, Long> fields;
    private final long startTime = run.generateId();
    private long acknowledgementTime = Long.MAX_VALUE;
    private long endTime = Long.MAX_VALUE;
    private long revision;
    private boolean refused;

    /** Whether later writes replace it, although it was not acknowledged. */
    BooleanSupplier hasEnded = () -> false;

    private Write(@Nullable Payload value) {
      fields = value == null ? null : value.toFields();
    }

    /** {@code ordersByRevision} if the store gives a later write a higher revision. */
    void recordResult(WriteResult result, boolean ordersByRevision) {
      refused = result instanceof WriteResult.Refused;
      if (result instanceof WriteResult.Acknowledged acknowledged) {
        acknowledgementTime = run.generateId();
        revision = ordersByRevision ? acknowledged.revision() : 0;
      }
    }

    private boolean setsField(String field) {
      return fields == null || fields.containsKey(field);
    }

    private boolean setsValue(String field, long value) {
      return !refused && (fields == null ? value == 0 : Objects.equals(fields.get(field), value));
    }

    private boolean precedesWrite(Write other) {
      return Math.min(acknowledgementTime, endTime) < other.startTime
          || (revision != 0 && revision < other.revision);
    }
  }

  WriteHistory(RunContext run) {
    this.run = run;
    // A key starts as if it had been deleted.
    startWrite(null).acknowledgementTime = run.generateId();
  }

  /** Records the start of a write of {@code value}, or of a delete if that is null. */
  Write startWrite(@Nullable Payload value) {
    Write write = new Write(value);
    for (Write earlier : writes) {
      if (earlier.endTime == Long.MAX_VALUE && earlier.hasEnded.getAsBoolean()) {
        earlier.endTime = write.startTime - 1;
      }
    }
    writes.add(write);
    return write;
  }

  /** Checks that each field comes from a write that was not replaced before the read began. */
  void checkRead(Property property, String key, Map<String, Long> fields, long readStartTime) {
    fields.forEach(
        (field, value) ->
            run.checkProperty(
                property,
                writes.stream()
                    .anyMatch(
                        write ->
                            write.setsValue(field, value)
                                && !isReplaced(write, field, readStartTime)),
                () ->
                    "a read of key=%s returned fields=%s, but field=%s is from a write that was replaced, refused or never made"
                        .formatted(key, fields, field)));
  }

  /** Returns whether a write of {@code field} began after {@code time}, and preceded the read. */
  boolean isWrittenAfter(String field, long time, long readStartTime) {
    return writes.stream()
        .anyMatch(
            write ->
                write.startTime > time
                    && write.acknowledgementTime < readStartTime
                    && write.setsField(field));
  }

  private boolean isReplaced(Write write, String field, long time) {
    return writes.stream()
        .anyMatch(
            other ->
                other.acknowledgementTime < time
                    && write.precedesWrite(other)
                    && other.setsField(field));
  }

  /** Returns the fields of a value, or those that stand for a miss. */
  static Map<String, Long> getFields(ReadResult<Payload> result) {
    return result.getOrThrow().map(Payload::toFields).orElse(Map.of("id", 0L));
  }
}
