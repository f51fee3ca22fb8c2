package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlNames;
import io.phasegate.internal.postgres.jdbc.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The statements of each stage of one column change. */
public record ColumnDdl(TableName table, ColumnPlan plan, Layout layout) {
  static final String ATTACH_CHECK_PREFIX = "phasegate_converted_v";

  /**
   * @param leaves for each table that owns an object and still exists, the tables that store its
   *     rows
   */
  record Layout(boolean partitioned, Map<TableName, List<TableName>> leaves) {}

  /** The part of an index or a foreign key that one table without partitions has. */
  public record LeafObject(TableObject object, TableName leaf) {
    public String getName() {
      return object.getNameOn(leaf);
    }
  }

  static ColumnDdl load(Pipeline pipeline, TableName table, ColumnPlan plan) throws SQLException {
    Map<TableName, List<TableName>> leaves =
        new HashMap<>(Map.of(table, table.listLeaves(pipeline)));
    for (TableName owner :
        Stream.of(plan.objects(), plan.recreatedChecks(), plan.rebuild().obsolete())
            .flatMap(List::stream)
            .map(TableObject::table)
            .distinct()
            .toList()) {
      List<TableName> ownerLeaves = owner.listLeaves(pipeline);
      if (!ownerLeaves.isEmpty()) {
        leaves.put(owner, ownerLeaves);
      }
    }
    return new ColumnDdl(
        table, plan, new Layout(!List.of(table).equals(leaves.get(table)), leaves));
  }

  List<String> listColumnAdditions() {
    List<String> statements = new ArrayList<>();
    streamExisting(plan.recreatedChecks())
        .forEach(
            check ->
                statements.add(formatAlteration(check.table(), "DROP CONSTRAINT", check.name())));
    plan.widenedTypes()
        .forEach(
            (name, type) ->
                statements.add(formatAlteration(table, "ALTER", name) + " TYPE " + type));
    streamExisting(plan.recreatedChecks())
        .forEach(
            check -> statements.add(check.formatConstraintAddition(check.table()) + " NOT VALID"));
    for (ColumnPlan.Column column : plan.added()) {
      // The backfill recognizes an unconverted row by NULL, which a domain's default would replace.
      statements.add(
          "%s %s%s DEFAULT NULL"
              .formatted(
                  formatAlteration(table, "ADD", column.name()),
                  column.definition().type(),
                  column.definition().collateClause()));
      if (column.definition().defaultValue().isEmpty()) {
        statements.add(formatAlteration(table, "ALTER", column.name()) + " DROP DEFAULT");
      }
      statements.addAll(listPropertyStatements(table, column));
    }
    statements.addAll(plan.key().listDefaultRemovals(table));
    return statements;
  }

  static List<String> listPropertyStatements(TableName table, ColumnPlan.Column column) {
    List<String> statements = new ArrayList<>();
    if (!column.definition().defaultValue().isEmpty()) {
      statements.add(
          formatAlteration(table, "ALTER", column.name())
              + " SET DEFAULT "
              + column.definition().defaultValue());
    }
    if (!column.definition().comment().isEmpty()) {
      statements.add(
          "COMMENT ON COLUMN %s.%s IS %s"
              .formatted(
                  table,
                  SqlNames.quoteName(column.name()),
                  SqlNames.quoteLiteral(column.definition().comment())));
    }
    return statements;
  }

