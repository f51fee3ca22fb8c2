package io.phasegate.coordinator;

import io.phasegate.coordinator.backfill.BackfillHost;
import io.phasegate.coordinator.backfill.BackfillPolicy;
import io.phasegate.coordinator.barrier.ZeroCountCollector;
import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.coordinator.state.AuditLog;
import io.phasegate.coordinator.state.ChangeRegistry;
import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.protocol.AdminCommand;
import io.phasegate.protocol.BackfillCommand;
import io.phasegate.protocol.Change;
import io.phasegate.protocol.Hold;
import io.phasegate.protocol.PauseChange;
import io.phasegate.protocol.Phase;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Connects the backfill to the changes: it passes on their settings and collects its counts. */
final class BackfillControl implements BackfillHost {
  private final LeaderTerm term;
  private final ZeroCountCollector zeroCounts;

  BackfillControl(LeaderTerm term, ZeroCountCollector zeroCounts) {
    this.term = term;
    this.zeroCounts = zeroCounts;
  }

  @Override
  public CompletableFuture<?> submitCommand(BackfillCommand command) {
    return term.appendCommand(LogCommand.newBuilder().setBackfill(command));
  }

  @Override
  public void handleCounts(String format, StoreKind store, int shard, VersionCounts counts) {
    zeroCounts.recordCounts(format, store, shard, counts);
  }

  @Override
  public void haltChange(String format, String reason) {
    term.appendCommand(
        LogCommand.newBuilder()
            .setAdmin(
                AdminCommand.newBuilder()
                    .setOperator(AuditLog.COORDINATOR_ACTOR)
                    .setPause(PauseChange.newBuilder().setFormat(format).setReason(reason))));
  }

  /** Returns the policy of each format that has an unfinished change. */
  Map<String, BackfillPolicy> getPolicies() {
    return term.getState().getChanges().listChangingFormats().stream()
        .collect(Collectors.toMap(Function.identity(), this::getPolicy));
  }

  private BackfillPolicy getPolicy(String format) {
    ChangeRegistry changes = term.getState().getChanges();
    // The holds and limits of an earlier change do not delay the rollback of a later one.
    boolean rollingBack = changes.isRollingBack(format);
    List<Change> chain =
        changes.listUnfinishedChanges(format).stream()
            .filter(
                change ->
                    rollingBack
                        ? change.getPhase() == Phase.ROLLING_BACK
                        : change.getPhase() == Phase.EXPANDED
                            || change.getPhase() == Phase.MIGRATING)
            .toList();
    return new BackfillPolicy(
        chain.stream()
            .map(BackfillControl::getStopReason)
            .filter(reason -> !reason.isEmpty())
            .findFirst()
            .orElse(""),
        chain.stream()
            .mapToLong(Change::getMaxRecordsPerSecond)
            .filter(limit -> limit > 0)
            .min()
            .orElse(0),
        chain.stream().anyMatch(Change::getUnthrottled));
  }

  private static String getStopReason(Change change) {
    if (!change.getPauseReason().isEmpty()) {
      return "paused: " + change.getPauseReason();
    }
    return change.getHoldsList().contains(Hold.BEFORE_BACKFILL)
        ? "hold=" + Hold.BEFORE_BACKFILL
        : "";
  }
}
