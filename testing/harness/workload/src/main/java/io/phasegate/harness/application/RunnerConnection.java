package io.phasegate.harness.application;

import io.phasegate.harness.spec.ProcessProtocol;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The process's side of the {@link ProcessProtocol}. */
final class RunnerConnection {
  private final BufferedReader input =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));

  void reportReady() {
    System.out.println(ProcessProtocol.READY);
    System.out.flush();
  }

  /** Waits for the line {@code expected}. Returns false if the input ends instead. */
  boolean awaitCommand(String expected) {
    try {
      String line = input.readLine();
      if (line != null && !line.equals(expected)) {
        throw new IllegalArgumentException("command=" + line + " is not valid for this task");
      }
      return line != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends a task that reads no commands if its runner exits. */
  void haltWhenInputEnds() {
    Thread watcher =
        new Thread(
            () -> {
              awaitCommand("");
              throw new IllegalStateException("standard input ended before the task was complete");
            },
            "input-watcher");
    watcher.setDaemon(true);
    watcher.start();
  }
}
