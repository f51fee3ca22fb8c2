package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.harness.deployment.Changes;
import io.phasegate.harness.deployment.Operator;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.protocol.QueueName;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Operator commands, and conditions on the phase of changes. */
final class ChangeActions {
  private static final Duration DEFAULT_PHASE_TIMEOUT = Duration.ofMinutes(3);

  private ChangeActions() {}

  record Start(List<String> formats, int version, List<Hold> holds) implements Action.OfOperator {
    Start {
      requireSetting("formats", formats);
      checkRange("version", version, 1, Integer.MAX_VALUE);
      holds = requireNonNullElse(holds, List.of());
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      for (String format : formats) {
        branch.getOperator().recordCommand(Event.CommandKind.START, format, version);
        branch
            .getOperator()
            .executeCommand(
                AdminCommand.newBuilder()
                    .setStart(
                        StartChange.newBuilder()
                            .setFormat(format)
                            .setTargetVersion(version)
                            .addAllHolds(holds)));
      }
    }
  }

  record Promote(List<String> formats) implements Action.OfOperator {
    Promote {
      requireSetting("formats", formats);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      moveChanges(
          branch,
          Event.CommandKind.PROMOTE,
          formats,
          0,
          format ->
              AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(format)));
    }
  }

  record Contract(List<String> formats, int version) implements Action.OfOperator {
    Contract {
      requireSetting("formats", formats);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      moveChanges(
          branch,
          Event.CommandKind.CONTRACT,
          formats,
          version,
          format ->
              AdminCommand.newBuilder()
                  .setContract(
                      ContractChange.newBuilder().setFormat(format).setTargetVersion(version)));
    }
  }

  record RemoveQueue(String format, String queue) implements Action.OfOperator {
    RemoveQueue {
      requireSetting("format", format);
      requireSetting("queue", queue);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.printProgress("Removing queue " + queue);
      branch
          .getOperator()
          .executeCommand(
              AdminCommand.newBuilder()
                  .setRemoveQueue(QueueName.newBuilder().setFormat(format).setQueue(queue)));
    }
  }

  record Rollback(List<String> formats) implements Action.OfOperator {
    Rollback {
      requireSetting("formats", formats);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      moveChanges(
          branch,
          Event.CommandKind.ROLLBACK,
          formats,
          0,
          format ->
              AdminCommand.newBuilder().setRollback(RollbackChange.newBuilder().setFormat(format)));
    }
  }

  private static void moveChanges(
      Branch branch,
      Event.CommandKind kind,
      List<String> formats,
      int version,
      Function<String, AdminCommand.Builder> createCommand)
      throws InterruptedException {
    Operator operator = branch.getOperator();
    FleetStatus status = operator.getCurrentStatus();
    for (String format : formats) {
      Change change =
          Changes.findChange(status, format, version)
              .orElseThrow(
                  () -> new RunFailure("command=" + kind + " found no change of format=" + format));
      operator.recordCommand(kind, format, change.getTargetVersion());
      operator.executeCommand(createCommand.apply(format));
    }
  }

  record Throttle(List<String> formats, long recordsPerSecond, boolean unthrottled)
      implements Action.OfOperator {
    Throttle {
      requireSetting("formats", formats);
      checkRange("recordsPerSecond", recordsPerSecond, 0, Long.MAX_VALUE);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      for (String format : formats) {
        branch
            .getOperator()
            .executeCommand(
                AdminCommand.newBuilder()
                    .setThrottle(
                        ThrottleChange.newBuilder()
                            .setFormat(format)
                            .setMaxRecordsPerSecond(recordsPerSecond)
                            .setUnthrottled(unthrottled)));
      }
    }
  }

  /** Also ends if a change has already passed {@code phase}, which polling can miss. */
  record WaitForPhase(List<String> formats, int version, Phase phase, Duration timeout)
      implements Action.OfOperator {
    WaitForPhase {
      requireSetting("formats", formats);
      requireSetting("phase", phase);
      timeout = requireNonNullElse(timeout, DEFAULT_PHASE_TIMEOUT);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      branch
          .getOperator()
          .waitUntil(
              "formats=" + formats + " reached phase=" + phase,
              status -> formats.stream().allMatch(format -> hasReachedPhase(status, format)),
              timeout);
    }

    private boolean hasReachedPhase(FleetStatus status, String format) {
      return Changes.findChange(status, format, version).stream()
          .flatMap(change -> change.getTransitionsList().stream())
          .anyMatch(transition -> transition.getPhase() == phase);
    }
  }

  /** A change never returns to a phase, so one check at the end covers all of {@code after}. */
  record ExpectPhase(List<String> formats, int version, Phase phase, Duration after)
      implements Action.OfOperator {
    ExpectPhase {
      requireSetting("formats", formats);
      requireSetting("phase", phase);
      after = requireNonNullElse(after, Duration.ZERO);
    }

    @Override
    public void run(Branch branch) throws InterruptedException {
      Thread.sleep(after.toMillis());
      FleetStatus status = branch.getOperator().getCurrentStatus();
      for (String format : formats) {
        Phase actualPhase =
            Changes.findChange(status, format, version)
                .map(Change::getPhase)
                .orElse(Phase.PHASE_UNSPECIFIED);
        if (actualPhase != phase) {
          throw new RunFailure(
              "format=%s is in phase=%s; expected %s".formatted(format, actualPhase, phase));
        }
      }
    }
  }
}
