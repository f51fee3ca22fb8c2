package io.phasegate.internal.postgres.column;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Resolves declared column changes by trying them on a {@link ScratchTable}. Changes nothing. */
final class ColumnPlanner {
  private static final Pattern UNSUPPORTED_CLAUSE =
      Pattern.compile(
          "(?i)\\b(REFERENCES|PRIMARY|GENERATED|DEFERRABLE|DEFERRED|COMPRESSION|STORAGE)\\b|^\\s*(small|big)?serial\\d?\\b");

  private final ScratchTable scratch;
  private final TableName table;

  /** The objects of the version that the scratch table has. */
  private final List<TableObject> objects = new ArrayList<>();

  private final Set<String> existingNames = new HashSet<>();

  private ColumnPlanner(ScratchTable scratch, TableName table) {
    this.scratch = scratch;
    this.table = table;
  }

  /**
   * Returns a plan for each of {@code changes}, which follow the uncontracted {@code earlierPlans}.
   * Throws FAILED_PRECONDITION with the cause if one cannot be made safely.
   */
  static List<ColumnPlan> planChanges(
      Connection connection,
      TableName table,
      List<ColumnPlan> earlierPlans,
      List<ColumnChange> changes)
      throws SQLException {
    Pipeline pipeline = new Pipeline(connection, List.of());
    Map<ColumnChange, KeyPlanner> keyPlanners = new HashMap<>();
    for (ColumnChange change : changes) {
      KeyPlanner keyPlanner = KeyPlanner.load(pipeline, table, change);
      ColumnRefusals.throwIfAny(
          ColumnRefusals.listRefusals(pipeline, table, change, keyPlanner.listNames()));
      keyPlanners.put(change, keyPlanner);
    }
    List<TableObjectQuery.Row> rows = TableObjectQuery.loadRows(pipeline, table);
    // A BEFORE trigger cannot read a generated column.
    List<String> generatedColumns =
        pipeline.commitTextQuery(
            Sql.of(
                "SELECT attname FROM pg_attribute WHERE attrelid = $1 AND attgenerated <> ''",
                table.getTableId()));
    List<ColumnPlan> plans = new ArrayList<>();
    try (ScratchTable scratch = new ScratchTable(connection, table)) {
      scratch.copyColumns(table);
      ColumnPlanner planner = new ColumnPlanner(scratch, table);
      planner.loadObjects(rows, earlierPlans, changes);
      for (ColumnChange change : changes) {
        ColumnPlan plan = planner.planChange(change, requireNonNull(keyPlanners.get(change)));
        for (ColumnPlan.Column column :
            Stream.concat(plan.added().stream(), plan.dropped().stream()).toList()) {
          if (column.definition().volatileDefault()) {
            throw createRefusal(
                "column=%s has the volatile default=%s, which conversion cannot distinguish from an inserted value; drop the default for the change"
                    .formatted(column.name(), column.definition().defaultValue()));
          }
          if (column.value().usesAny(generatedColumns)) {
            throw createRefusal(
                "the expression of column=%s reads one of generatedColumns=%s"
                    .formatted(column.name(), generatedColumns));
          }
        }
        plans.add(plan);
        KeyPlanner.checkNoOverlap(Stream.concat(earlierPlans.stream(), plans.stream()).toList());
      }
    }
    for (ColumnPlan plan : plans) {
      ColumnRefusals.throwIfAny(new UnversionedInserts(pipeline, table).listRefusals(plan));
    }
    return plans;
  }

  private void loadObjects(
      List<TableObjectQuery.Row> rows, List<ColumnPlan> earlierPlans, List<ColumnChange> changes)
      throws SQLException {
    List<String> earlierColumns =
        earlierPlans.stream()
            .flatMap(plan -> ColumnPlan.listNames(plan.dropped()).stream())
            .toList();
    List<String> changedColumns =
        changes.stream()
            .flatMap(
                change ->
                    Stream.concat(
                        ColumnRefusals.listDroppedNames(change).stream(),
                        ColumnRefusals.listWidenedNames(change).stream()))
            .toList();
    dropColumns(earlierColumns);
    rows.forEach(row -> existingNames.add(row.object().name()));
    earlierPlans.forEach(
        plan -> plan.objects().forEach(copy -> existingNames.add(copy.finalName())));
    for (TableObjectQuery.Row row : rows) {
      TableObject object = row.object();
      if (Collections.disjoint(row.columns(), changedColumns)
          || !Collections.disjoint(row.columns(), earlierColumns)) {
        continue;
      }
      if (!row.valid()) {
        throw createRefusal(object.describeObject() + " is not valid; validate it or drop it");
      }
      Optional<TableObject> earlierCopy =
          earlierPlans.stream()
              .flatMap(plan -> plan.objects().stream())
              .filter(
                  copy -> copy.table().equals(object.table()) && copy.name().equals(object.name()))
              .findFirst();
      TableObject named =
          object.withIdentity(
              object.kind(), object.table(), object.name(), earlierCopy.orElse(object).finalName());
      objects.add(
          earlierCopy.filter(TableObject::isDeferredOnRequest).isPresent()
              ? earlierCopy.get()
              : runTrial(named.describeObject(), () -> scratch.parseObject(named)));
    }
  }