  /**
   * ATTACH PARTITION fires no trigger, but requires the table's checks. This one passes for every
   * partition, and for another table only if both versions have the values of its rows.
   */
  List<String> listAttachCheckAdditions() {
    if (!hasAttachCheck()) {
      return List.of();
    }
    List<String> conditions = new ArrayList<>();
    for (ColumnPlan.Column column :
        Stream.concat(plan.added().stream(), plan.dropped().stream()).toList()) {
      conditions.add(
          "(%s IS DISTINCT FROM NULL OR (%s) IS NOT DISTINCT FROM NULL)"
              .formatted(SqlNames.quoteName(column.name()), column.value().toSql()));
    }
    // A default fills a column too, so one of the two versions must follow from the other.
    for (ColumnPlan.Column column : plan.dropped()) {
      if (plan.keepsValue(column)) {
        conditions.add(
            "NOT (%s AND (%s))"
                .formatted(
                    column.formatDiffersFrom(column.castValue()),
                    plan.listInputs(column).stream()
                        .map(input -> input.formatDiffersFrom(input.castValue()))
                        .reduce((first, second) -> first + " OR " + second)
                        .orElse("true")));
      }
    }
    return List.of(
        "%s CHECK ((pg_partition_root(tableoid::regclass) = to_regclass(%s)) IS TRUE OR %s) NOT VALID"
            .formatted(
                formatAlteration(table, "ADD CONSTRAINT", ATTACH_CHECK_PREFIX + plan.version()),
                SqlNames.quoteLiteral(table.toString()),
                String.join(" AND ", conditions)));
  }

  private boolean hasAttachCheck() {
    return layout.partitioned() && !(plan.added().isEmpty() && plan.dropped().isEmpty());
  }

  /** A partitioned index cannot be built concurrently, so each leaf gets its own first. */
  List<LeafObject> listLeafIndexes() {
    return streamExisting(plan.objects())
        .filter(TableObject::hasIndex)
        .flatMap(this::streamLeafObjects)
        .toList();
  }

  /** Returns what is added as NOT VALID. A partitioned table cannot have such a foreign key. */
  List<LeafObject> listUnvalidatedConstraints() {
    return streamExisting(plan.objects())
        .filter(object -> !object.hasIndex())
        .flatMap(
            object ->
                object.kind() == TableObject.Kind.FOREIGN_KEY
                    ? streamLeafObjects(object)
                    : Stream.of(new LeafObject(object, object.table())))
        .toList();
  }

  public static String formatIndexBuild(LeafObject index) {
    return index.object().formatIndexCreation(index.leaf(), "CONCURRENTLY");
  }

  static String formatConstraintAddition(LeafObject constraint) {
    return constraint.object().formatConstraintAddition(constraint.leaf()) + " NOT VALID";
  }

  /** These block no writer. One statement validates all checks of a table in one scan. */
  List<String> listValidations() {
    List<String> statements = new ArrayList<>(listRecreatedCheckValidations());
    listUnvalidatedConstraints().stream()
        .collect(
            Collectors.groupingBy(
                LeafObject::leaf,
                LinkedHashMap::new,
                Collectors.mapping(
                    constraint -> "VALIDATE CONSTRAINT " + SqlNames.quoteName(constraint.getName()),
                    Collectors.joining(", "))))
        .forEach((leaf, actions) -> statements.add("ALTER TABLE " + leaf + " " + actions));
    String columns =
        plan.listNewTypeColumns().stream()
            .map(SqlNames::quoteName)
            .collect(Collectors.joining(", "));
    if (!columns.isEmpty()) {
      statements.add("ANALYZE " + table + " (" + columns + ")");
    }
    return statements;
  }

  /** Runs {@code validation} with the plans that suit a scan of the whole table. */
  static void commitValidation(Pipeline pipeline, String validation) throws SQLException {
    for (String method : List.of("enable_seqscan", "enable_hashjoin", "enable_mergejoin")) {
      pipeline.addSetting(method, "on");
    }
    pipeline.addStatement(Sql.ofVerbatim(validation));
    pipeline.commit();
  }

  List<String> listRecreatedCheckValidations() {
    return streamExisting(plan.recreatedChecks())
        .map(check -> formatAlteration(check.table(), "VALIDATE CONSTRAINT", check.name()))
        .toList();
  }

