package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.table.Publications;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What one change of a SQL table would do.
 *
 * @param objects what becomes of each affected index, constraint, setting and publication
 * @param contractBlockers the objects that must be rewritten or dropped before the contract
 * @param checkedRowCount the rows that were converted in a trial; 0 if an earlier change is not
 *     applied yet
 * @param lossyRowCounts for a dropped column, the checked rows whose value the contract would lose
 */
public record ColumnChangeReport(
    int version,
    List<String> objects,
    List<String> expandStatements,
    List<String> contractStatements,
    List<String> contractBlockers,
    long checkedRowCount,
    Map<String, Long> lossyRowCounts) {

  static ColumnChangeReport create(
      Pipeline pipeline,
      ColumnDdl ddl,
      List<String> contractBlockers,
      long checkedRowCount,
      Map<String, Long> lossyRowCounts)
      throws SQLException {
    ColumnPlan plan = ddl.plan();
    List<String> created = plan.objects().stream().map(TableObject::describeObject).toList();
    List<String> replaced =
        plan.replacedObjects().stream().map(TableObject::describeObject).toList();
    List<String> objects = new ArrayList<>();
    created.forEach(
        object -> objects.add(object + (replaced.contains(object) ? " is copied" : " is created")));
    replaced.stream()
        .filter(object -> !created.contains(object))
        .forEach(object -> objects.add(object + " is dropped"));
    plan.recreatedChecks()
        .forEach(check -> objects.add(check.describeObject() + " is validated again"));

    ColumnSettings settings = ColumnSettings.load(pipeline, ddl.table(), plan);
    Publications publications = Publications.load(pipeline, ddl.table());
    KeyContract keyContract = KeyContract.load(pipeline, ddl.table(), plan);
    objects.addAll(keyContract.references().describeReferences());
    objects.addAll(settings.describeLosses());
    objects.addAll(publications.describeSentColumns(plan.listNewTypeColumns()));
    List<String> statements = new ArrayList<>(ddl.listColumnAdditions());
    statements.addAll(settings.listCopyStatements());
    statements.addAll(publications.listExtensions(ColumnPlan.listNames(plan.added())));
    StoredColumnChange change =
        new StoredColumnChange(ddl.table().table(), 0, StoredColumnChange.Stage.BACKFILL, plan);
    statements.addAll(
        new ConversionTrigger(ddl.table(), List.of(change), 0)
            .listTriggerCreations(ddl.layout().partitioned()));
    if (!plan.added().isEmpty()) {
      statements.add(
          "UPDATE %s SET %s /* in batches */".formatted(ddl.table(), plan.formatAssignments()));
    }
    statements.addAll(ddl.listAttachCheckAdditions());
    ddl.listLeafIndexes().forEach(index -> statements.add(ColumnDdl.formatIndexBuild(index)));
    ddl.listUnvalidatedConstraints()
        .forEach(constraint -> statements.add(ColumnDdl.formatConstraintAddition(constraint)));
    statements.addAll(ddl.listValidations());
    statements.addAll(ddl.listCompletions());
    List<String> contractStatements = new ArrayList<>(keyContract.preparations());
    contractStatements.addAll(ddl.listContractStatements(List.of(), object -> true));
    contractStatements.addAll(keyContract.completions());
    return new ColumnChangeReport(
        plan.version(),
        objects,
        statements,
        contractStatements,
        contractBlockers,
        checkedRowCount,
        lossyRowCounts);
  }
}