  private ColumnPlan planChange(ColumnChange change, KeyPlanner keyPlanner) throws SQLException {
    for (KeyPlanner.KeyColumn column : keyPlanner.keyColumns()) {
      if (!column.volatileDefault().isEmpty()) {
        scratch.alterTable("ALTER " + SqlNames.quoteName(column.name()) + " DROP DEFAULT");
      }
    }
    List<String> droppedNames = ColumnRefusals.listDroppedNames(change);
    Map<String, String> widenedTypes = new TreeMap<>();
    for (ColumnChange.WidenedColumn column : change.getWidenedColumnsList()) {
      widenedTypes.put(
          column.getName(),
          runTrial("widening column=" + column.getName(), () -> widenColumn(column)));
    }
    List<TableObject> recreatedChecks =
        objects.stream()
            .filter(
                object ->
                    object.kind() == TableObject.Kind.CHECK
                        && object.usesAny(widenedTypes.keySet()))
            .toList();
    Map<String, ColumnDefinition> oldColumns = scratch.readColumns();
    droppedNames.forEach(name -> getColumn(oldColumns, name));

    List<ColumnPlan.Column> added = new ArrayList<>();
    for (ColumnChange.AddedColumn column : change.getAddedColumnsList()) {
      added.add(
          runTrial(
              "column=" + column.getName(),
              () -> planAddedColumn(column, oldColumns, droppedNames)));
    }
    dropColumns(droppedNames);
    List<TableObject> declaredObjects =
        runTrial("the added columns", () -> addColumns(change, added));
    List<ColumnPlan.Column> dropped = new ArrayList<>();
    for (ColumnChange.DroppedColumn column : change.getDroppedColumnsList()) {
      ColumnDefinition definition = getColumn(oldColumns, column.getName());
      dropped.add(
          new ColumnPlan.Column(
              column.getName(),
              definition,
              runTrial(
                  "down of column=" + column.getName(),
                  () -> scratch.parseExpression(column.getDown(), definition.type())),
              column.getAcceptsLoss()));
    }

    ColumnPlan plan =
        new ColumnPlan(
            change.getVersion(),
            added,
            dropped,
            widenedTypes,
            List.of(),
            List.of(),
            recreatedChecks,
            List.of(),
            ColumnPlan.CURRENT_REVISION,
            ColumnPlan.Rebuild.NONE,
            KeyReplacement.NONE);
    plan = plan.withKey(keyPlanner.planReplacement(plan));
    ObjectPlanner.Result copies =
        new ObjectPlanner(scratch, table, plan)
            .planObjects(objects.stream().filter(object -> object.usesAny(droppedNames)).toList());
    List<TableObject> created = new ArrayList<>(copies.created());
    for (TableObject object : declaredObjects) {
      String name = selectFreeName(object.name(), created);
      created.add(object.withIdentity(object.kind(), table, plan.createTemporaryName(name), name));
    }
    objects.removeIf(object -> object.usesAny(droppedNames));
    created.stream()
        .filter(object -> object.kind() != TableObject.Kind.NOT_NULL)
        .forEach(objects::add);
    return plan.withObjects(created, copies.replaced());
  }

  /** The scratch table has no other constraint, so the server's name can be that of one. */
  private String selectFreeName(String name, List<TableObject> created) {
    String candidate = name;
    for (int number = 1; isNameUsed(candidate, created); number++) {
      candidate = SqlNames.appendSuffix(name, Integer.toString(number));
    }
    return candidate;
  }

  private boolean isNameUsed(String name, List<TableObject> created) {
    return existingNames.contains(name)
        || Stream.concat(objects.stream(), created.stream())
            .anyMatch(object -> object.finalName().equals(name));
  }

  private String widenColumn(ColumnChange.WidenedColumn column) throws SQLException {
    ColumnDefinition old = getColumn(scratch.readColumns(), column.getName());
    String oldType = old.type();
    String action =
        "ALTER %s TYPE %s%s"
            .formatted(SqlNames.quoteName(column.getName()), column.getType(), old.collateClause());
    // Another type would break the cached plans of the functions that open sessions have run.
    if (!scratch.areSameBaseType(oldType, column.getType()) || scratch.isRewrittenBy(action)) {
      throw createRefusal(
          "type=%s of column=%s is not type=%s with a higher limit; add a column and drop this one"
              .formatted(column.getType(), column.getName(), oldType));
    }
    for (TableObject object : objects) {
      if (object.hasIndex()
          && object.usesAny(List.of(column.getName()))
          && scratch.rollBackAfter(
              () -> {
                scratch.createObject(object, "phasegate_trial");
                return scratch.isRewrittenBy(action);
              })) {
        throw createRefusal(
            "widening column=%s would rebuild %s under an exclusive lock"
                .formatted(column.getName(), object.describeObject()));
      }
    }
    scratch.alterTable(action);
    return getColumn(scratch.readColumns(), column.getName()).type() + old.collateClause();
  }

