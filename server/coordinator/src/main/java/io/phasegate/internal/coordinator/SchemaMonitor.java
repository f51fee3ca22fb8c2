package io.phasegate.internal.coordinator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.Proposal;
import io.phasegate.internal.coordinator.state.AuditLog;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.state.Operations;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.HaltCause;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps one format's schema from delaying other formats, with which it shares each step. It pauses
 * a change whose step the store refuses, and resumes it when the store is ready. Confined to the
 * coordinator's loop.
 */
final class SchemaMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLEANUP_RETRY_DELAY = Duration.ofSeconds(5);
  private static final String PAUSE_REASON_PREFIX = "the table is not ready for the next step: ";
  private static final int MAX_MESSAGE_LENGTH = 400;

  private final LeaderTerm term;
  private final SchemaStore store;
  private final Map<String, List<Integer>> refusedVersions = new HashMap<>();
  private final Set<String> preparingFormats = new HashSet<>();
  private final Map<String, FormatState> cleanedStates = new HashMap<>();
  private final Map<String, String> cleanupErrors = new TreeMap<>();
  private long polledProposalId;
  private long cleanedGeneration;

  private SchemaMonitor(LeaderTerm term, SchemaStore store) {
    this.term = term;
    this.store = store;
  }

  /** Monitors the table for the rest of {@code term}, if it has a schema. */
  static Optional<SchemaMonitor> start(LeaderTerm term, Stores stores) {
    if (!(stores.getAll().get(StoreKind.TABLE) instanceof SchemaStore store)) {
      return Optional.empty();
    }
    SchemaMonitor monitor = new SchemaMonitor(term, store);
    term.schedule(POLL_INTERVAL, monitor::pollStore);
    term.schedule(Duration.ZERO, new AlteredTableMonitor(term, store)::pollStore);
    return Optional.of(monitor);
  }

  /** Returns, by format, why the columns of a removed version still exist. */
  Map<String, String> getCleanupErrors() {
    return cleanupErrors;
  }

  private void pollStore() {
    term.schedule(POLL_INTERVAL, this::pollStore);
    FleetStepProgress steps = term.getState().getSteps();
    steps
        .findProposal()
        .filter(proposal -> proposal.getId() == polledProposalId)
        .ifPresent(this::prepareProposal);
    polledProposalId = steps.getProposalId();
    for (String format : term.getState().getChanges().listChangingFormats()) {
      if (isPausedByMonitor(format)) {
        List<Integer> liveVersions = refusedVersions.get(format);
        if (liveVersions == null) {
          // An earlier leader paused it. Its next proposal shows whether the cause remains.
          resumeChange(format);
        } else {
          prepareVersions(format, liveVersions);
        }
      }
    }
    long generation = Generations.getGeneration(steps.getCompletedState().getEpoch());
    if (generation != cleanedGeneration) {
      // A restored database can have the columns that an earlier cleanup dropped.
      cleanedGeneration = generation;
      cleanedStates.clear();
    }
    steps.getCompletedState().getFormatsMap().forEach(this::cleanUpFormat);
  }

  private void prepareProposal(Proposal proposal) {
    for (Operation operation : proposal.getOperationsList()) {
      if (Operations.hasChange(operation)) {
        prepareVersions(
            operation.getFormat(),
            proposal.getState().getFormatsOrThrow(operation.getFormat()).getLiveVersionsList());
      }
    }
  }

  private void prepareVersions(String format, List<Integer> liveVersions) {
    if (preparingFormats.add(format)) {
      store
          .prepareVersions(format, liveVersions)
          .whenCompleteAsync(
              (unused, error) -> {
                preparingFormats.remove(format);
                if (error != null) {
                  refusedVersions.put(format, liveVersions);
                  withdrawOperation(format, getMessage(error));
                } else if (isPausedByMonitor(format)) {
                  resumeChange(format);
                }
              },
              term);
    }
  }

  private void withdrawOperation(String format, String reason) {
    Optional<Proposal> proposal = term.getState().getSteps().findProposal();
    if (proposal.isPresent()
        && proposal.get().getOperationsList().stream()
            .anyMatch(operation -> operation.getFormat().equals(format))) {
      appendAdminCommand(
          AdminCommand.newBuilder()
              .setPause(
                  PauseChange.newBuilder()
                      .setFormat(format)
                      .setReason(PAUSE_REASON_PREFIX + reason)
                      .setHaltCause(
                          term.getState().getSteps().isSqlTable(format)
                              ? HaltCause.OLD_COLUMNS_IN_USE
                              : HaltCause.TABLE_NOT_READY)));
      term.appendCommand(LogCommand.newBuilder().setCancelProposalId(proposal.get().getId()));
    }
  }

  private void cleanUpFormat(String format, FormatState state) {
    if (!state.equals(cleanedStates.put(format, state))) {
      store
          .cleanUpVersions(format)
          .whenCompleteAsync(
              (unused, error) -> {
                if (error == null) {
                  cleanupErrors.remove(format);
                } else {
                  // A database that waits for its generation says nothing about its columns.
                  if (PhasegateException.from(error).getCode() != ErrorCode.STALE_EPOCH) {
                    cleanupErrors.put(format, getMessage(error));
                  }
                  term.schedule(CLEANUP_RETRY_DELAY, () -> cleanedStates.remove(format, state));
                }
              },
              term);
    }
  }

  private boolean isPausedByMonitor(String format) {
    return term.getState().getChanges().listUnfinishedChanges(format).stream()
        .anyMatch(change -> change.getPauseReason().startsWith(PAUSE_REASON_PREFIX));
  }

  private void resumeChange(String format) {
    // Release 0.2 paused without a cause. Otherwise an operator's pause stays, even one in flight.
    boolean onlyHalt =
        term.getState().getChanges().listUnfinishedChanges(format).stream()
            .noneMatch(
                change ->
                    change.getPauseReason().startsWith(PAUSE_REASON_PREFIX)
                        && change.getHaltCause() == HaltCause.NOT_HALTED);
    appendAdminCommand(
        AdminCommand.newBuilder()
            .setResume(ResumeChange.newBuilder().setFormat(format).setOnlyHalt(onlyHalt)));
  }

  private void appendAdminCommand(AdminCommand.Builder command) {
    term.appendCommand(
        LogCommand.newBuilder().setAdmin(command.setOperator(AuditLog.COORDINATOR_ACTOR)));
  }

  private static String getMessage(Throwable error) {
    String message = PhasegateException.from(error).getFailure().getMessage();
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
  }
}
