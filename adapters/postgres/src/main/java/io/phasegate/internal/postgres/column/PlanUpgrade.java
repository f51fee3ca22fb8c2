package io.phasegate.internal.postgres.column;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ErrorCode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Corrects the copies of a plan that release 0.2.0 has stored. Changes nothing. */
public record PlanUpgrade(Pipeline pipeline, TableName table) {

  /**
   * Describes each change that builds already use, and whose conversion depends on a setting.
   * Nothing records the settings with which its rows were converted.
   */
  public static List<String> describeUncorrectableChanges(Pipeline pipeline) throws SQLException {
    List<String> descriptions = new ArrayList<>();
    for (String format :
        pipeline.commitTextQuery(
            Sql.of(
                "SELECT format FROM phasegate.column_changes WHERE stage = 'READY' GROUP BY 1"))) {
      TableName table = TableName.ofSqlTable(format);
      for (StoredColumnChange change : StoredColumnChange.loadAll(pipeline, format)) {
        if (change.hasColumns() && change.isReady()) {
          try (ScratchTable scratch = new ScratchTable(pipeline.getConnection(), table)) {
            scratch.copyColumns(table);
            if (!areExpressionsImmutable(scratch, change.plan())) {
              descriptions.add(
                  "version=%d of table=%s has a conversion that depends on a setting such as TimeZone"
                      .formatted(change.getVersion(), format));
            }
          }
        }
      }
    }
    return descriptions;
  }

  /**
   * Returns {@code change} with a current plan, or nothing if it must start again. That is possible
   * only while no build uses its columns.
   *
   * @param earlierPlans those of the lower versions, which are current
   */
  Optional<StoredColumnChange> upgradeChange(
      StoredColumnChange change, List<ColumnPlan> earlierPlans) throws SQLException {
    if (!change.hasColumns()) {
      return Optional.empty();
    }
    ColumnPlan plan = change.plan();
    ColumnPlan upgraded;
    try (ScratchTable scratch = new ScratchTable(pipeline.getConnection(), table)) {
      scratch.copyColumns(table);
      if (!change.isReady() && !areExpressionsImmutable(scratch, plan)) {
        return Optional.empty();
      }
      upgraded = correctCopies(scratch, plan, earlierPlans);
    }
    boolean needsRebuild = upgraded.rebuild().isNeeded();
    // The keys of the partitions would not match the deferred one of their root.
    boolean hasImmediateKeys =
        change.stage().compareTo(StoredColumnChange.Stage.BUILD_INDEXES) > 0
            && plan.objects().stream().anyMatch(TableObject::isDeferredOnRequest);
    if (!change.isReady()
        && (needsRebuild
            || hasImmediateKeys
            || !ColumnRefusals.listRefusals(pipeline, table, plan).isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(
        new StoredColumnChange(
            change.format(),
            change.startEpoch(),
            needsRebuild ? StoredColumnChange.Stage.BUILD_INDEXES : change.stage(),
            upgraded));
  }

  private static boolean areExpressionsImmutable(ScratchTable scratch, ColumnPlan plan)
      throws SQLException {
    for (ColumnPlan.Column column :
        Stream.concat(plan.added().stream(), plan.dropped().stream()).toList()) {
      try {
        scratch.parseExpression(column.value().toSql(), column.definition().type());
      } catch (SQLException e) {
        if (SqlErrors.createRefusal(e).isRetryable()) {
          throw e;
        }
        return false;
      }
    }
    return true;
  }

  private ColumnPlan correctCopies(
      ScratchTable scratch, ColumnPlan plan, List<ColumnPlan> earlierPlans) throws SQLException {
    ObjectPlanner planner = new ObjectPlanner(scratch, table, plan);
    List<TableObject> copies = new ArrayList<>(planner.planObjects(List.of()).created());
    List<TableObject> replaced = new ArrayList<>();
    for (TableObject stored : plan.replacedObjects()) {
      TableObject original =
          earlierPlans.stream()
              .flatMap(earlier -> earlier.findCopy(stored).stream())
              .reduce(stored, (first, second) -> second);
      try {
        ObjectPlanner.Result result = planner.planObjects(List.of(original));
        result.created().stream().filter(copy -> !copies.contains(copy)).forEach(copies::add);
        replaced.addAll(result.replaced());
      } catch (PhasegateException e) {
        // The original then has no copy, and holds the contract.
        if (e.getCode() != ErrorCode.FAILED_PRECONDITION) {
          throw e;
        }
      }
    }
    List<TableObject> created = new ArrayList<>();
    List<TableObject> obsolete = new ArrayList<>();
    for (TableObject copy : copies) {
      Optional<TableObject> existing = plan.findCopy(copy);
      if (copy.kind() != TableObject.Kind.NOT_NULL
          && (existing.isEmpty() || !scratch.haveSameDefinition(existing.get(), copy))) {
        existing.ifPresent(obsolete::add);
        created.add(
            copy.withIdentity(
                copy.kind(),
                copy.table(),
                SqlNames.appendSuffix(copy.name(), "_rebuilt"),
                copy.finalName()));
      }
    }
    plan.replacedObjects().stream()
        .filter(stored -> replaced.stream().noneMatch(stored::hasSameFinalName))
        .forEach(stored -> plan.findCopy(stored).ifPresent(obsolete::add));
    return plan.withObjects(
            Stream.concat(
                    plan.objects().stream().filter(object -> !obsolete.contains(object)),
                    created.stream())
                .toList(),
            replaced)
        .withRebuild(new ColumnPlan.Rebuild(created, obsolete));
  }
}
