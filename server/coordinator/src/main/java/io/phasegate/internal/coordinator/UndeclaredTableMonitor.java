package io.phasegate.internal.coordinator;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.PendingPauses;
import io.phasegate.internal.coordinator.state.AuditLog;
import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FormatState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the contract of a SQL table that a process uses without declaring it. The hold is a pause
 * in the log, so it outlasts the process and the leader. Confined to the coordinator's loop.
 */
final class UndeclaredTableMonitor {
  private static final String REASON_PREFIX = "the contract would drop columns of a table that ";

  /** What this leader knows about one change. A service is represented by its pause reason. */
  private static final class Hold {
    final Set<String> pendingReasons = new LinkedHashSet<>();

    /** The reasons of the pauses that an operator has resumed. */
    final Set<String> acceptedReasons = new HashSet<>();

    /** The last pause that was seen, if only an operator's resume can have ended it. */
    String observedReason = "";

    /** The pending reasons that were last sent to the log, or null if that has failed. */
    @Nullable List<String> loggedReasons = List.of();
  }

  private final LeaderTerm term;
  private final Map<Long, Hold> holdsByChangeId = new HashMap<>();
  private final Set<String> appendingTables = new HashSet<>();
  private long cancelledProposalId;

  UndeclaredTableMonitor(LeaderTerm term) {
    this.term = term;
    for (String table : term.getState().getChanges().listChangingFormats()) {
      boolean hasOnlyOwnPauses =
          term.getState().getChanges().listUnfinishedChanges(table).stream()
              .map(Change::getPauseReason)
              .allMatch(reason -> reason.isEmpty() || reason.startsWith(REASON_PREFIX));
      for (Change change : listDroppingChanges(table)) {
        if (change.getPendingPauseReasonsCount() > 0) {
          Hold hold = getHold(change);
          hold.pendingReasons.addAll(change.getPendingPauseReasonsList());
          hold.loggedReasons = List.copyOf(hold.pendingReasons);
          hold.observedReason = hasOnlyOwnPauses ? change.getPauseReason() : "";
        }
      }
    }
  }

  void recordReport(Member member, List<String> tables) {
    for (String table : tables) {
      String reason = formatReason(member.identity().getService(), table);
      boolean isNew = false;
      for (Change change : listDroppingChanges(table)) {
        Hold hold = getHold(change);
        if (!hold.acceptedReasons.contains(reason) && hold.pendingReasons.add(reason)) {
          isNew = true;
          logPendingReasons(change, hold);
        }
      }
      if (isNew) {
        updateTable(table);
      }
    }
  }

  /** Each member's confirmation has its report, so no contract can precede the pause. */
  boolean isProposalBlocked() {
    return !holdsByChangeId.isEmpty()
        && term.getState().getSteps().findProposal().stream()
            .flatMap(proposal -> proposal.getOperationsList().stream())
            .filter(operation -> operation.getKind() == Operation.Kind.CONTRACT)
            .map(operation -> holdsByChangeId.get(operation.getChangeId()))
            .anyMatch(hold -> hold != null && !hold.pendingReasons.isEmpty());
  }

  /** Pauses and resumes the changes, and withdraws a blocked proposal. */
  void updatePauses() {
    Set<Long> changeIds = new HashSet<>();
    for (String table : term.getState().getChanges().listChangingFormats()) {
      if (term.getState().getSteps().isSqlTable(table)) {
        listDroppingChanges(table).forEach(change -> changeIds.add(change.getId()));
        updateTable(table);
      }
    }
    holdsByChangeId.keySet().retainAll(changeIds);
    long proposalId = term.getState().getSteps().getProposalId();
    if (isProposalBlocked() && proposalId != cancelledProposalId) {
      cancelledProposalId = proposalId;
      term.appendCommand(LogCommand.newBuilder().setCancelProposalId(proposalId));
    }
  }

