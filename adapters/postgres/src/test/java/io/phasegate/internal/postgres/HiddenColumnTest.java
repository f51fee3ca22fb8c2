package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write does to the columns that its version lacks. */
class HiddenColumnTest extends SqlTableFixture {
  private static void executeTransaction(int version, String sql) throws SQLException {
    executeSql("SET phasegate.versions = 'items=" + version + "';" + sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM items; INSERT INTO items VALUES (2, 'b'), (1, 'a')",
        "WITH deleted AS (DELETE FROM items RETURNING id, title) INSERT INTO items TABLE deleted",
        "DELETE FROM items; SAVEPOINT s; INSERT INTO items VALUES (1, 'a'); ROLLBACK TO s; INSERT INTO items VALUES (1, 'a'), (2, 'b')",
        "DELETE FROM items; INSERT INTO items VALUES (1, 'a'); DELETE FROM items; INSERT INTO items VALUES (1, 'a'), (2, 'b')"
      })
  void keepsValuesOfRowThatTransactionDeletesAndInserts(String statements) throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text, twice int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO items VALUES (1, 'a'), (2, 'b')");
    applyChange(
        columns -> columns.renameColumn("title", "name").addColumn("tags", "text[]", "'{}'"));
    applyChange(columns -> columns.addColumn("size", "int", "length(name)"));
    executeAs(3, "UPDATE items SET tags = '{gift}', size = NULL WHERE id = 1");

