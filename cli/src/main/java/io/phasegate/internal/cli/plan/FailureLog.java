package io.phasegate.internal.cli.plan;

import io.phasegate.protocol.ScannedRecord;
import java.util.ArrayList;
import java.util.List;

/** Counts the records that fail to convert, and describes the first few. Thread-safe. */
final class FailureLog {
  private static final int MAX_EXAMPLE_COUNT = 20;

  private final List<PlanReport.FailedRecord> examples = new ArrayList<>();
  private long failureCount;

  synchronized void addFailure(ShardReader reader, ScannedRecord record, String reason) {
    failureCount++;
    if (examples.size() < MAX_EXAMPLE_COUNT) {
      examples.add(
          new PlanReport.FailedRecord(
              reader.kind(), reader.shard(), reader.readKey(record), reason));
    }
  }

  synchronized long getFailureCount() {
    return failureCount;
  }

  synchronized List<PlanReport.FailedRecord> listExamples() {
    return List.copyOf(examples);
  }
}