  private void updateTable(String table) {
    if (appendingTables.contains(table)) {
      return;
    }
    List<Change> changes = listDroppingChanges(table);
    List<String> reasons =
        term.getState().getChanges().listUnfinishedChanges(table).stream()
            .map(Change::getPauseReason)
            .filter(reason -> !reason.isEmpty())
            .toList();
    List<String> ownReasons =
        reasons.stream().filter(reason -> reason.startsWith(REASON_PREFIX)).toList();
    if (ownReasons.isEmpty()
        && changes.stream().noneMatch(change -> holdsByChangeId.containsKey(change.getId()))) {
      return;
    }
    Set<String> resolvedReasons = listResolvedReasons(table);
    boolean isResolved =
        !ownReasons.isEmpty() && (changes.isEmpty() || resolvedReasons.containsAll(ownReasons));
    String nextReason = "";
    for (Change change : changes) {
      Hold hold = getHold(change);
      if (change.getPauseReason().isEmpty() && !hold.observedReason.isEmpty()) {
        hold.acceptedReasons.add(hold.observedReason);
        hold.pendingReasons.remove(hold.observedReason);
      }
      if (ownReasons.contains(change.getPauseReason())) {
        hold.pendingReasons.add(change.getPauseReason());
      }
      // The end of another halt of the table ends this one too.
      hold.observedReason =
          !isResolved && ownReasons.equals(reasons) ? change.getPauseReason() : "";
      hold.pendingReasons.removeAll(resolvedReasons);
      logPendingReasons(change, hold);
      if (change.getPauseReason().isEmpty() && !hold.pendingReasons.isEmpty()) {
        nextReason = hold.pendingReasons.iterator().next();
      }
    }
    if (isResolved) {
      appendCommand(
          table,
          AdminCommand.newBuilder()
              .setResume(ResumeChange.newBuilder().setFormat(table).setOnlyHalt(true)));
    } else if (!nextReason.isEmpty()) {
      appendCommand(
          table,
          AdminCommand.newBuilder()
              .setPause(
                  PauseChange.newBuilder()
                      .setFormat(table)
                      .setReason(nextReason)
                      .setHaltCause(HaltCause.OLD_COLUMNS_IN_USE)));
    }
  }

  /** Lets the next leader pause for a service whose processes have stopped. */
  private void logPendingReasons(Change change, Hold hold) {
    List<String> reasons = List.copyOf(hold.pendingReasons);
    if (reasons.equals(hold.loggedReasons)) {
      return;
    }
    hold.loggedReasons = reasons;
    term.appendCommand(
            LogCommand.newBuilder()
                .setPendingPauses(
                    PendingPauses.newBuilder().setChangeId(change.getId()).addAllReasons(reasons)))
        .whenCompleteAsync(
            (result, error) -> {
              if (error != null) {
                hold.loggedReasons = null;
              }
            },
            term);
  }

  private Hold getHold(Change change) {
    return holdsByChangeId.computeIfAbsent(change.getId(), unused -> new Hold());
  }

  /** Returns the reason of each running service whose processes all declare {@code table}. */
  private Set<String> listResolvedReasons(String table) {
    Map<String, Boolean> isDeclaredByService = new HashMap<>();
    for (Member member : term.getState().getMembers().getMembers()) {
      isDeclaredByService.merge(
          member.identity().getService(),
          Builds.findTableVersion(member.build(), table).isPresent(),
          Boolean::logicalAnd);
    }
    return isDeclaredByService.entrySet().stream()
        .filter(Map.Entry::getValue)
        .map(entry -> formatReason(entry.getKey(), table))
        .collect(Collectors.toSet());
  }

  /** Returns the changes of {@code table} whose contract is still to come, and drops a column. */
  private List<Change> listDroppingChanges(String table) {
    return term.getState().getChanges().listUnfinishedChanges(table).stream()
        .filter(change -> change.getPhase() != Phase.ROLLING_BACK && dropsColumn(change))
        .toList();
  }

  private boolean dropsColumn(Change change) {
    FormatState state =
        term.getState()
            .getSteps()
            .getCommittedState()
            .getFormatsOrDefault(change.getFormat(), FormatState.getDefaultInstance());
    return SqlTableRules.findChange(state, change.getTargetVersion())
        .filter(columns -> columns.getDroppedColumnsCount() > 0)
        .filter(columns -> columns.getVersion() > state.getLiveVersions(0))
        .isPresent();
  }

  private static String formatReason(String service, String table) {
    return REASON_PREFIX
        + "service=%s uses without declaring it; deploy that service with SqlTable=%s, or resume if it needs none of those columns"
            .formatted(service, table);
  }

  private void appendCommand(String table, AdminCommand.Builder command) {
    appendingTables.add(table);
    term.appendCommand(
            LogCommand.newBuilder().setAdmin(command.setOperator(AuditLog.COORDINATOR_ACTOR)))
        .whenCompleteAsync(
            (result, error) -> {
              appendingTables.remove(table);
              // An operator can resume before the next tick.
              if (error == null
                  && listDroppingChanges(table).stream()
                      .noneMatch(change -> change.getPauseReason().isEmpty())
                  && command.hasPause()) {
                updateTable(table);
              }
            },
            term);
  }
}
