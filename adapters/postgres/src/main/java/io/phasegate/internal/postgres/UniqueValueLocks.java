package io.phasegate.internal.postgres;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Serializes the writers of a new value while a unique index has a copy. ON CONFLICT names one of
 * the two, so the loser of a race would otherwise violate the other.
 */
final class UniqueValueLocks {
  private UniqueValueLocks() {}

  /** Returns PL/pgSQL for a BEFORE trigger. */
  static List<String> listStatements(ColumnPlan plan) {
    return plan.replacedObjects().stream()
        .filter(
            index ->
                !index.uniqueKeys().isEmpty()
                    && plan.objects().stream()
                        .anyMatch(copy -> copy.finalName().equals(index.finalName())))
        .map(UniqueValueLocks::formatStatement)
        .toList();
  }

  /** A value that exists is not locked, because ON CONFLICT DO NOTHING would wait for nobody. */
  private static String formatStatement(TableObject index) {
    boolean areNullsEqual = index.definition().text().contains(" NULLS NOT DISTINCT");
    List<String> conditions =
        new ArrayList<>(
            List.of(
                "(TG_OP = 'INSERT' OR %s <> %s)"
                    .formatted(formatKey(index, "NEW."), formatKey(index, "OLD."))));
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
      conditions.add("(" + index.predicate().toSql("NEW.") + ")");
      matches.add("(" + index.predicate().toSql("stored.") + ")");
    }
    // The index can belong to one partition, which can be dropped.
    conditions.add(
        "to_regclass(" + SqlNames.quoteLiteral(index.table().toString()) + ") IS NOT NULL");
    return """
        IF %s THEN
          IF NOT EXISTS (SELECT FROM %s stored WHERE %s) THEN
            PERFORM phasegate.lock_unique_value(%s || %s);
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
                .collect(Collectors.joining(", ", "ROW(", ")::text")));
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
