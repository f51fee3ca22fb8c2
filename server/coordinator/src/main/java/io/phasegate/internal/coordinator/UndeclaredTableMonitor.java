package io.phasegate.internal.coordinator;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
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
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Holds the contract of a SQL table that a process uses without declaring it. The hold is a pause
 * in the log, so it outlasts the process and the leader. Confined to the coordinator's loop.
 */
final class UndeclaredTableMonitor {
  private static final String REASON_PREFIX = "the contract would drop columns of a table that ";

  private record Report(String service, List<String> tables) {}

  private final LeaderTerm term;
  private final Map<Long, Report> reportsBySessionId = new HashMap<>();
  private final Set<String> appendingTables = new HashSet<>();
  private long cancelledProposalId;

  UndeclaredTableMonitor(LeaderTerm term) {
    this.term = term;
  }

  void recordReport(Member member, List<String> tables) {
    if (!tables.isEmpty()) {
      Report report = new Report(member.identity().getService(), tables);
      reportsBySessionId.put(member.getSessionId(), report);
      pauseChanges(report);
    }
  }

  void removeMember(Member member) {
    reportsBySessionId.remove(member.getSessionId());
  }

  /** Each member's confirmation has its report, so no contract can precede the pause. */
  boolean isProposalBlocked() {
    return !reportsBySessionId.isEmpty()
        && term.getState().getSteps().findProposal().stream()
            .flatMap(proposal -> proposal.getOperationsList().stream())
            .filter(operation -> operation.getKind() == Operation.Kind.CONTRACT)
            .anyMatch(
                operation ->
                    listDroppingChanges(operation.getFormat()).stream()
                            .anyMatch(change -> change.getId() == operation.getChangeId())
                        && reportsBySessionId.values().stream()
                            .anyMatch(report -> report.tables().contains(operation.getFormat())));
  }

  /** Withdraws a blocked proposal, and ends each pause whose service now declares the table. */
  void updatePauses() {
    if (isProposalBlocked()) {
      reportsBySessionId.values().forEach(this::pauseChanges);
      long proposalId = term.getState().getSteps().getProposalId();
      if (proposalId != cancelledProposalId) {
        cancelledProposalId = proposalId;
        term.appendCommand(LogCommand.newBuilder().setCancelProposalId(proposalId));
      }
    }
    for (String table : term.getState().getChanges().listChangingFormats()) {
      Set<String> reasons =
          term.getState().getChanges().listUnfinishedChanges(table).stream()
              .filter(change -> change.getHaltCause() == HaltCause.OLD_COLUMNS_IN_USE)
              .map(Change::getPauseReason)
              .filter(reason -> reason.startsWith(REASON_PREFIX))
              .collect(Collectors.toSet());
      if (!reasons.isEmpty() && listResolvedReasons(table).containsAll(reasons)) {
        appendCommand(
            table,
            AdminCommand.newBuilder()
                .setResume(ResumeChange.newBuilder().setFormat(table).setOnlyHalt(true)));
      }
    }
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

  private void pauseChanges(Report report) {
    for (String table : report.tables()) {
      if (listDroppingChanges(table).stream()
          .anyMatch(change -> change.getPauseReason().isEmpty())) {
        appendCommand(
            table,
            AdminCommand.newBuilder()
                .setPause(
                    PauseChange.newBuilder()
                        .setFormat(table)
                        .setReason(formatReason(report.service(), table))
                        .setHaltCause(HaltCause.OLD_COLUMNS_IN_USE)));
      }
    }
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
        + "service=%s uses without declaring it; deploy that service with SqlTable=%s, or resume if it no longer uses the table"
            .formatted(service, table);
  }

  private void appendCommand(String table, AdminCommand.Builder command) {
    if (appendingTables.add(table)) {
      term.appendCommand(
              LogCommand.newBuilder().setAdmin(command.setOperator(AuditLog.COORDINATOR_ACTOR)))
          .whenCompleteAsync((result, error) -> appendingTables.remove(table), term);
    }
  }
}
