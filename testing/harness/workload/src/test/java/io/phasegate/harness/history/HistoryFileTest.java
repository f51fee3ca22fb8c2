package io.phasegate.harness.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path directory;

  /** Records entries without end, and prints the key of some once they have begun. */
  static final class EndlessWriter {
    public static void main(String[] arguments) throws IOException {
      HistoryWriter writer = new HistoryWriter(Path.of(arguments[0]), "writer", 0);
      for (long key = 0; !System.out.checkError(); key++) {
        HistoryEntry entry = writer.beginEntry(Operation.TABLE_WRITE, 0, key, 0b101, key + 1, 10);
        if (key >= 50_000) {
          System.out.println(key);
        }
        entry.complete(Outcome.OK, 20);
      }
    }
  }

  @Test
  void keepsEveryInvocationOfKilledProcess() throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process process =
        new ProcessBuilder(
                java,
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                EndlessWriter.class.getName(),
                directory.toString())
            .start();
    long invokedKey;
    try {
      invokedKey = Long.parseLong(process.inputReader(StandardCharsets.UTF_8).readLine());
    } finally {
      process.destroyForcibly().waitFor();
    }

    List<HistoryEntry> entries = readEntries();
    assertThat(entries).hasSizeGreaterThan((int) invokedKey);
    for (int index = 0; index < entries.size(); index++) {
      assertThat(entries.get(index).getWriteId(2)).isEqualTo(index + 1L);
    }
    assertThat(entries.subList(0, entries.size() - 1))
        .allMatch(entry -> entry.getCompletedMicros() == 20);
  }

  @Test
  void readsBackEveryField() throws IOException {
    try (HistoryWriter writer = new HistoryWriter(directory, "web-1", 0)) {
      HistoryEntry entry = writer.beginEntry(Operation.CACHED_READ, 3, 7, 0b1001, 5, 1_000);
      entry.setScheduledMicros(900);
      entry.setWriteId(3, 6);
      entry.setEpoch(8);
      entry.setVersion(2);
      entry.completeExceptionally(
          PhasegateException.createUnknownOutcome(ErrorCode.TIMEOUT, "timeout"), 1_500);
    }
    HistoryEntry entry = readEntries().get(0);
    assertThat(entry)
        .hasToString(
            "CACHED_READ key=7 writeIds={0=5, 3=6} version=2 epoch=8 invokedMicros=1000"
                + " completedMicros=1500 outcome=UNKNOWN errorCode=TIMEOUT");
    assertThat(entry.getDataset()).isEqualTo(3);
    assertThat(entry.getLatencyMicros()).isEqualTo(600);
  }

  @Test
  void refusesUnknownFormatVersion() throws IOException {
    byte[] segment = new byte[HistoryFile.SEGMENT_BYTES];
    segment[0] = 9;
    Files.write(directory.resolve(HistoryFile.getFileName("web-1", 0)), segment);
    assertThatThrownBy(this::readEntries).hasMessageContaining("formatVersion=9");
  }

  @Test
  void ignoresIncompleteLastEvent() throws IOException {
    try (EventLog log = new EventLog(directory, "runner")) {
      log.appendEvent(new Event.FaultEnded(5, 1));
    }
    Files.writeString(directory.resolve("killed.events.jsonl"), "{\"type\":\"Sta");
    assertThat(EventLog.readEvents(directory)).containsExactly(new Event.FaultEnded(5, 1));
  }

  private List<HistoryEntry> readEntries() throws IOException {
    List<HistoryEntry> entries = new ArrayList<>();
    HistoryFile.openFiles(directory).forEach(file -> file.forEachEntry(entries::add));
    return entries;
  }
}
