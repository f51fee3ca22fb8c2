package io.phasegate.internal.postgres.column;

import io.phasegate.internal.postgres.jdbc.SqlNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Serializes the writers of a new value while a unique index has a copy. ON CONFLICT names one of
 * the two, so the loser of a race would otherwise violate the other.
 */
final class UniqueValueLocks {
  private UniqueValueLocks() {}

  /** Returns PL/pgSQL for a BEFORE trigger of an INSERT or an UPDATE. */
  static List<String> listStatements(ColumnPlan plan) {
    return streamCopiedIndexes(plan)
        .map(
            index ->
                "IF TG_OP = 'UPDATE' AND %s THEN %s END IF;\nIF %s THEN %s END IF;"
                    .formatted(
                        formatIsKeyChanged(index),
                        formatRemoval(index),
                        formatPredicate(index, "NEW."),
                        formatStatement(index)))
        .toList();
  }

  /** Returns PL/pgSQL for a BEFORE trigger of a DELETE. */
  static List<String> listDeleteStatements(ColumnPlan plan) {
    return streamCopiedIndexes(plan).map(UniqueValueLocks::formatRemoval).toList();
  }

  private static Stream<TableObject> streamCopiedIndexes(ColumnPlan plan) {
    return plan.replacedObjects().stream()
        .filter(
            index ->
                !index.uniqueKeys().isEmpty()
                    && plan.objects().stream()
                        .anyMatch(copy -> copy.finalName().equals(index.finalName())));
  }

  /**
   * Shows the writers of the old value that it may cease to exist. Only one row has that value, so
   * this lock adds no wait to those of the row and the index.
   */
  private static String formatRemoval(TableObject index) {
    return """
        IF (CASE WHEN %1$s THEN num_nulls(%2$s) = 0 END) THEN
          IF TG_RELID = to_regclass(%3$s)
              OR to_regclass(%3$s) IN (SELECT relid FROM pg_partition_ancestors(TG_RELID)) THEN
            PERFORM phasegate.lock_unique_value(%4$s);
          END IF;
        END IF;
        """
        .formatted(
            formatPredicate(index, "OLD."),
            index.uniqueKeys().stream()
                .map(key -> key.expression().toSql("OLD."))
                .collect(Collectors.joining(", ")),
            SqlNames.quoteLiteral(index.table().toString()),
            formatRemovedValue(index, "OLD."));
  }

  /** A key's expression can fail for a row outside the predicate. */
  private static String formatIsKeyChanged(TableObject index) {
    return "(CASE WHEN %s THEN %s END) IS DISTINCT FROM (CASE WHEN %s THEN %s END)"
        .formatted(
            formatPredicate(index, "NEW."),
            formatKey(index, "NEW."),
            formatPredicate(index, "OLD."),
            formatKey(index, "OLD."));
  }

  private static String formatRemovedValue(TableObject index, String prefix) {
    return SqlNames.quoteLiteral("removal " + index.table().qualifyName(index.finalName()))
        + " || "
        + formatKey(index, prefix);
  }

  private static String formatPredicate(TableObject index, String prefix) {
    return index.predicate().text().isEmpty()
        ? "true"
        : "(" + index.predicate().toSql(prefix) + ")";
  }

  /**
   * A value that exists is not locked, because ON CONFLICT DO NOTHING would wait for nobody. It
   * counts as new if the search fails: the role may not read the table, or a scan has evaluated the
   * key of a row outside the predicate.
   */
  private static String formatStatement(TableObject index) {
    boolean areNullsEqual = index.definition().text().contains(" NULLS NOT DISTINCT");
    List<String> conditions =
        new ArrayList<>(List.of("(TG_OP = 'INSERT' OR " + formatIsKeyChanged(index) + ")"));
    List<String> matches = new ArrayList<>();
    for (TableObject.UniqueKey key : index.uniqueKeys()) {
      String stored = "(" + key.expression().toSql("stored.") + ")";
      String written = "(" + key.expression().toSql("NEW.") + ")";
      String equality = stored + " " + key.comparison() + " " + written;
      if (areNullsEqual) {
        matches.add("(%s OR %s IS NULL AND %s IS NULL)".formatted(equality, stored, written));
      } else {
        matches.add(equality);
        conditions.add(written + " IS NOT NULL");
      }
    }
    if (!index.predicate().text().isEmpty()) {
      matches.add(0, "(" + index.predicate().toSql("stored.") + ")");
    }
    // The index can belong to one partition, which can be dropped.
    conditions.add(
        "to_regclass(" + SqlNames.quoteLiteral(index.table().toString()) + ") IS NOT NULL");
    return """
        IF %1$s THEN
          BEGIN
            may_be_removed := (SELECT stored.xmax::text <> '0' FROM %2$s stored WHERE %3$s LIMIT 1);
            IF may_be_removed THEN
              PERFORM phasegate.wait_for_unique_value(%6$s);
              may_be_removed := (SELECT false FROM %2$s stored WHERE %3$s LIMIT 1);
            END IF;
          EXCEPTION WHEN insufficient_privilege OR data_exception OR integrity_constraint_violation OR plpgsql_error THEN
            may_be_removed := NULL;
          END;
          IF may_be_removed IS NULL THEN
            PERFORM phasegate.lock_unique_value(%4$s || %5$s);
          END IF;
        END IF;
        """
        .formatted(
            String.join(" AND ", conditions),
            index.table(),
            String.join(" AND ", matches),
            SqlNames.quoteLiteral(index.table().qualifyName(index.finalName())),
            index.uniqueKeys().stream()
                .map(UniqueValueLocks::formatLockedValue)
                .collect(Collectors.joining(", ", "ROW(", ")::text")),
            formatRemovedValue(index, "NEW."));
  }

  /** The type of an extension, such as citext, or a collation can ignore case. */
  private static String formatLockedValue(TableObject.UniqueKey key) {
    String value = key.expression().toSql("NEW.");
    return key.comparison().matches("(COLLATE \"(default|C|POSIX)\" )?OPERATOR\\(pg_catalog\\..*")
        ? value
        : "lower((" + value + ")::text COLLATE \"default\")";
  }

  private static String formatKey(TableObject index, String prefix) {
    return index.uniqueKeys().stream()
        .map(key -> key.expression().toSql(prefix))
        .collect(Collectors.joining(", ", "ROW(", ")::text"));
  }
}
