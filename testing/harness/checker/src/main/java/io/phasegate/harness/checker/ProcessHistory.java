package io.phasegate.harness.checker;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What one application process is capable of, and what it sent and received. */
record ProcessHistory(Event.ProcessStarted description, List<HistoryFile> files) {
  static List<ProcessHistory> openHistories(Path historyDirectory, Timeline timeline)
      throws IOException {
    Map<String, ProcessHistory> processes = new LinkedHashMap<>();
    for (Event.ProcessStarted event : timeline.getEvents(Event.ProcessStarted.class)) {
      processes.put(event.process(), new ProcessHistory(event, new ArrayList<>()));
    }
    for (HistoryFile file : HistoryFile.openFiles(historyDirectory)) {
      ProcessHistory process = processes.get(file.getProcess());
      if (process == null) {
        throw new IOException(
            "historyDirectory="
                + historyDirectory
                + " has a history but no event log of process="
                + file.getProcess());
      }
      process.files.add(file);
    }
    return List.copyOf(processes.values());
  }

  String getName() {
    return description.process();
  }

  Event.DatasetInfo getDataset(HistoryEntry entry) {
    return description.datasets().get(entry.getDataset());
  }

  /** Returns whether the build has a codec for each live version of the formats that it uses. */
  boolean isCapable(Map<String, Event.Versions> state) {
    return description.capabilities().entrySet().stream()
        .allMatch(
            capability -> {
              Event.Versions versions = state.get(capability.getKey());
              return versions == null || capability.getValue().containsAll(versions.liveVersions());
            });
  }

  void forEachEntry(Consumer<HistoryEntry> visitor) {
    files.forEach(file -> file.forEachEntry(visitor));
  }

  String describeEntry(HistoryEntry entry) {
    return "process=%s build=%s dataset=%s %s"
        .formatted(getName(), description.build(), getDataset(entry).name(), entry);
  }
}