  private ColumnPlan.Column planAddedColumn(
      ColumnChange.AddedColumn column,
      Map<String, ColumnDefinition> oldColumns,
      List<String> droppedNames)
      throws SQLException {
    if (column.getDefinition().isEmpty()) {
      ColumnDefinition definition = getColumn(oldColumns, column.getUp());
      checkNoRewrite(column.getName(), definition);
      return new ColumnPlan.Column(
          column.getName(), definition, RowExpression.ofColumn(column.getUp()));
    }
    ColumnDefinition definition = readAddedColumn(column, "");
    checkNoRewrite(column.getName(), definition);
    RowExpression up = scratch.parseExpression(column.getUp(), definition.type());
    List<String> inputs = up.listColumns();
    if (definition.defaultValue().isEmpty()
        && droppedNames.containsAll(inputs)
        && inputs.stream().anyMatch(input -> getColumn(oldColumns, input).hasDefault())) {
      definition =
          readAddedColumn(
              column,
              " DEFAULT ("
                  + up.replaceColumns(
                          input -> new RowExpression(getColumn(oldColumns, input).castDefault()))
                      .text()
                  + ")");
    }
    return new ColumnPlan.Column(column.getName(), definition, up);
  }

  private ColumnDefinition readAddedColumn(ColumnChange.AddedColumn column, String defaultClause)
      throws SQLException {
    Matcher unsupported = UNSUPPORTED_CLAUSE.matcher(Sql.maskQuotedText(column.getDefinition()));
    if (unsupported.find()) {
      throw createRefusal(
          "the definition of column=%s has %s, which is not supported"
              .formatted(column.getName(), unsupported.group().strip()));
    }
    return scratch.rollBackAfter(
        () -> {
          scratch.alterTable(
              "ADD "
                  + SqlNames.quoteName(column.getName())
                  + " "
                  + column.getDefinition()
                  + defaultClause);
          return getColumn(scratch.readColumns(), column.getName());
        });
  }

  private void checkNoRewrite(String name, ColumnDefinition definition) throws SQLException {
    if (scratch.isRewrittenBy(
        "ADD %s %s DEFAULT NULL".formatted(SqlNames.quoteName(name), definition.type()))) {
      throw createRefusal(
          "type=%s of column=%s is a domain with a constraint, so adding it would rewrite the table under an exclusive lock"
              .formatted(definition.type(), name));
    }
  }

  /** Adds the columns to the scratch table, and returns the constraints that they declare. */
  private List<TableObject> addColumns(ColumnChange change, List<ColumnPlan.Column> added)
      throws SQLException {
    for (int index = 0; index < added.size(); index++) {
      ColumnPlan.Column column = added.get(index);
      String declared = change.getAddedColumns(index).getDefinition();
      scratch.alterTable(
          "ADD "
              + SqlNames.quoteName(column.name())
              + " "
              + (declared.isEmpty()
                  ? column.definition().type() + column.definition().collateClause()
                  : declared));
      for (String statement : ColumnDdl.listPropertyStatements(scratch.getName(), column)) {
        scratch.executeStatement(statement);
      }
    }
    List<TableObject> constraints = scratch.readObjects();
    for (TableObject constraint : constraints) {
      scratch.alterTable("DROP CONSTRAINT " + SqlNames.quoteName(constraint.name()));
    }
    return constraints;
  }

  private void dropColumns(List<String> names) throws SQLException {
    for (String name : names) {
      scratch.alterTable("DROP " + SqlNames.quoteName(name));
    }
  }

  private static ColumnDefinition getColumn(Map<String, ColumnDefinition> columns, String name) {
    ColumnDefinition definition = columns.get(name);
    if (definition == null) {
      throw createRefusal("column=" + name + " is not among columns=" + columns.keySet());
    }
    return definition;
  }

  /** Names {@code subject} in an error that its SQL causes. */
  private static <R> R runTrial(String subject, ScratchTable.Trial<R> trial) throws SQLException {
    try {
      return trial.runTrial();
    } catch (SQLException e) {
      throw createRefusal(subject, e);
    }
  }

  /** Throws {@code error} itself if a retry can succeed. */
  static PhasegateException createRefusal(String subject, SQLException error) throws SQLException {
    PhasegateException failure = SqlErrors.createRefusal(error);
    if (failure.isRetryable()) {
      throw error;
    }
    return createRefusal(
        subject
            + ": "
            + failure
                .getFailure()
                .getMessage()
                .replaceAll("(column )?generation expression", "the expression"));
  }

  private static PhasegateException createRefusal(String message) {
    return new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
  }
}
