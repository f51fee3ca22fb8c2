package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import org.junit.jupiter.api.Test;

/** What the SQL of each version reads and writes while a table has the columns of several. */
class ColumnConversionTest extends SqlTableFixture {

  private static ColumnChanges convertToMills(ColumnChanges columns) {
    return columns
        .addColumn("mills", "bigint", "price * 1000")
        .dropColumn("price", "mills / 1000.0");
  }

  static ColumnChanges splitName(ColumnChanges columns) {
    return columns
        .addColumn("first", "text", "split_part(name, ' ', 1)")
        .addColumn("last", "text", "substring(name FROM ' (.*)')")
        .dropColumn("name", "first || coalesce(' ' || last, '')");
  }

  @Test
  void convertsOnlyChangedValues() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2), name text, note text); INSERT INTO items VALUES (1, 2, 'Ann Lee')");
    applyChange(columns -> splitName(convertToMills(columns)));
    assertThat(executeSql("SELECT (mills, first, last) FROM items"))
        .containsExactly("(2000,Ann,Lee)");

    executeAs(2, "UPDATE items SET mills = 1234, first = 'Mary Ann'");
    executeAs(1, "UPDATE items SET price = 1.23, name = 'Mary Ann Lee', note = 'as an ORM writes'");
    assertThat(executeSql("SELECT (price, mills, first, last) FROM items"))
        .containsExactly("(1.23,1234,\"Mary Ann\",Lee)");

    executeAs(1, "UPDATE items SET name = 'Bo'");
    assertThat(executeSql("SELECT (mills, first, last) FROM items")).containsExactly("(1234,Bo,)");
  }

  @Test
  void takesDirectionOfInsertFromVersionAlthoughBothColumnsHaveDefaults() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2) DEFAULT 1)");
    applyChange(ColumnConversionTest::convertToMills);

    executeAs(1, "INSERT INTO items (id, price) VALUES (1, DEFAULT), (2, NULL), (3, 5)");
    executeAs(2, "INSERT INTO items (id, mills) VALUES (4, DEFAULT), (5, NULL), (6, 5001)");
    executeSql("SET phasegate.versions = 'items=2'; INSERT INTO items (id, mills) VALUES (7, 20)");

    assertThat(executeSql("SELECT (price, mills) FROM items ORDER BY id"))
        .containsExactly(
            "(1.00,1000)", "(,)", "(5.00,5000)", "(1.00,1000)", "(,)", "(5.00,5001)", "(0.02,20)");
  }

  @Test
  void refusesWritesThatConversionWouldOverwrite() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2) DEFAULT 1); INSERT INTO items VALUES (1)");
    applyChange(ColumnConversionTest::convertToMills);

    assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES (2, 5)"))
        .hasMessageContaining("MISSING_VERSION");
    assertThatThrownBy(() -> executeAs(2, "INSERT INTO items VALUES (2, 5)"))
        .hasMessageContaining("sets column=price of another version");
    assertThatThrownBy(() -> executeAs(1, "INSERT INTO items (id, mills) VALUES (2, 5)"))
        .hasMessageContaining("sets column=mills of another version");
    assertThatThrownBy(() -> executeAs(2, "UPDATE items SET price = 3, mills = 4"))
        .hasMessageContaining("inconsistent values");

    executeSql("ALTER TABLE items ALTER mills SET DEFAULT 9");
    assertThat(executeAs(1, "INSERT INTO items VALUES (2, 5) RETURNING mills"))
        .containsExactly("5000");
  }

  /** A library that reads the columns from the catalog gives NULL to those without a value. */
  @Test
  void convertsInsertThatNamesEveryColumn() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, title text)");
    applyChange(columns -> columns.addColumn("currency", "text", "'USD'"));
    assertThat(
            executeAs(
                1,
                "INSERT INTO items (id, title, currency) VALUES (2, 'b', NULL) RETURNING currency"))
        .containsExactly("USD");
  }

  @Test
  void keepsWritersOwnColumnWhenSharedInputChanges() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, quantity int, total int); INSERT INTO items VALUES (1, 2, 12), (2, 2, 12)");
    applyChange(
        columns ->
            columns
                .addColumn("unit", "int", "total / quantity")
                .dropColumn("total", "unit * quantity"));

    assertThat(executeAs(1, "UPDATE items SET quantity = 3 WHERE id = 1 RETURNING (total, unit)"))
        .containsExactly("(12,4)");
    assertThat(executeAs(2, "UPDATE items SET quantity = 3 WHERE id = 2 RETURNING (total, unit)"))
        .containsExactly("(18,6)");
  }

  @Test
  void convertsMergedColumnsWhenNewValueEqualsItsDerivedValue() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, first text, last text); INSERT INTO items VALUES (1, 'Mary Ann', 'Lee')");
    applyChange(
        columns ->
            columns
                .addColumn("name", "text", "first || ' ' || last")
                .dropColumnAcceptingLoss("first", "split_part(name, ' ', 1)")
                .dropColumnAcceptingLoss("last", "substring(name FROM ' (.*)')"));

    assertThat(executeAs(1, "UPDATE items SET first = 'Mary' RETURNING name"))
        .containsExactly("Mary Lee");
  }

  @Test
  void convertsThroughChainOfVersions() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text NOT NULL); CREATE INDEX by_title ON items (title); INSERT INTO items VALUES (0, 'a b')");
    applyChange(columns -> columns.renameColumn("title", "name"));
    applyChange(ColumnConversionTest::splitName);
    String query = "SELECT concat_ws('/', title, name, first, last) FROM items ORDER BY id";

    executeAs(1, "INSERT INTO items (id, title) VALUES (1, 'a b')");
    executeAs(2, "INSERT INTO items (id, name) VALUES (2, 'a b')");
    executeAs(3, "INSERT INTO items (id, first, last) VALUES (3, 'a', 'b')");
    assertThat(executeSql(query)).hasSize(4).containsOnly("a b/a b/a/b");
    executeAs(1, "UPDATE items SET title = 'c b' WHERE id <= 1");
    executeAs(2, "UPDATE items SET name = 'c b' WHERE id = 2");
    executeAs(3, "UPDATE items SET first = 'c' WHERE id = 3");
    assertThat(executeSql(query)).containsOnly("c b/c b/c/b");

    contractOldestVersion();
    assertThat(executeAs(2, "UPDATE items SET name = 'd' RETURNING first")).containsOnly("d");
    contractOldestVersion();
    assertThat(describeTable())
        .containsExactlyInAnyOrder(
            "id integer NOT NULL",
            "first text NOT NULL",
            "last text",
            "items_pkey PRIMARY KEY (id)",
            "CREATE INDEX by_title ON items USING btree (first, last)");
  }

  @Test
  void runsAroundApplicationTriggersOfEitherVersionAndHidesBackfillFromThem() throws Exception {
    String function =
        "CREATE OR REPLACE FUNCTION normalize_item() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.%1$s := upper(NEW.%1$s); NEW.edits := NEW.edits + 1; RETURN NEW; END'";
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text, edits int DEFAULT 0); INSERT INTO items VALUES (0, 'a');"
            + function.formatted("title")
            + "; CREATE TRIGGER normalize_item BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION normalize_item()");
    applyChange(columns -> columns.renameColumn("title", "name"));
    assertThat(executeSql("SELECT (name, edits) FROM items")).containsExactly("(a,0)");

    assertThat(executeAs(2, "INSERT INTO items (id, name) VALUES (1, 'b') RETURNING (title, name)"))
        .containsExactly("(B,B)");
    assertThat(executeAs(2, "UPDATE items SET name = 'b' RETURNING (title, name)"))
        .containsOnly("(B,B)");
    assertThatThrownBy(this::contractOldestVersion)
        .hasMessageContaining("function normalize_item() depends on column=title");

    executeSql(function.formatted("name"));
    assertThat(
            executeAs(1, "INSERT INTO items (id, title) VALUES (2, 'c') RETURNING (title, name)"))
        .containsExactly("(C,C)");
    assertThat(executeAs(1, "UPDATE items SET title = 'c' RETURNING (title, name)"))
        .containsOnly("(C,C)");
    contractOldestVersion();
    assertThat(executeSql("UPDATE items SET name = 'd' RETURNING name")).containsOnly("D");
  }

  @Test
  void convertsInsertOfFunctionThatSetsItsVersion() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, title text DEFAULT 'none');
        CREATE FUNCTION add_item() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
          SET LOCAL phasegate.versions = 'items=1';
          INSERT INTO items (id, title) VALUES (1, 'a');
          SET LOCAL phasegate.versions = '';
        END $$
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeAs(2, "SELECT add_item()");
    assertThat(executeSql("SELECT name FROM items")).containsExactly("a");
  }

  @Test
  void keepsHiddenValuesOfRowThatMovesToAnotherPartition() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2)) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (price numeric(8,2), id int NOT NULL);
        ALTER TABLE items ATTACH PARTITION high DEFAULT;
        CREATE TRIGGER skip_unchanged BEFORE UPDATE ON items
          FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
        """);
    applyChange(ColumnConversionTest::convertToMills);
    executeAs(2, "INSERT INTO items (id, mills) VALUES (1, 1234), (2, 2345)");

    executeSql(
        """
        SET phasegate.versions = 'items=1';
        UPDATE items SET id = id + 10;
        INSERT INTO items VALUES (3, 3);
        UPDATE items SET price = 3 WHERE id = 3;
        DELETE FROM items WHERE id = 3;
        INSERT INTO items VALUES (3, 5)
        """);
    assertThat(executeSql("SELECT (id, mills) FROM items ORDER BY id"))
        .containsExactly("(3,5000)", "(11,1234)", "(12,2345)");
  }

  @Test
  void convertsUnusualNamesAndTypesWithoutEquality() throws Exception {
    executeSql(
        """
        CREATE TYPE pair AS (a int, b int);
        CREATE TABLE items (id int PRIMARY KEY, "it's ""%s$1?\\" json, amount numeric, couple pair NOT NULL, tags text[]);
        INSERT INTO items VALUES (1, '{"a": 1}', 1.0, (NULL, NULL), '{x,NULL}')
        """);
    applyChange(
        columns ->
            columns
                .renameColumn("it's \"%s$1?\\", "Select ?")
                .renameColumn("amount", "new")
                .renameColumn("couple", "previous")
                .renameColumn("tags", "ä")
                .addColumn(
                    "found",
                    "boolean",
                    "\"it's \"\"%s$1?\\\"::jsonb ? 'a' OR tags[1] = '?''\\$1;'"));
    String columns = "concat_ws('/', \"Select ?\", new, previous, ä, found)";

    assertThat(executeSql("SELECT " + columns + " FROM items"))
        .containsExactly("{\"a\": 1}/1.0/(,)/{x,NULL}/t");
    executeAs(1, "UPDATE items SET \"it's \"\"%s$1?\\\" = '{}', amount = 1.00, couple = (1, NULL)");
    assertThat(executeSql("SELECT " + columns + " FROM items"))
        .containsExactly("{}/1.00/(1,)/{x,NULL}/f");
    contractOldestVersion();
  }

  @Test
  void derivesNoDefaultFromNullDefault() throws Exception {
    executeSql("CREATE TABLE items (title varchar(9) DEFAULT NULL)");
    applyChange(
        columns ->
            columns
                .addColumn("label", "text NOT NULL", "coalesce(title, '?')")
                .dropColumnAcceptingLoss("title", "label"));
    assertThat(describeTable()).contains("label text NOT NULL");
  }

  @Test
  void leavesNoDefaultOnRenamedColumn() throws Exception {
    executeSql("CREATE TABLE items (title varchar(9), price numeric(8,2))");
    applyChange(columns -> columns.renameColumn("title", "name").renameColumn("price", "cost"));
    applyChange(
        columns ->
            columns.addColumn("cents", "bigint", "cost * 100").dropColumn("cost", "cents / 100.0"));
    assertThat(describeTable()).noneMatch(line -> line.contains("DEFAULT"));
  }
}
