package io.phasegate.harness.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.core.PhasegateException;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Event.Outcome;
import io.phasegate.harness.audit.Event.Status;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Appends one process's events to a file, unbuffered so that they survive SIGKILL. */
final class Recorder {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String SUFFIX = ".jsonl";

  private final AtomicLong nextSequence = new AtomicLong();
  private final String process;
  private final Build build;
  private final OutputStream output;

  Recorder(Path directory, String process, Build build) throws IOException {
    this.process = process;
    this.build = build;
    // Unlike a channel, this stream stays open when a writing thread is interrupted.
    output = new FileOutputStream(directory.resolve(process + SUFFIX).toFile());
  }

  /** Records a call before it is sent. Until it is finished, its outcome is unknown. */
  Event startEvent(Kind kind, String key, String token) {
    Event event =
        new Event(
            process,
            nextSequence.incrementAndGet(),
            build,
            kind,
            key,
            token,
            System.nanoTime(),
            Long.MAX_VALUE,
            Outcome.PENDING);
    writeEvent(event);
    return event;
  }

  void finishEvent(Event event, Outcome outcome) {
    writeEvent(
        new Event(
            process,
            event.sequence(),
            build,
            event.kind(),
            event.key(),
            event.token(),
            event.startNanos(),
            System.nanoTime(),
            outcome));
  }

  /** Records {@code call}. An exception is an unknown outcome. */
  Outcome recordCall(Kind kind, String key, String token, Callable<Outcome> call) {
    Event event = startEvent(kind, key, token);
    Outcome outcome;
    try {
      outcome = call.call();
    } catch (Exception e) {
      outcome = Outcome.fromStatus(Status.UNKNOWN, PhasegateException.from(e).getCode() + " " + e);
    }
    finishEvent(event, outcome);
    return outcome;
  }

  /**
   * Records the failure of a call that the library made, at most {@code maxAge} after its start.
   */
  void recordFailure(Kind kind, PhasegateException failure, Duration maxAge) {
    long endNanos = System.nanoTime();
    writeEvent(
        new Event(
            process,
            nextSequence.incrementAndGet(),
            build,
            kind,
            "",
            "",
            endNanos - maxAge.toNanos(),
            endNanos,
            Outcome.fromStatus(Status.UNKNOWN, failure.getCode() + " " + failure)));
  }

  private synchronized void writeEvent(Event event) {
    try {
      output.write((MAPPER.writeValueAsString(event) + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the events of all processes, without lines that are only partly written. */
  static History readHistory(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX)).toList()) {
        String text = Files.readString(file);
        Map<Long, Event> eventsBySequence = new TreeMap<>();
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
          Event event = MAPPER.readValue(line, Event.class);
          eventsBySequence.put(event.sequence(), event);
        }
        events.addAll(eventsBySequence.values());
      }
    }
    return new History(events);
  }
}
