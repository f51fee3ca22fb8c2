package io.phasegate.cli;

import java.util.Random;
import java.util.function.Supplier;

/**
 * Creates scripts for {@link ReferenceDatabaseTest} whose names often collide with a hidden column.
 * The reference database rejects the invalid ones.
 */
record RandomSql(Random random) {
  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  private String sometimes(int inverseProbability, Supplier<String> createText) {
    return random.nextInt(inverseProbability) == 0 ? createText.get() : "";
  }

  private String createValue(int depth) {
    return switch (random.nextInt(depth > 0 ? 10 : 7)) {
      case 0, 1, 2 -> choose("name", "fax", "phone", "email", "\"name\"", "FAX");
      case 3 ->
          choose("a.", "b.", "items.", "sellers.", "public.items.", "(a).")
              + choose("name", "fax", "phone", "email");
      case 4 ->
          choose("'Ann'", "'sf1'", "NULL", "y", "(a.xmin = a.xmin)::text", "(tableoid > 0)::text");
      case 5 ->
          choose(
                  "to_json(%s)::text",
                  "to_jsonb(%s.*)::text",
                  "ROW(%s.*)::text",
                  "(1, %s.*)::text",
                  "%s::text",
                  "(%s.*)::text",
                  "(%s IS NULL)::text",
                  "concat(1, %s.*)",
                  "(SELECT to_json(z)::text FROM (SELECT DISTINCT %s AS z) q)",
                  "(SELECT z::text FROM (SELECT %s UNION ALL SELECT NULL LIMIT 1) q (z))",
                  "to_json(NULLIF(%s, NULL))::text",
                  "%s::text || get_item(1)::text")
              .formatted(choose("a", "a", "b", "items"));
      case 6 -> "coalesce(" + choose("name", "fax") + ", 'x')";
      default ->
          "(SELECT %s(%s)%s)"
              .formatted(choose("min", "max"), createValue(depth - 1), createBody(depth - 1));
    };
  }

  private String createList() {
    return choose("*", "*", "a.*", "DISTINCT *", "*, 1 AS one", "(a).*", "items.*", "0 zero, b.*");
  }

  private String createSource(int depth) {
    String table =
        choose("items", "items", "sellers", "sellers", "public.items", "events", "events_low");
    String alias = choose(" a", " a", " b", " AS a", " a (x, y)");
    return switch (random.nextInt(depth > 0 ? 10 : 6)) {
      case 0, 1 -> table;
      case 2, 3 -> table + alias;
      case 4 -> "(TABLE " + table + ")" + alias;
      case 5 -> choose("ONLY items", "list_items()", "items *") + choose("", alias);
      case 6, 7 ->
          "%s(SELECT %s%s)%s"
              .formatted(
                  choose("", "LATERAL "),
                  choose(createList(), createValue(0) + " AS name"),
                  createBody(depth - 1),
                  alias);
      default -> {
        String join =
            createSource(0)
                + choose(
                        " NATURAL JOIN %s",
                        " JOIN %s USING (id)", " CROSS JOIN %s", " LEFT JOIN %s ON %s = %s")
                    .formatted(createSource(depth - 1), createValue(0), createValue(0));
        yield random.nextInt(4) == 0 ? "(" + join + ")" + choose("", alias) : join;
      }
    };
  }

  private String createCondition(int depth) {
    return switch (random.nextInt(depth > 0 ? 6 : 4)) {
      case 0, 1 -> "true";
      case 2, 3 -> createValue(depth) + choose(" = ", " > ", " IS DISTINCT FROM ") + createValue(0);
      case 4 -> "EXISTS (SELECT " + choose("", "*", "1") + createBody(depth - 1) + ")";
      default -> createValue(0) + " IN (SELECT " + createValue(0) + createBody(depth - 1) + ")";
    };
  }

  private String createBody(int depth) {
    return " FROM "
        + createSource(depth)
        + sometimes(5, () -> ", " + createSource(0))
        + " WHERE "
        + createCondition(depth);
  }

  private String createQuery() {
    return switch (random.nextInt(7)) {
      case 0, 1 -> "SELECT " + createValue(1) + createBody(2);
      case 2 -> "SELECT " + createList() + createBody(2);
      case 3 ->
          "WITH %s AS (SELECT %s%s) SELECT %s FROM %s"
              .formatted(
                  choose("w", "items"),
                  createList(),
                  createBody(1),
                  choose(createValue(1), "*"),
                  choose("w", "items") + choose("", " a", " a (x, y)"));
      case 4 ->
          "SELECT %s AS %s, count(*)%s GROUP BY %s"
              .formatted(
                  createValue(0),
                  choose("name", "fax"),
                  createBody(1),
                  choose("1", "name", "fax", "a.id"));
      case 5 ->
          "SELECT %s%s %s SELECT %s%s"
              .formatted(
                  createList(),
                  createBody(1),
                  choose("UNION", "EXCEPT", "INTERSECT ALL"),
                  createList(),
                  createBody(0));
      default ->
          "SELECT " + createList() + createBody(1) + " ORDER BY 2 DESC FETCH FIRST ROW WITH TIES";
    };
  }

  private String createWrite(String target) {
    String column = target.equals("items") ? "email" : "name";
    return switch (random.nextInt(5)) {
      case 0, 1 ->
          "UPDATE %s a SET %s = %s WHERE %s"
              .formatted(target, column, createValue(1), createCondition(2));
      case 2 ->
          "DELETE FROM %s%s%s WHERE %s"
              .formatted(
                  target,
                  choose("", " a"),
                  sometimes(2, () -> " USING " + createSource(0)),
                  createCondition(2));
      case 3 ->
          "INSERT INTO %s AS a (id, %s) SELECT 1, max(%s)%s ON CONFLICT (id) DO UPDATE SET %2$s = excluded.%2$s || %s"
              .formatted(target, column, createValue(0), createBody(1), createValue(0));
      default ->
          "MERGE INTO %s a USING (SELECT max(%s) AS y%s) b ON a.id = 1 WHEN MATCHED THEN UPDATE SET %s = %s"
              .formatted(target, createValue(0), createBody(1), column, createValue(1));
    };
  }

  String createScript() {
    String target = choose("items", "sellers");
    String check = " | TABLE " + target;
    return switch (random.nextInt(14)) {
      case 0, 1, 2, 3, 4, 5 -> createQuery();
      case 6, 7 -> choose("", "SET LOCAL a.b = 1; ") + createWrite(target) + check;
      case 8 -> "DO $$ BEGIN " + createWrite(target) + "; END $$" + check;
      case 9 ->
          choose("%s", "WITH w AS (%s) SELECT to_json(w)::text FROM w")
              .formatted(
                  "UPDATE %s a SET id = id WHERE %s RETURNING %s"
                      .formatted(target, createCondition(1), choose("*", "a.*", createValue(1))));
      case 10 ->
          "INSERT INTO items SELECT 7, max(%s), min(%s)%s | SELECT id, phone, email FROM items"
              .formatted(createValue(0), createValue(0), createBody(1));
      case 11 -> "CREATE TEMP " + choose("TABLE", "VIEW") + " r AS " + createQuery() + " | TABLE r";
      case 12 ->
          "CREATE TEMP TABLE r AS SELECT %s%s | DELETE FROM items | INSERT INTO items TABLE r | SELECT id, phone, email FROM items"
              .formatted(createList(), createBody(1));
      default ->
          "CREATE TEMP TABLE r AS SELECT %s%s | INSERT INTO r VALUES (7, NULL, 'e7') | TABLE r"
              .formatted(createList(), createBody(1));
    };
  }
}