  /** These read no row, because they use the built indexes and the validated constraints. */
  List<String> listCompletions() {
    List<String> statements = new ArrayList<>();
    streamExisting(plan.rebuild().obsolete()).flatMap(this::streamDrops).forEach(statements::add);
    for (TableObject object : streamExisting(plan.objects()).toList()) {
      TableName owner = object.table();
      if (object.kind() == TableObject.Kind.UNIQUE_CONSTRAINT) {
        streamLeafObjects(object)
            .forEach(
                index ->
                    statements.add(
                        formatAlteration(index.leaf(), "ADD CONSTRAINT", index.getName())
                            + " UNIQUE USING INDEX "
                            + SqlNames.quoteName(index.getName())));
      }
      if (object.kind() == TableObject.Kind.NOT_NULL) {
        statements.add(
            formatAlteration(owner, "ALTER", object.listColumns().get(0)) + " SET NOT NULL");
        statements.add(formatAlteration(owner, "DROP CONSTRAINT", object.name()));
      } else if (object.kind() != TableObject.Kind.CHECK
          && !List.of(owner).equals(layout.leaves().get(owner))) {
        statements.add(
            object.isConstraint()
                ? object.formatConstraintAddition(owner)
                : object.formatIndexCreation(owner, ""));
      }
    }
    return statements;
  }

  /**
   * Drops the old columns, runs {@code settings}, and gives the copies that {@code exists} selects
   * the original names.
   */
  List<String> listContractStatements(List<String> settings, Predicate<TableObject> exists) {
    List<String> statements = new ArrayList<>(listColumnDrops(plan.dropped()));
    statements.addAll(settings);
    statements.addAll(listForeignKeyAlterations(exists, "IMMEDIATE"));
    streamExisting(plan.objects())
        .filter(object -> object.kind() != TableObject.Kind.NOT_NULL)
        .filter(exists)
        .map(
            object ->
                (object.hasIndex()
                        ? "ALTER INDEX " + object.table().qualifyName(object.name()) + " RENAME"
                        : formatAlteration(object.table(), "RENAME CONSTRAINT", object.name()))
                    + " TO "
                    + SqlNames.quoteName(object.finalName()))
        .forEach(statements::add);
    return statements;
  }

  /** Sets when the copies of DEFERRABLE foreign keys are checked. */
  List<String> listForeignKeyAlterations(Predicate<TableObject> exists, String mode) {
    return streamExisting(plan.objects())
        .filter(TableObject::isDeferredOnRequest)
        .filter(exists)
        .map(
            key ->
                formatAlteration(key.table(), "ALTER CONSTRAINT", key.name())
                    + " DEFERRABLE INITIALLY "
                    + mode)
        .toList();
  }

  /** Drops the new columns, and the copies that do not go with them. */
  List<String> listUndoStatements() {
    List<String> statements =
        new ArrayList<>(plan.key().listDefaultRestorations(table, /* isContract= */ false));
    streamExisting(plan.objects())
        .filter(object -> !object.usesAny(ColumnPlan.listNames(plan.added())))
        .flatMap(this::streamDrops)
        .forEach(statements::add);
    statements.addAll(listColumnDrops(plan.added()));
    return statements;
  }

  /** The indexes of the leaves may not be attached to that of their root yet. */
  private Stream<String> streamDrops(TableObject object) {
    return object.isConstraint()
        ? Stream.of(formatAlteration(object.table(), "DROP CONSTRAINT IF EXISTS", object.name()))
        : Stream.concat(
                Stream.of(new LeafObject(object, object.table())), streamLeafObjects(object))
            .distinct()
            .map(index -> "DROP INDEX IF EXISTS " + index.leaf().qualifyName(index.getName()));
  }

  private List<String> listColumnDrops(List<ColumnPlan.Column> columns) {
    List<String> statements = new ArrayList<>();
    if (hasAttachCheck()) {
      statements.add(
          formatAlteration(
              table, "DROP CONSTRAINT IF EXISTS", ATTACH_CHECK_PREFIX + plan.version()));
    }
    columns.forEach(column -> statements.add(formatAlteration(table, "DROP", column.name())));
    return statements;
  }

  private Stream<TableObject> streamExisting(List<TableObject> objects) {
    return objects.stream().filter(object -> layout.leaves().containsKey(object.table()));
  }

  private Stream<LeafObject> streamLeafObjects(TableObject object) {
    return layout.leaves().getOrDefault(object.table(), List.of()).stream()
        .map(leaf -> new LeafObject(object, leaf));
  }

  private static String formatAlteration(TableName target, String action, String name) {
    return "ALTER TABLE " + target + " " + action + " " + SqlNames.quoteName(name);
  }
}