    executeTransaction(1, "BEGIN;" + statements + "; COMMIT");
    assertThat(executeSql("SELECT (name, tags, size) FROM items ORDER BY id"))
        .containsExactly("(a,{gift},)", "(b,{},1)");
    assertThat(executeSql("SELECT count(*) FROM phasegate.deleted_rows")).containsExactly("0");
  }

  @Test
  void keepsOldValueOfPartitionedRowThatNewBuildDeletesAndInserts() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int PRIMARY KEY, alias text) PARTITION BY LIST (id);
        CREATE TABLE rest (alias text, id int NOT NULL);
        ALTER TABLE items ATTACH PARTITION rest DEFAULT;
        INSERT INTO items VALUES (1, 'own')
        """);
    applyChange(columns -> columns.dropColumnAcceptingLoss("alias", "NULL"));
    executeTransaction(2, "DELETE FROM items; INSERT INTO items (id) VALUES (1)");
    assertThat(executeSql("SELECT alias FROM items")).containsExactly("own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM items; INSERT INTO items VALUES (2, 'a')",
        "BEGIN; DELETE FROM items; COMMIT; INSERT INTO items VALUES (1, 'a')",
        "SET phasegate.versions = 'items=2'; DELETE FROM items; INSERT INTO items VALUES (1, 'a')"
      })
  void givesNewRowNoValueOfDeletedRow(String statements) throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, title text); INSERT INTO items VALUES (1, 'a')");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "UPDATE items SET note = 'gift'");

    executeTransaction(1, statements);
    assertThat(executeSql("SELECT note IS NULL FROM items")).containsExactly("t");
    assertThat(executeSql("SELECT count(*) FROM phasegate.deleted_rows")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", "NOT NULL UNIQUE"})
  void convertsReinsertedRowLikeUpdatedOne(String key) throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int %s, title text, price int);
        CREATE FUNCTION capitalize() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.title := upper(NEW.title); RETURN NEW; END';
        CREATE TRIGGER capitalize BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION capitalize()
        """
            .formatted(key));
    applyChange(
        columns ->
            columns
                .addColumn("slug", "text", "lower(title)")
                .addColumn("size", "int", "length(title)")
                .addColumn("cents", "int", "price * 100")
                .dropColumn("price", "cents / 100"));
    executeAs(
        2,
        "INSERT INTO items (id, title, slug, size, cents) SELECT generate_series(1, 4), 'A', 'own', 1, 199");

    executeAs(1, "UPDATE items SET title = 'abc', price = id WHERE id = 1");
    executeAs(1, "UPDATE items SET title = 'abc', price = 5 WHERE id = 2");
    executeTransaction(
        1, "DELETE FROM items WHERE id > 2; INSERT INTO items VALUES (3, 'abc', 1), (4, 'abc', 5)");

    assertThat(executeSql("SELECT (title, slug, size, cents) FROM items ORDER BY id"))
        .containsExactly(
            "(ABC,own,3,199)", "(ABC,own,3,500)", "(ABC,own,3,199)", "(ABC,own,3,500)");
  }

  private void createKeylessRows() throws Exception {
    executeSql("CREATE TABLE items (title text)");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES ('a', 'gift'), ('b', NULL), ('b', NULL), ('c', 'x')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ('new'), ('c'), ('b'), ('a') | (a,gift) (b,) (c,x) (new,)
          ('b'), ('b'), ('a')          | (a,gift) (b,) (b,)
          """)
  void keepsValuesOfKeylessRowsThatAreInsertedUnchanged(String values, String expectedRows)
      throws Exception {
    createKeylessRows();
    executeTransaction(1, "DELETE FROM items; INSERT INTO items VALUES " + values);
    assertThat(executeSql("SELECT items FROM items ORDER BY 1"))
        .containsExactly(expectedRows.split(" ", -1));
    assertThat(executeSql("SELECT count(*) FROM phasegate.deleted_rows")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM items WHERE title = 'a'; INSERT INTO items VALUES ('edited')",
        "INSERT INTO items VALUES ('edited'); DELETE FROM items WHERE title = 'a'",
        "WITH deleted AS (DELETE FROM items WHERE title = 'a') INSERT INTO items VALUES ('a')",
        "UPDATE items SET title = 'a'; DELETE FROM items; INSERT INTO items VALUES ('a')"
      })
  void refusesReplacementOfKeylessRowThatHasHiddenValue(String statements) throws Exception {
    createKeylessRows();
    assertThatThrownBy(() -> executeTransaction(1, statements)).hasMessageContaining("has no key");
    assertThat(executeSql("SELECT note FROM items WHERE title = 'a'")).containsExactly("gift");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM items WHERE title = 'b'; INSERT INTO items VALUES ('b')",
        "UPDATE items SET title = 'b' WHERE title = 'c'"
      })
  void deletesKeylessRowAfterWriteThatAddsNoRow(String statements) throws Exception {
    executeSql(
        "CREATE TABLE items (title text) PARTITION BY LIST (title); CREATE TABLE b PARTITION OF items FOR VALUES IN ('b'); CREATE TABLE rest PARTITION OF items DEFAULT");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES ('a', 'gift'), ('b', NULL), ('c', 'x')");
    executeTransaction(1, statements + "; DELETE FROM items WHERE title = 'a'");
    assertThat(executeSql("SELECT note FROM items")).containsExactlyInAnyOrder(null, "x");
  }

  @Test
  void refusesOnlyInsertThatPrecedesDeleteOfSameDeferrableKey() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY INITIALLY DEFERRED, title text)");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES (1, 'a', 'gift'), (2, 'b', 'x')");
    assertThatThrownBy(
            () ->
                executeTransaction(
                    1, "INSERT INTO items VALUES (1, 'c'); DELETE FROM items WHERE title = 'a'"))
        .hasMessageContaining("before it deletes that row");
    executeTransaction(
        1,
        "INSERT INTO items VALUES (3, 'c'); DELETE FROM items WHERE id < 3; INSERT INTO items VALUES (1, 'd')");
    assertThat(executeSql("SELECT items FROM items ORDER BY id"))
        .containsExactly("(1,d,gift)", "(3,c,)");
  }

  @ParameterizedTest
  @CsvSource({
    "citext, Ann, ann, anne",
    "text COLLATE caseless, Ann, ann, anne",
    "amount, 1.0, 1.00, -1.0",
    "real, 0, -0, 1",
    "interval, 1 day, 24 hours, 25 hours",
    "bpchar, a, 'a ', A",
    "timestamptz, 2020-01-01 00:00+00, 2020-01-01 01:00+01, 2020-01-01 00:00+01",
    "numeric[], '{1.0,NULL}', '{1.00,NULL}', '{-1.0,NULL}'",
    "amount[], '{{1.0},{2}}', '{{1},{2.0}}', '{1.0,2}'",
    "varchar[] COLLATE caseless, {Ann}, {ann}, {anne}",
    "numrange, '[1.0,2)', '[1,2.00)', '[1.0,2]'",
    "tstzmultirange, '{[2020-01-01 00:00+00,)}', '{[2020-01-01 01:00+01,)}', {}",
    "line_key, '(Ann,{1.0},small)', '(ann,{1},small)', '(Ann,{1.0},large)'",
    "line_key[], '{\"(a,{1.0},)\"}', '{\"(A,{1},)\"}', '{\"(a,{10},)\"}'",
    "line_key[], '{\"(,,)\"}', '{\"(,,)\"}', {NULL}",
    "jsonb, '{\"a\": [10.0, 0.050]}', '{\"a\": [10, 0.05]}', '{\"a\": [1, 0.05]}'",
    "jsonb, '[\"\\\"1.0\", 2.0]', '[\"\\\"1.0\", 2]', '[\"\\\"1\", 2]'"
  })
  void recognizesEqualKeyInOtherNotation(String type, String key, String equalKey, String otherKey)
      throws Exception {
    executeSql(
        """
        CREATE EXTENSION citext; CREATE DOMAIN amount AS numeric;
        CREATE TYPE size AS ENUM ('small', 'large'); CREATE TYPE line_key AS (name citext, element numeric[], size size);
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE items (id %s, title text, PRIMARY KEY (id) INCLUDE (title))
        """
            .formatted(type));
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES ('%s', 'a', 'gift')".formatted(key));
    executeTransaction(
        1,
        "DELETE FROM items; SET LOCAL TimeZone = 'Asia/Tokyo'; INSERT INTO items VALUES ('%s', 'other'), ('%s', 'equal')"
            .formatted(otherKey, equalKey));
    assertThat(executeSql("SELECT (title, note) FROM items ORDER BY title"))
        .containsExactly("(equal,gift)", "(other,)");
  }

  @Test
  void keepsNotationOfKeysInTransactionThatSpansUpgrade() throws Exception {
    executeSql("CREATE TABLE items (id numeric[] PRIMARY KEY)");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES ('{1.0}', 'gift')");
    // The entry of the DELETE and the cached query are those of cluster version 1.
    executeTransaction(
        1,
        """
        SET LOCAL phasegate.key_query = '1.5:1{note}'; DELETE FROM items;
        SELECT phasegate.store_deleted_row('items'::regclass, '1({1.0})', '{former}');
        INSERT INTO items VALUES ('{1.0}')
        """);
    assertThat(executeSql("SELECT note FROM items")).containsExactly("former");
  }

  @Test
  void replacesKeylessRowWhoseLossIsAccepted() throws Exception {
    executeSql("CREATE TABLE items (title text, alias text); INSERT INTO items VALUES ('a', 'x')");
    applyChange(columns -> columns.dropColumnAcceptingLoss("alias", "NULL"));
    executeTransaction(2, "DELETE FROM items; INSERT INTO items (title) VALUES ('b')");
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(b,)");
  }

  @Test
  void keepsValueOfRowThatMovesToKeyOfDeletedRow() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF items FOR VALUES IN (1); CREATE TABLE rest PARTITION OF items DEFAULT");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES (1, 'moved'), (2, 'deleted')");

    executeTransaction(1, "DELETE FROM items WHERE id = 2; UPDATE items SET id = 2");
    assertThat(executeSql("SELECT note FROM items")).containsExactly("moved");
  }

  @Test
  void writesRowWhoseConversionFails() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, title text)");
    applyChange(columns -> columns.addColumn("number", "int", "title::int"));
    executeAs(2, "INSERT INTO items VALUES (1, 'a', 0), (2, 'b', 0)");

    assertThat(executeAs(1, "UPDATE items SET title = '7' WHERE id = 2 RETURNING number"))
        .containsExactly("0");
    executeAs(1, "DELETE FROM items WHERE id = 1");
    executeSql("DELETE FROM items WHERE id = 2");
    assertThat(executeSql("SELECT id FROM items")).isEmpty();
  }

  @Test
  void replacesRowsInConcurrentSerializableTransactions() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE one PARTITION OF items FOR VALUES IN (1); CREATE TABLE two PARTITION OF items DEFAULT");
    applyChange(columns -> columns.addColumn("note", "text", "NULL"));
    executeAs(2, "INSERT INTO items VALUES (1, 'a'), (2, 'b')");

    try (Connection first =
            POSTGRES.database.beginTransaction("SERIALIZABLE", tagStatement(1, "DELETE FROM one"));
        Connection second =
            POSTGRES.database.beginTransaction(
                "SERIALIZABLE", tagStatement(1, "DELETE FROM two"))) {
      TestDatabase.executeSql(first, tagStatement(1, "INSERT INTO one VALUES (1)"));
      TestDatabase.executeSql(second, tagStatement(1, "INSERT INTO two VALUES (2)"));
      TestDatabase.executeSql(first, "COMMIT");
      TestDatabase.executeSql(second, "COMMIT");
    }
    assertThat(executeSql("SELECT note FROM items ORDER BY id")).containsExactly("a", "b");
  }

  @Test
  void resetsOnlyHiddenInputThatContradictsOldBuildsEdit() throws Exception {
    executeSql("CREATE TABLE items (price int, stock int); INSERT INTO items VALUES (20)");
    applyChange(
        columns ->
            columns
                .addColumn("cents", "int", "price * 100")
                .addColumn("discount", "int", "0")
                .addColumn("minimum", "int", "0")
                .dropColumn("price", "greatest(cents - discount, minimum) / 100"));
    String returning = " RETURNING (price, cents, discount, minimum)";

    assertThat(executeAs(2, "UPDATE items SET discount = 300, minimum = 500" + returning))
        .containsExactly("(17,2000,300,500)");
    assertThat(executeAs(1, "UPDATE items SET price = 17, stock = 1" + returning))
        .containsExactly("(17,2000,300,500)");
    assertThat(executeAs(1, "UPDATE items SET price = 25" + returning))
        .containsExactly("(25,2500,0,500)");
    executeAs(2, "UPDATE items SET discount = 300");
    assertThat(executeAs(1, "UPDATE items SET price = 4" + returning))
        .containsExactly("(4,400,0,0)");
  }

  @Test
  void resetsHiddenInputThatContradictsNewBuildsEdit() throws Exception {
    executeSql("CREATE TABLE items (price int, discount int); INSERT INTO items VALUES (20, 3)");
    applyChange(
        columns ->
            columns
                .addColumn("cents", "int", "(price - discount) * 100")
                .dropColumnAcceptingLoss("price", "cents / 100")
                .dropColumnAcceptingLoss("discount", "0"));

    assertThat(executeAs(2, "UPDATE items SET cents = 1700 RETURNING (price, discount)"))
        .containsExactly("(20,3)");
    assertThat(executeAs(2, "UPDATE items SET cents = 2500 RETURNING (price, discount)"))
        .containsExactly("(25,0)");
  }

  @Test
  void keepsWrittenValueWhenOldBuildEditsItsSource() throws Exception {
    executeSql(
        "CREATE TABLE items (id int, city text); INSERT INTO items VALUES (1, 'Rome'), (2, 'Rome')");
    applyChange(columns -> columns.addColumn("shipping_city", "text", "city"));
    executeAs(2, "UPDATE items SET shipping_city = 'Oslo' WHERE id = 1");

    executeAs(1, "UPDATE items SET city = 'Milan'");
    assertThat(executeSql("SELECT shipping_city FROM items ORDER BY id"))
        .containsExactly("Oslo", "Milan");
  }

  @Test
  void derivesColumnForOldWriterOfRewrittenTriggerAndView() throws Exception {
    executeSql("CREATE TABLE items (email text); INSERT INTO items VALUES ('A')");
    applyChange(
        columns ->
            columns.renameColumn("email", "address").addColumn("key", "text", "lower(email)"));
    executeSql(
        """
        CREATE VIEW accounts AS SELECT address AS email FROM items;
        CREATE FUNCTION trim_address() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.address := trim(NEW.address); RETURN NEW; END';
        CREATE TRIGGER trim_address BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION trim_address()
        """);

    assertThat(executeAs(1, "UPDATE items SET email = 'B ' RETURNING key")).containsExactly("b");
    executeAs(1, "UPDATE accounts SET email = 'C '");
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(C,C,c)");
    executeAs(2, "UPDATE items SET key = 'own'");
    executeAs(1, "UPDATE accounts SET email = 'D '");
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(D,D,own)");
    assertThat(executeAs(1, "INSERT INTO items VALUES ('E ') RETURNING key")).containsExactly("e");
  }

  @Test
  void resetsHiddenInputForWhichDownFails() throws Exception {
    executeSql(
        "CREATE DOMAIN amount AS int CHECK (VALUE >= 0); CREATE TABLE items (price amount); INSERT INTO items VALUES (10)");
    applyChange(
        columns ->
            columns
                .addColumn("list", "int", "price")
                .addColumn("discount", "int", "0")
                .dropColumn("price", "list - discount"));
    executeAs(2, "UPDATE items SET discount = 3");
    assertThat(executeAs(1, "UPDATE items SET price = 2 RETURNING items"))
        .containsExactly("(2,2,0)");
  }

  @Test
  void takesVersionFromEachStatementOfTransaction() throws Exception {
    executeSql("CREATE TABLE items (title text); CREATE VIEW titles AS TABLE items");
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql(
        String.join(
            ";",
            tagStatement(1, "INSERT INTO items (title) VALUES ('a')"),
            tagStatement(2, "INSERT INTO items (name) VALUES ('b'), (NULL)"),
            tagStatement(2, "INSERT INTO titles VALUES ('c')")));
    assertThat(executeSql("SELECT items FROM items"))
        .containsExactly("(a,a)", "(b,b)", "(,)", "(c,c)");
  }

  @Test
  void insertsThroughViewOfOtherVersion() throws Exception {
    executeSql(
        "CREATE TABLE items (id int, title text DEFAULT 'none'); CREATE VIEW titles AS SELECT id, title AS label FROM items; CREATE VIEW \"Outer\" AS TABLE titles");
    applyChange(
        columns -> columns.renameColumn("title", "name").addColumn("size", "int", "length(title)"));
    applyChange(
        columns -> columns.addColumn("code", "text DEFAULT ''", "name").dropColumn("name", "code"));
    executeSql("CREATE VIEW codes AS SELECT id, code FROM items");

    executeAs(2, "INSERT INTO titles VALUES (1, 'a'), (2, NULL)");
    executeAs(3, "INSERT INTO public.\"Outer\" VALUES (3, 'b'), (4, DEFAULT)");
    executeAs(1, "INSERT INTO codes VALUES (5, 'cc'), (6, DEFAULT)");
    assertThat(executeSql("SELECT concat_ws('/', title, name, code, size) FROM items ORDER BY id"))
        .containsExactly("a/a/a/1", "", "b/b/b/1", "none/none/none/4", "cc/cc/cc/2", "///0");
    assertThatThrownBy(() -> executeAs(2, "INSERT INTO items (title) VALUES ('a')"))
        .hasMessageContaining("of another version");
  }

  @Test
  void computesEveryColumnThatViewOfOtherVersionLacks() throws Exception {
    executeSql(
        "CREATE TABLE items (id int, title text, twice int); CREATE VIEW titles AS TABLE items");
    applyChange(
        columns ->
            columns
                .addColumn("code", "int", "id")
                .renameColumn("title", "name")
                .dropColumn("twice", "id * 2"));
    applyChange(columns -> columns.addColumn("currency", "text NOT NULL", "'USD'"));
    executeSql("CREATE VIEW names AS SELECT id, name FROM items");

    executeAs(3, "INSERT INTO titles VALUES (1, 'a')");
    executeAs(1, "INSERT INTO names VALUES (2, 'b')");
    assertThat(executeSql("SELECT items FROM items ORDER BY id"))
        .containsExactly("(1,a,2,1,a,USD)", "(2,b,4,2,b,USD)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH first AS (INSERT INTO notes VALUES (1)) INSERT INTO items (id, currency) VALUES (2, 'EUR')",
        "INSERT INTO notes VALUES (add_item())"
      })
  void keepsValueOfDirectInsertBesideInsertThroughView(String statement) throws Exception {
    executeSql("CREATE TABLE items (id int, note text); CREATE VIEW notes AS TABLE items");
    applyChange(
        columns -> columns.renameColumn("note", "remark").addColumn("currency", "text", "'USD'"));
    executeSql(
        "CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS $$ INSERT INTO items (id, currency) VALUES (2, 'EUR') RETURNING 1 $$");

    executeAs(2, statement);
    assertThat(executeSql("SELECT currency FROM items WHERE id = 2")).containsExactly("EUR");
  }

  @Test
  void insertsThroughViewBesideInsertIntoOtherTable() throws Exception {
    executeSql(
        "CREATE TABLE items (note text); CREATE VIEW notes AS TABLE items; CREATE TABLE log (entry text)");
    applyChange(columns -> columns.renameColumn("note", "remark"));
    executeAs(
        2,
        "WITH added AS (INSERT INTO notes VALUES ('insert into box') RETURNING note) INSERT INTO log TABLE added");
    assertThat(executeSql("SELECT remark FROM items")).containsExactly("insert into box");
  }

  @Test
  void insertsBesideVolatileDefaultOfOtherVersion() throws Exception {
    executeSql("CREATE TABLE items (id int, title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql(
        "ALTER TABLE items ALTER name SET DEFAULT gen_random_uuid(), ALTER title SET DEFAULT random()");

    executeAs(1, "INSERT INTO items VALUES (1, 'a')");
    executeAs(1, "INSERT INTO items (id, title) VALUES (2, 'a'), (3, 'a')");
    executeAs(2, "insert into public.items as i (name) select 'a'");
    assertThat(executeSql("SELECT title || name FROM items")).hasSize(4).containsOnly("aa");
    for (String rest :
        new String[] {
          "VALUES (4, 'a', 'b')",
          "(id, \"name\") VALUES (4, 'b')",
          "SELECT id, 'b', name FROM items"
        }) {
      assertThatThrownBy(() -> executeAs(1, "INSERT INTO items " + rest))
          .hasMessageContaining("sets column=name of another version");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "'USD'"})
  void keepsRowLockOfUpdateWhenNoColumnHasInputs(String up) throws Exception {
    executeSql("CREATE TABLE items (sku text UNIQUE); INSERT INTO items VALUES ('a')");
    applyChange(columns -> columns.addColumn("currency", "text", up));

    try (Connection unused =
        POSTGRES.database.beginTransaction("READ COMMITTED", "SELECT FROM items FOR KEY SHARE")) {
      executeSql("SET lock_timeout = '5s'; UPDATE items SET sku = 'a'");
    }
    applyChange(columns -> columns.addColumn("size", "int", "length(sku)"));
    assertThat(executeAs(1, "UPDATE items SET sku = 'bb' RETURNING size")).containsExactly("2");
  }
}
