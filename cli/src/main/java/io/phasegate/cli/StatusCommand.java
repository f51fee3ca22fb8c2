package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.FleetStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Shows each change's phase and progress, and what it is waiting for.",
    footer = {"%nExamples:", "  phasegate status", "  phasegate status cart --watch"})
final class StatusCommand extends OperatorCommand {
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

  @Parameters(
      arity = "0..1",
      paramLabel = "FORMAT",
      description = "Show only the changes of this format.")
  private String format = "";

  @Option(
      names = {"-w", "--watch"},
      description = "Refresh every second, until interrupted or until --timeout.")
  private boolean watch;

  @Override
  Duration getCallTimeout() {
    return watch ? REFRESH_INTERVAL.multipliedBy(3) : super.getCallTimeout();
  }

  @Override
  int runCommand(AdminClient admin) throws IOException, InterruptedException {
    if (watch) {
      return watchStatus(admin);
    }
    FleetStatus status = admin.getStatus(format).join();
    printResult(status, StatusText.formatStatus(status, format));
    return ExitCode.SUCCESS;
  }

  private int watchStatus(AdminClient admin) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration timeout = options.getTimeout(Duration.ofNanos(Long.MAX_VALUE));
    while (true) {
      Optional<FleetStatus> status = pollStatus(admin, format);
      if (status.isPresent()) {
        clearScreen();
        printResult(status.get(), StatusText.formatStatus(status.get(), format));
      }
      if (REFRESH_INTERVAL.plusNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        return status.isPresent() ? ExitCode.SUCCESS : ExitCode.UNAVAILABLE;
      }
      Thread.sleep(REFRESH_INTERVAL.toMillis());
    }
  }
}
