package io.phasegate.internal.coordinator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.backfill.BackfillService;
import io.phasegate.internal.coordinator.log.ColumnsReady;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.AdvanceColumnsRequest;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls the table store until the columns of each SQL table match the completed state, and records
 * the changes whose columns are ready. Confined to the coordinator's loop.
 */
final class SqlTableDriver {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration VERIFICATION_INTERVAL = Duration.ofMillis(200);
  private static final int FAILURE_DELAY_FACTOR = 10;

  /** What the store's work depends on. A database of a new generation may have lost some of it. */
  private record Target(FormatState state, int maxVersion, long generation) {}

  private record Outcome(Target target, Blocker blocker) {}

  /**
   * In {@code generation}, the store has dropped the columns of the versions below {@code version}.
   */
  private record Contract(long generation, int version) {}

  private final LeaderTerm term;
  private final @Nullable SchemaStore store;
  private final BackfillService backfill;
  private final Set<String> activeTables = new HashSet<>();
  private final Set<String> verifyingTables = new HashSet<>();
  private final Set<String> backfillingTables = new HashSet<>();

  /** The targets that need no call now: reached ones, and failed ones until their retry. */
  private final Map<String, Target> idleTargets = new HashMap<>();

  private final Map<String, Outcome> outcomes = new TreeMap<>();
  private final Map<String, Contract> contracts = new HashMap<>();

  SqlTableDriver(LeaderTerm term, Stores stores, BackfillService backfill) {
    this.term = term;
    this.backfill = backfill;
    store = stores.getAll().get(StoreKind.TABLE) instanceof SchemaStore table ? table : null;
  }

  /** Starts a call for each table that has work and no call in progress. Idempotent. */
  void advanceTables() {
    FleetState fleet = term.getState().getSteps().getCompletedState();
    contracts.keySet().retainAll(fleet.getFormatsMap().keySet());
    fleet
        .getFormatsMap()
        .forEach(
            (table, state) -> {
              if (state.getSqlTable() && store != null) {
                Target target = getTarget(fleet, table);
                if (!target.equals(idleTargets.get(table)) && activeTables.add(table)) {
                  callStore(store, table, target);
                }
                if (backfillingTables.contains(table)) {
                  backfill.keepStoreBudget();
                }
                if ((isUnverified(table) || awaitsContract(table, state.getLiveVersions(0)))
                    && verifyingTables.add(table)) {
                  verifyTable(store, table, target);
                }
              }
            });
  }

  private boolean isUnverified(String table) {
    return term.getState()
        .getSteps()
        .getCommittedState()
        .getUnverifiedSqlTablesList()
        .contains(table);
  }

  /** Returns whether the predecessor of {@code version} is fenced, and may still have columns. */
  private boolean awaitsContract(String table, int version) {
    FleetState fleet = term.getState().getSteps().getCompletedState();
    FormatState state = fleet.getFormatsOrDefault(table, FormatState.getDefaultInstance());
    Contract contract = contracts.get(table);
    int contractedVersion =
        contract != null && contract.generation() == Generations.getGeneration(fleet.getEpoch())
            ? contract.version()
            : 1;
    return state.getSqlTable()
        && version > contractedVersion
        && version <= state.getLiveVersions(0);
  }

  private void recordContract(String table, Target target, AdvanceColumnsResponse report) {
    int version =
        report.getVersion() == 0 ? target.state().getLiveVersions(0) : report.getVersion() - 1;
    contracts.put(table, new Contract(target.generation(), version));
  }

  /**
   * All SQL waits for this proof, and {@code status} for the report of a contract. So both are
   * independent of the steps, which can fail or block.
   */
  private void verifyTable(SchemaStore tableStore, String table, Target target) {
    CompletableFuture.completedFuture(
            AdvanceColumnsRequest.newBuilder().setFormat(table).setReportOnly(true).build())
        .thenCompose(tableStore::advanceColumns)
        .thenComposeAsync(
            response -> {
              recordContract(table, target, response);
              return recordProofs(table, response);
            },
            term)
        .whenCompleteAsync(
            (unused, error) ->
                term.schedule(
                    VERIFICATION_INTERVAL,
                    () -> {
                      verifyingTables.remove(table);
                      term.requestEvaluation();
                    }),
            term);
  }

