package io.phasegate.harness.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Violation.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the timeline, checks its history, and exits with a code of docs/testing/audit.md. */
@Command(
    name = "testing/harness/audit/run",
    exitCodeOnExecutionException = AuditMain.INCOMPLETE_RUN)
final class AuditMain implements Callable<Integer> {
  private static final int SAFETY_VIOLATION = 1;
  static final int INCOMPLETE_RUN = 2;
  private static final int AVAILABILITY_VIOLATION = 3;
  private static final int MAX_PRINTED_VIOLATIONS = 10;

  @Option(names = "--checkout", required = true, hidden = true)
  private Path checkoutDirectory;

  @Option(
      names = "--upgrade-from",
      paramLabel = "CHECKOUT",
      description =
          "Starts on this built checkout of an earlier release, and leaves it during the backfill.")
  private @Nullable Path previousDirectory;

  @Option(names = "--relays", description = "Sends the applications' traffic through relays.")
  private boolean usesRelays;

  private AuditMain() {}

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AuditMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Runtime.getRuntime().addShutdownHook(new Thread(AuditMain::killChildren));
    Path directory = Files.createTempDirectory("phasegate-audit");
    System.out.println("Histories and logs, which are kept only after a failure: " + directory);
    boolean completed = false;
    try {
      Checkout initialCheckout =
          new Checkout(Objects.requireNonNullElse(previousDirectory, checkoutDirectory));
      new Timeline(new Cluster(initialCheckout, directory, usesRelays), directory)
          .runStages(new Checkout(checkoutDirectory));
      completed = true;
    } catch (IOException | RuntimeException e) {
      System.out.println("The timeline stopped: " + e);
    } finally {
      killChildren();
    }
    int exitCode = checkHistory(Recorder.readHistory(directory), completed);
    if (exitCode == 0) {
      new ProcessBuilder("rm", "-r", directory.toString()).inheritIO().start().waitFor();
    }
    System.out.println(exitCode == 0 ? "PASSED" : "FAILED with exitCode=" + exitCode);
    return exitCode;
  }

  private static void killChildren() {
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
  }

  private static int checkHistory(History history, boolean completed) {
    for (Kind kind : Kind.values()) {
      System.out.printf(
          "%-20s %s%n",
          kind,
          history.selectEvents(kind).stream()
              .collect(groupingBy(event -> event.outcome().status(), TreeMap::new, counting())));
    }
    List<Violation> violations = HistoryChecker.findViolations(history);
    for (Promise promise : Promise.values()) {
      List<Violation> matches =
          violations.stream().filter(violation -> violation.promise() == promise).toList();
      System.out.println(promise + ": " + matches.size() + " violations");
      matches.stream()
          .limit(MAX_PRINTED_VIOLATIONS)
          .forEach(violation -> System.out.println("  " + violation));
    }
    List<String> coverageGaps = HistoryChecker.findCoverageGaps(history);
    coverageGaps.forEach(gap -> System.out.println("Not exercised: " + gap));
    if (violations.stream().anyMatch(violation -> violation.promise() != Promise.P8)) {
      return SAFETY_VIOLATION;
    }
    if (!completed || !coverageGaps.isEmpty()) {
      return INCOMPLETE_RUN;
    }
    return violations.isEmpty() ? 0 : AVAILABILITY_VIOLATION;
  }
}
