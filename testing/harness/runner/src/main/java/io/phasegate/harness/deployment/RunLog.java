package io.phasegate.harness.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.EventLog;
import io.phasegate.harness.history.HarnessClock;
import io.phasegate.harness.process.RunFailure;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/**
 * The events of a run for the checker, its progress lines for the user, and its end. Thread-safe.
 */
public final class RunLog implements AutoCloseable {
  static final String LOG_DIRECTORY_NAME = "logs";
  static final String RUNNER_NAME = "runner";
  private static final int MAX_PRINTED_NAMES = 8;

  private final HarnessClock clock = HarnessClock.create();
  private final long startMicros = clock.getMicros();
  private final Path historyDirectory;
  private final Path logDirectory;
  private final EventLog events;
  private final PrintWriter output;
  private final PrintWriter progressFile;

  /** Completes when the run ends, with its first failure if it has one. */
  private final CompletableFuture<Optional<String>> end = new CompletableFuture<>();

  public RunLog(Path historyDirectory, PrintWriter output) throws IOException {
    this.historyDirectory = historyDirectory;
    this.logDirectory = Files.createDirectories(historyDirectory.resolve(LOG_DIRECTORY_NAME));
    this.events = new EventLog(historyDirectory, RUNNER_NAME);
    this.output = output;
    // Unlike a channel, a file's stream stays open when a writing thread is interrupted.
    this.progressFile = new PrintWriter(getLogFile(RUNNER_NAME).toFile(), UTF_8);
    progressFile.println("startTime=" + Instant.now());
  }

  HarnessClock getClock() {
    return clock;
  }

  Path getHistoryDirectory() {
    return historyDirectory;
  }

  Path getLogFile(String processName) {
    return logDirectory.resolve(processName + ".log");
  }

  /** Returns the time since the start of the run. */
  public Duration getElapsedTime() {
    return Duration.ofMillis((clock.getMicros() - startMicros) / 1000);
  }

  /** Appends the event that {@code createEvent} makes from the current time in microseconds. */
  public void appendEvent(LongFunction<Event> createEvent) {
    events.appendEvent(createEvent.apply(clock.getMicros()));
  }

  public void printProgress(String message) {
    String line =
        String.format(Locale.ROOT, "%6.1fs  %s%n", getElapsedTime().toMillis() / 1000.0, message);
    output.append(line).flush();
    progressFile.append(line).flush();
  }

  /** Lists {@code names} for a progress line. */
  public static String abbreviateNames(Collection<String> names) {
    return names.stream().limit(MAX_PRINTED_NAMES).toList()
        + (names.size() > MAX_PRINTED_NAMES
            ? " and " + (names.size() - MAX_PRINTED_NAMES) + " more"
            : "");
  }

  /** Ends the run from any thread. */
  void reportFailure(Exception failure) {
    end.complete(
        Optional.of(
            failure instanceof RunFailure
                ? String.valueOf(failure.getMessage())
                : failure.toString()));
  }

  public void reportCompletion() {
    end.complete(Optional.empty());
  }

  /** Waits until the run is complete or has failed, and returns the failure. */
  public Optional<String> waitForEnd(Duration timeout) throws InterruptedException {
    try {
      return end.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return Optional.of("the scenario exceeded timeout=" + timeout.toSeconds() + "s");
    }
  }

  @Override
  public void close() throws IOException {
    progressFile.close();
    events.close();
  }
}
