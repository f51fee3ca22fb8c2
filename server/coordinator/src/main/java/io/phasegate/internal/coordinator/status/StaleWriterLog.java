package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.protocol.StaleWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The number of refused writes of the most recently refused sessions. */
public final class StaleWriterLog {
  private static final int CAPACITY = 256;

  private final Map<Long, StaleWriter> writers = new LinkedHashMap<>();

  public void recordRefusals(StaleWriter report) {
    if (report.getSessionId() == 0) {
      // The store maintenance and the commands have no session, and learn each epoch by a refusal.
      return;
    }
    StaleWriter previous = writers.remove(report.getSessionId());
    long previousCount = previous == null ? 0 : previous.getRefusedCount();
    writers.put(
        report.getSessionId(),
        report.toBuilder().setRefusedCount(previousCount + report.getRefusedCount()).build());
    if (writers.size() > CAPACITY) {
      writers.remove(writers.keySet().iterator().next());
    }
  }

  public List<StaleWriter> listWriters() {
    return List.copyOf(writers.values());
  }
}
