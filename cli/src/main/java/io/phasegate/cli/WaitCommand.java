package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "wait",
    description = {
      "Waits until a change has reached a phase.",
      "Exits with 3 if the change can no longer reach it, and with 4 after --timeout (default: 1h)."
    },
    footer = {
      "%nExamples:",
      "  phasegate wait cart --until migrated --timeout 2h",
      "  phasegate wait cart --until rolled-back"
    })
final class WaitCommand extends OperatorCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final List<Phase> FORWARD_PHASES =
      List.of(Phase.PENDING, Phase.EXPANDED, Phase.MIGRATING, Phase.MIGRATED, Phase.STABLE);

  @Parameters(paramLabel = "FORMAT", description = "The name of the format.")
  private String format;

  @Option(
      names = "--until",
      paramLabel = "PHASE",
      required = true,
      converter = Arguments.PhaseConverter.class,
      description =
          "expanded, migrating, migrated, stable, or rolled-back, at which old builds are admitted again.")
  private Phase expectedPhase;

  @Option(
      names = "--to",
      paramLabel = "VERSION",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "Selects the change that 'start --to VERSION' began. Default: the latest.")
  private @Nullable Integer targetVersion;

  @Override
  Duration getCallTimeout() {
    return Duration.ofSeconds(3);
  }

  @Override
  int runCommand(AdminClient admin) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration timeout = options.getTimeout(DEFAULT_TIMEOUT);
    Phase reportedPhase = Phase.PHASE_UNSPECIFIED;
    List<Blocker> blockers = List.of();
    do {
      ChangeStatus status = pollStatus(admin, format).map(this::selectChange).orElse(null);
      if (status != null) {
        Change change = status.getChange();
        if (hasReachedPhase(change, expectedPhase)
            && !(expectedPhase == Phase.STABLE && ChangePhases.isDroppingColumns(status))) {
          printResult(status, List.of(ChangePhases.describePhase(status)));
          return ExitCode.SUCCESS;
        }
        if (change.getPhase() != reportedPhase) {
          printProgress(ChangePhases.describePhase(status));
        }
        reportedPhase = change.getPhase();
        blockers = status.getBlockersList();
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    } while (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) < 0);
    StatusText.formatBlockers(blockers).forEach(this::printProgress);
    throw new PhasegateException(
        ErrorCode.TIMEOUT,
        "format=%s did not reach phase=%s within timeoutMillis=%d"
            .formatted(format, expectedPhase, timeout.toMillis()));
  }

  private ChangeStatus selectChange(FleetStatus status) {
    // The oldest change of a rollback ends last.
    return status.getChangesList().stream()
        .filter(
            change ->
                targetVersion == null
                    && expectedPhase == Phase.ROLLED_BACK
                    && change.getChange().getPhase() == Phase.ROLLING_BACK)
        .findFirst()
        .orElseGet(() -> selectLatestChange(status));
  }

  private ChangeStatus selectLatestChange(FleetStatus status) {
    return status.getChangesList().stream()
        .filter(
            change ->
                targetVersion == null || targetVersion == change.getChange().getTargetVersion())
        .reduce((earlier, later) -> later)
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.NOT_FOUND,
                    "format="
                        + format
                        + " has no change"
                        + (targetVersion == null ? "" : " to version=" + targetVersion)));
  }

  /**
   * Returns whether {@code change} is at or past {@code expected}, or throws if it never will be.
   */
  private static boolean hasReachedPhase(Change change, Phase expected) {
    Phase phase = change.getPhase();
    boolean reachable =
        expected == Phase.ROLLED_BACK
            ? phase != Phase.STABLE && phase != Phase.SUPERSEDED
            : FORWARD_PHASES.contains(phase);
    if (!reachable) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "the change of format=%s is in phase=%s and cannot reach phase=%s"
              .formatted(change.getFormat(), phase, expected));
    }
    return expected == Phase.ROLLED_BACK
        ? phase == expected
        : FORWARD_PHASES.indexOf(phase) >= FORWARD_PHASES.indexOf(expected);
  }
}