  /** Forgets the failures and retries at once, because an operator may have removed their cause. */
  void retryFailures() {
    outcomes.keySet().forEach(idleTargets::remove);
    outcomes
        .values()
        .removeIf(outcome -> outcome.blocker().getKind() == Blocker.Kind.COLUMN_FAILURE);
  }

  /** Returns what the preparation of the columns of {@code table} is doing, or why it fails. */
  Blocker describePreparation(String table) {
    if (store == null) {
      return createFailure(table, "a SQL table needs a table store of type=postgres");
    }
    Outcome outcome = outcomes.get(table);
    return outcome != null
            && outcome
                .target()
                .equals(getTarget(term.getState().getSteps().getCommittedState(), table))
        ? outcome.blocker()
        : createProgress(table, "waiting for a step of the fleet");
  }

  private Blocker describeContract(String table) {
    Outcome outcome = outcomes.get(table);
    return Blocker.newBuilder()
        .setKind(Blocker.Kind.COLUMNS)
        .setReason(
            "the drop of the old columns is not confirmed"
                + (outcome == null ? "" : "; " + outcome.blocker().getReason()))
        .setNextAction(
            "remove the cause; after a lock timeout, end the long transactions that use table=%s, its foreign keys or its sequence"
                .formatted(table))
        .build();
  }

  /** Adds the progress and the failures of the tables to {@code status}. */
  FleetStatus.Builder addProgress(FleetStatus.Builder status) {
    Set<String> pendingTables = new HashSet<>();
    for (ChangeStatus.Builder change : status.getChangesBuilderList()) {
      String table = change.getChange().getFormat();
      if (change.getChange().getPhase() == Phase.PENDING
          && !change.getChange().getColumnsReady()
          && term.getState().getSteps().isSqlTable(table)) {
        change.addBlockers(describePreparation(table));
        pendingTables.add(table);
      } else if (change.getChange().getPhase() == Phase.STABLE
          && awaitsContract(table, change.getChange().getTargetVersion())) {
        change.addBlockers(describeContract(table));
      }
    }
    outcomes.forEach(
        (table, outcome) -> {
          if (outcome.blocker().getKind() == Blocker.Kind.COLUMN_FAILURE
              && !pendingTables.contains(table)) {
            status
                .addStoreErrorsBuilder()
                .setStore(StoreKind.TABLE)
                .setMessage(outcome.blocker().getReason());
          }
        });
    return status;
  }

  private Target getTarget(FleetState fleet, String table) {
    FormatState state = fleet.getFormatsOrDefault(table, FormatState.getDefaultInstance());
    // One version at a time, so that the failure of a later one does not hide that it is ready.
    int maxVersion =
        term.getState().getChanges().listUnfinishedChanges(table).stream()
            .filter(change -> change.getPhase() == Phase.PENDING && !change.getColumnsReady())
            .mapToInt(
                change ->
                    !ChangePhases.isFullyPaused(change)
                            && !change.getHoldsList().contains(Hold.BEFORE_EXPAND)
                        ? change.getTargetVersion()
                        : change.getFromVersion())
            .min()
            .orElse(Integer.MAX_VALUE);
    return new Target(state, maxVersion, Generations.getGeneration(fleet.getEpoch()));
  }

  private AdvanceColumnsRequest createRequest(String table, Target target) {
    Change change =
        term.getState().getChanges().listUnfinishedChanges(table).stream()
            .filter(
                candidate -> candidate.getPhase() == Phase.PENDING && !candidate.getColumnsReady())
            .findFirst()
            .orElse(Change.getDefaultInstance());
    double concurrency =
        change.getUnthrottled()
            ? CoordinatorConfig.MAX_BACKFILL_CONCURRENCY
            : backfill.getStoreConcurrency() / Math.max(1, backfillingTables.size());
    return AdvanceColumnsRequest.newBuilder()
        .setFormat(table)
        .setMaxVersion(target.maxVersion())
        .setConcurrency(change.getHoldsList().contains(Hold.BEFORE_BACKFILL) ? 0 : concurrency)
        .setMaxRowsPerSecond(change.getMaxRecordsPerSecond())
        .build();
  }

