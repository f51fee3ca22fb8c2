package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The stored changes of a SQL table, and its state in a fence that was read after them. */
public record SqlTableSnapshot(String format, List<StoredColumnChange> stored, FleetState fence) {

  /** Uses the drained fence, so no transaction of a contracted version can commit any more. */
  public static SqlTableSnapshot load(Pipeline pipeline, String format) throws SQLException {
    List<StoredColumnChange> stored = StoredColumnChange.loadAll(pipeline, format);
    return new SqlTableSnapshot(
        format, stored, Catalog.load(pipeline, StoreKind.TABLE).drainedFence());
  }

  Optional<ColumnStep> findNextStep(Pipeline pipeline, int maxVersion) throws SQLException {
    if (!getState().getSqlTable()) {
      return Optional.empty();
    }
    boolean isFunctionOutdated =
        !stored.isEmpty()
            && pipeline
                .commitQuery(
                    Sql.of("SELECT $1", createTrigger(stored).createOutdatedCondition()),
                    row -> row.getBoolean(1))
                .get(0);
    return ColumnStep.findNextStep(getState(), stored, maxVersion, isFunctionOutdated);
  }

  ConversionTrigger createTrigger(List<StoredColumnChange> changes) {
    return new ConversionTrigger(
        TableName.ofSqlTable(format),
        changes.stream().filter(StoredColumnChange::hasColumns).toList(),
        getState().getLiveVersions(0));
  }

  List<ColumnChange> listReadyChanges() {
    return ColumnStep.listReadyChanges(getState(), stored);
  }

  int findUncontractedVersion() {
    return getState().getSqlTable() ? ColumnStep.findUncontractedVersion(getState(), stored) : 0;
  }

  boolean areVersionsReady(List<Integer> versions) {
    return listReadyChanges()
        .containsAll(
            getState().getColumnChangesList().stream()
                .filter(change -> versions.contains(change.getVersion()))
                .toList());
  }

  /** Throws FAILED_PRECONDITION unless exactly {@code liveVersions} can become live. */
  public void checkLiveVersions(Pipeline pipeline, List<Integer> liveVersions) throws SQLException {
    List<String> problems = new ArrayList<>();
    if (!areVersionsReady(liveVersions)) {
      problems.add("the columns of liveVersions=" + liveVersions + " are not ready");
    }
    List<ColumnPlan> plans = listAppliedPlans();
    for (int index = 0; index < plans.size(); index++) {
      if (plans.get(index).version() == liveVersions.get(0)
          && getState().getLiveVersions(0) < liveVersions.get(0)) {
        problems.addAll(listContractBlockers(pipeline, plans, index));
      }
    }
    if (!problems.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION, "table=" + format + ": " + String.join("; ", problems));
    }
  }

  /** Describes those of {@code declared} that are not contracted. Changes nothing. */
  List<ColumnChangeReport> createReports(
      Connection connection, List<ColumnChange> declared, long maxRowCount) throws SQLException {
    Pipeline pipeline = new Pipeline(connection, List.of());
    TableName table = TableName.ofSqlTable(format);
    List<ColumnPlan> plans = new ArrayList<>(listAppliedPlans());
    int appliedCount = plans.size();
    int appliedVersion =
        plans.stream()
            .mapToInt(ColumnPlan::version)
            .reduce(getState().getWriteVersion(), Math::max);
    for (ColumnChange change : declared) {
      if (plans.stream().anyMatch(plan -> plan.version() == change.getVersion())
          && !SqlTableRules.isStarted(getState(), change)) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "table=%s has the columns of another change to version=%d; roll that back first"
                .formatted(format, change.getVersion()));
      }
    }
    plans.addAll(
        ColumnPlanner.planChanges(
            connection,
            table,
            listAppliedPlans(),
            declared.stream().filter(change -> change.getVersion() > appliedVersion).toList()));
    List<String> keyColumns = pipeline.commitTextQuery(RowCheck.createKeyQuery(table));
    Sql sample =
        Sql.of("(SELECT ctid, * FROM $1 LIMIT $2) sample", table.quoteTableName(), maxRowCount);
    List<ColumnChangeReport> reports = new ArrayList<>();
    for (int index = 0; index < plans.size(); index++) {
      ColumnPlan plan = plans.get(index);
      boolean hasInputs = index == appliedCount;
      if (index >= appliedCount) {
        ColumnRefusals.throwIfAny(ColumnRefusals.listStartRefusals(pipeline, table, plan));
      }
      reports.add(
          ColumnChangeReport.create(
              pipeline,
              ColumnDdl.load(pipeline, table, plan),
              listContractBlockers(pipeline, plans, index),
              hasInputs ? RowCheck.checkRows(pipeline, plan, table, keyColumns, sample) : 0,
              hasInputs ? RowCheck.countLossyRows(pipeline, plan, sample) : Map.of()));
    }
    return reports;
  }

  private List<String> listContractBlockers(Pipeline pipeline, List<ColumnPlan> plans, int index)
      throws SQLException {
    ColumnPlan plan = plans.get(index);
    ContractBlockers blockers = new ContractBlockers(pipeline, TableName.ofSqlTable(format), plan);
    return index == 0
            && stored.stream()
                .anyMatch(change -> change.plan().equals(plan) && change.hasAllObjects())
        ? blockers.listBlockers()
        : blockers.listPlannedBlockers(
            plans.subList(0, index).stream()
                .flatMap(earlier -> ColumnPlan.listNames(earlier.dropped()).stream())
                .toList());
  }

  private List<ColumnPlan> listAppliedPlans() {
    return stored.stream()
        .filter(StoredColumnChange::hasColumns)
        .map(StoredColumnChange::plan)
        .toList();
  }

  private FormatState getState() {
    return fence.getFormatsOrDefault(format, FormatState.getDefaultInstance());
  }
}
