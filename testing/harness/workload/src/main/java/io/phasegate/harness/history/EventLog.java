package io.phasegate.harness.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A file of JSON lines with one writing process. Thread-safe; an append survives SIGKILL. */
public final class EventLog implements Closeable {
  private static final String SUFFIX = ".events.jsonl";

  private final OutputStream output;

  /** Creates the log of {@code writerName} in {@code historyDirectory}. */
  public EventLog(Path historyDirectory, String writerName) throws IOException {
    Files.createDirectories(historyDirectory);
    // Unlike a channel, a FileOutputStream stays open when a writing thread is interrupted.
    output =
        new FileOutputStream(
            Files.createFile(historyDirectory.resolve(writerName + SUFFIX)).toFile());
  }

  public synchronized void appendEvent(Event event) {
    try {
      output.write((HarnessJson.MAPPER.writeValueAsString(event) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the events of all logs in {@code historyDirectory}, in time order. */
  public static List<Event> readEvents(Path historyDirectory) throws IOException {
    List<Event> events = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(historyDirectory, "*" + SUFFIX)) {
      for (Path file : files) {
        String text = Files.readString(file);
        // A killed writer can leave an incomplete last line.
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
          events.add(HarnessJson.MAPPER.readValue(line, Event.class));
        }
      }
    }
    events.sort(Comparator.comparingLong(Event::timeMicros));
    return events;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