  private void callStore(SchemaStore tableStore, String table, Target target) {
    idleTargets.remove(table);
    long startNanos = term.getNowNanos();
    CompletableFuture.completedFuture(createRequest(table, target))
        .thenCompose(tableStore::advanceColumns)
        .thenComposeAsync(response -> recordResponse(table, target, response), term)
        .whenCompleteAsync(
            (unused, error) -> {
              activeTables.remove(table);
              term.requestEvaluation();
              if (error != null) {
                PhasegateException failure = PhasegateException.from(error);
                String message = failure.getFailure().getMessage();
                idleTargets.put(table, target);
                backfillingTables.remove(table);
                outcomes.put(
                    table,
                    new Outcome(
                        target,
                        failure.isRetryable()
                            ? createProgress(table, "retrying after: " + message)
                            : createFailure(table, message)));
                // A failed index build or validation has read the whole table.
                Duration delay =
                    failure.isRetryable()
                        ? RETRY_DELAY
                        : RETRY_DELAY.plusNanos(
                            FAILURE_DELAY_FACTOR * (term.getNowNanos() - startNanos));
                term.schedule(
                    delay,
                    () -> {
                      idleTargets.remove(table, target);
                      term.requestEvaluation();
                    });
              }
            },
            term);
  }

  private CompletableFuture<Void> recordResponse(
      String table, Target target, AdvanceColumnsResponse response) {
    if (!response.getActivity().isEmpty()) {
      backfill.recordStoreLag(response.getLagMillis());
    }
    if (response.getBackfilling()) {
      backfillingTables.add(table);
      backfill.recordStoreBackfill();
    } else {
      backfillingTables.remove(table);
    }
    if (response.getActivity().isEmpty()) {
      idleTargets.put(table, target);
      outcomes.remove(table);
    } else {
      outcomes.put(
          table,
          new Outcome(
              target,
              createProgress(
                  table, "version=" + response.getVersion() + ": " + response.getActivity())));
    }
    return recordProofs(table, response);
  }

  private CompletableFuture<Void> recordProofs(String table, AdvanceColumnsResponse response) {
    List<Integer> unreadyVersions =
        term.getState().getChanges().listUnfinishedChanges(table).stream()
            .filter(change -> !change.getColumnsReady())
            .map(Change::getTargetVersion)
            .toList();
    ColumnsReady liveProof =
        ColumnsReady.newBuilder().setFormat(table).setFenceEpoch(response.getFenceEpoch()).build();
    boolean needsLiveProof = response.getLiveVersionsReady() && isUnverified(table);
    return CompletableFuture.allOf(
        Stream.concat(
                needsLiveProof ? Stream.of(liveProof) : Stream.empty(),
                response.getReadyChangesList().stream()
                    .filter(ready -> unreadyVersions.contains(ready.getVersion()))
                    .map(
                        ready ->
                            liveProof.toBuilder()
                                .setVersion(ready.getVersion())
                                .setStartEpoch(ready.getStartEpoch())
                                .build()))
            .map(proof -> term.appendCommand(LogCommand.newBuilder().setColumnsReady(proof)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static Blocker createProgress(String table, String activity) {
    return Blocker.newBuilder()
        .setKind(Blocker.Kind.COLUMNS)
        .setReason("table=" + table + ": " + activity)
        .setNextAction("wait")
        .build();
  }

  private static Blocker createFailure(String table, String reason) {
    return Blocker.newBuilder()
        .setKind(Blocker.Kind.COLUMN_FAILURE)
        .setReason("table=" + table + ": " + reason)
        .setNextAction(
            "remove the cause, apply a build with a corrected change, or run `phasegate rollback "
                + table
                + "`")
        .build();
  }
}
