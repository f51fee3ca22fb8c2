package io.phasegate.internal.coordinator;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.PendingPauses;
import io.phasegate.internal.coordinator.state.AuditLog;
import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.FormatState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the contract of a SQL table that a service uses, or can use, without declaring it. The hold
 * is a pause in the log, so it outlasts the process and the leader. A service is represented by its
 * pause reason. Confined to the coordinator's loop.
 */
final class UndeclaredTableMonitor {
  private static final String REASON_PREFIX = "the contract would drop columns of a table that ";
  private static final String USE_TEXT = " uses without declaring it; ";

  /** What this leader knows about one change. */
  private static final class Hold {
    /** Of the services whose SQL has named the table. */
    final Set<String> useReasons = new LinkedHashSet<>();

    /** The pending reasons that were last sent to the log, or null if that has failed. */
    @Nullable List<String> loggedReasons;

    Hold(Change change) {
      loggedReasons = change.getPendingPauseReasonsList();
      Stream.concat(Stream.of(change.getPauseReason()), loggedReasons.stream())
          .filter(reason -> reason.startsWith(REASON_PREFIX) && reason.contains(USE_TEXT))
          .forEach(useReasons::add);
    }
  }

  private final LeaderTerm term;
  private final Map<Long, Hold> holdsByChangeId = new HashMap<>();
  private final Set<String> appendingTables = new HashSet<>();
  private long cancelledProposalId;

  UndeclaredTableMonitor(LeaderTerm term) {
    this.term = term;
  }

  void recordReport(Member member, List<String> tables) {
    for (String table : tables) {
      String reason = formatUseReason(member.identity().getService(), table);
      boolean isNew = false;
      for (Change change : listDroppingChanges(table)) {
        isNew |= getHold(change).useReasons.add(reason);
      }
      if (isNew) {
        updateTable(table);
      }
    }
  }

  /** Each member's confirmation has its report, so no contract can precede the pause. */
  boolean isProposalBlocked() {
    return term.getState().getSteps().findProposal().stream()
        .flatMap(proposal -> proposal.getOperationsList().stream())
        .filter(operation -> operation.getKind() == Operation.Kind.CONTRACT)
        .flatMap(
            operation ->
                listDroppingChanges(operation.getFormat()).stream()
                    .filter(change -> change.getId() == operation.getChangeId()))
        .anyMatch(change -> !listPendingReasons(change).isEmpty());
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
    Set<String> pendingReasons = new HashSet<>();
    String nextReason = "";
    for (Change change : listDroppingChanges(table)) {
      removeResolvedUses(change);
      List<String> reasons = listPendingReasons(change);
      logPendingReasons(change, reasons);
      pendingReasons.addAll(reasons);
      if (change.getPauseReason().isEmpty() && !reasons.isEmpty()) {
        nextReason = reasons.get(0);
      }
    }
    if (term.getState().getChanges().listUnfinishedChanges(table).stream()
        .filter(change -> change.getHaltCause() != HaltCause.NOT_HALTED)
        .map(Change::getPauseReason)
        .anyMatch(reason -> reason.startsWith(REASON_PREFIX) && !pendingReasons.contains(reason))) {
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

  /** Returns the reason of each service that holds the contract, the certain users first. */
  private List<String> listPendingReasons(Change change) {
    String table = change.getFormat();
    MemberRegistry members = term.getState().getMembers();
    List<String> accepted = change.getAcceptedPauseReasonsList();
    Set<String> reasons = new LinkedHashSet<>(getHold(change).useReasons);
    Set<String> declaringServices = listDeclaringServices(members.streamBuilds(), table);
    for (String service : members.getSqlServices().listPossibleUsers(table)) {
      String useReason = formatUseReason(service, table);
      if (!declaringServices.contains(service)
          && !reasons.contains(useReason)
          && !accepted.contains(useReason)) {
        reasons.add(formatDataSourceReason(service, table));
      }
    }
    return reasons.stream().filter(reason -> !accepted.contains(reason)).toList();
  }

  /** A use ends when the service runs, and all its processes declare the table. */
  private void removeResolvedUses(Change change) {
    String table = change.getFormat();
    listDeclaringServices(term.getState().getMembers().getRunningBuilds().stream(), table)
        .forEach(service -> getHold(change).useReasons.remove(formatUseReason(service, table)));
  }

  /** Lets {@code status} show every service, and the next leader know those that have stopped. */
  private void logPendingReasons(Change change, List<String> reasons) {
    Hold hold = getHold(change);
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
    return holdsByChangeId.computeIfAbsent(change.getId(), unused -> new Hold(change));
  }

  /** Returns the services whose {@code builds} all declare {@code table}. */
  private static Set<String> listDeclaringServices(Stream<ServiceBuild> builds, String table) {
    Map<String, Boolean> isDeclaredByService =
        builds.collect(
            Collectors.toMap(
                ServiceBuild::getService,
                build -> Builds.findTableVersion(build, table).isPresent(),
                Boolean::logicalAnd,
                HashMap::new));
    isDeclaredByService.values().removeIf(isDeclared -> !isDeclared);
    return isDeclaredByService.keySet();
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

  private static String formatUseReason(String service, String table) {
    return "%sservice=%s%sdeploy that service with SqlTable=%s, or resume if it needs none of those columns"
        .formatted(REASON_PREFIX, service, USE_TEXT, table);
  }

  private static String formatDataSourceReason(String service, String table) {
    return REASON_PREFIX
        + "service=%1$s can reach through its DataSource; deploy that service with SqlTable=%2$s, or run `phasegate declare-unused %2$s --service %1$s`"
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
