package io.phasegate.harness.checker;

import static io.phasegate.harness.history.Operation.TABLE_DELETE;
import static io.phasegate.harness.history.Operation.TABLE_READ;
import static io.phasegate.harness.history.Operation.TABLE_WRITE;
import static io.phasegate.harness.history.WriteIds.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the register check with a search over all orders, on random histories. */
class LinearizabilityTest {
  private static final int HISTORY_COUNT = 20_000;

  @Test
  void agreesWithExhaustiveSearch(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    int linearizableCount = 0;
    try (RecordedProcess process = new RecordedProcess(directory, "process")) {
      for (int index = 0; index < HISTORY_COUNT; index++) {
        List<HistoryEntry> history = createHistory(process, random);
        boolean expected = isLinearizable(history, ABSENT);
        assertThat(isAccepted(history)).as("%s", history).isEqualTo(expected);
        linearizableCount += expected ? 1 : 0;

        // With deletes the check is lenient, but it must still accept every legal history.
        history.add(recordRandomInterval(process, random, TABLE_DELETE, ABSENT));
        history.add(recordRandomInterval(process, random, TABLE_DELETE, ABSENT));
        if (isLinearizable(history, ABSENT)) {
          assertThat(isAccepted(history)).as("%s", history).isTrue();
        }
      }
    }
    assertThat(linearizableCount).isBetween(HISTORY_COUNT / 20, HISTORY_COUNT / 2);
  }

  private static List<HistoryEntry> createHistory(RecordedProcess process, Random random) {
    List<HistoryEntry> history = new ArrayList<>();
    history.add(process.recordPending(TABLE_WRITE, 100, 1 + random.nextInt(20)));
    history.add(recordRandomInterval(process, random, TABLE_WRITE, 200));
    history.add(recordRandomInterval(process, random, TABLE_WRITE, 300));
    for (int index = 0; index < 3; index++) {
      history.add(recordRandomInterval(process, random, TABLE_READ, 100L * random.nextInt(4)));
    }
    return history;
  }

  private static HistoryEntry recordRandomInterval(
      RecordedProcess process, Random random, Operation operation, long writeId) {
    long startMillis = 1L + random.nextInt(20);
    return process.recordSuccess(operation, writeId, startMillis, startMillis + random.nextInt(10));
  }

  private static boolean isAccepted(List<HistoryEntry> history) {
    Findings findings = new Findings();
    DatasetModel model =
        new DatasetModel(KeySlice.ALL, new FaultLog(new Timeline(List.of())), findings);
    ProcessHistory process =
        new ProcessHistory(RecordedRun.describeProcess("process", 1), List.of());
    List<HistoryEntry> reads =
        history.stream().filter(entry -> entry.getOperation() == TABLE_READ).toList();
    history.stream()
        .filter(entry -> !reads.contains(entry))
        .forEach(write -> model.addWrite(write, Long.MAX_VALUE));
    reads.forEach(model::addObservation);
    reads.forEach(read -> model.checkRead(process, read));
    return findings.examples().isEmpty();
  }

  private static boolean isLinearizable(List<HistoryEntry> remaining, long currentWriteId) {
    for (HistoryEntry next : remaining) {
      boolean canBeFirst =
          remaining.stream()
              .noneMatch(other -> other.getCompletedMicros() < next.getInvokedMicros());
      if (canBeFirst
          && (next.getOperation() != TABLE_READ || next.getWriteId(0) == currentWriteId)
          && isLinearizable(
              remaining.stream().filter(other -> other != next).toList(), next.getWriteId(0))) {
        return true;
      }
    }
    return remaining.isEmpty();
  }
}
