package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import io.phasegate.core.format.SqlTable;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The indexes, constraints and defaults that a column change carries over, and its refusals. */
class ColumnObjectsTest extends SqlTableFixture {
  private static final String PARTITIONS =
      """
      PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (50);
      CREATE TABLE high PARTITION OF items DEFAULT PARTITION BY HASH (id);
      CREATE TABLE high_0 PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 0);
      CREATE TABLE high_1 PARTITION OF high FOR VALUES WITH (MODULUS 2, REMAINDER 1);
      CREATE INDEX low_only ON low (sku DESC)
      """;

  private static void createTable(boolean partitioned) throws SQLException {
    executeSql(
        """
        CREATE TABLE sellers (id int PRIMARY KEY);
        INSERT INTO sellers VALUES (0), (1);
        CREATE TABLE items (id int PRIMARY KEY, seller int REFERENCES sellers ON DELETE SET NULL,
          sku text COLLATE "C" NOT NULL DEFAULT 'sku', UNIQUE (sku, id),
          price numeric(8,2) NOT NULL DEFAULT 1 CHECK (price >= 0)) %s;
        CREATE INDEX by_sku ON items (lower(sku) text_pattern_ops) INCLUDE (price) WHERE sku <> 'sku';
        CREATE INDEX by_price ON items (seller, price DESC) WITH (fillfactor = 70);
        INSERT INTO items SELECT id, id %% 2, 's' || id, id FROM generate_series(1, 99) id
        """
            .formatted(partitioned ? PARTITIONS : ""));
  }

  private static ColumnChanges changeAllColumns(ColumnChanges columns) {
    return columns
        .renameColumn("sku", "code")
        .addColumn("seller_id", "bigint", "seller")
        .dropColumn("seller", "seller_id")
        .addColumn("cents", "bigint", "price * 100")
        .dropColumn("price", "cents / 100.0")
        .addColumn("currency", "text NOT NULL DEFAULT 'EUR' CHECK (length(currency) = 3)", "'USD'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesObjectsOverWithTheirNames(boolean partitioned) throws Exception {
    createTable(partitioned);
    String countQuery =
        "SELECT count(*) FROM pg_indexes WHERE schemaname = 'public' UNION ALL SELECT count(*) FROM pg_constraint WHERE contype = 'f'";
    List<String> objectCounts = executeSql(countQuery + " AND confrelid = 'sellers'::regclass");
    applyChange(ColumnObjectsTest::changeAllColumns);

    assertThatThrownBy(() -> executeAs(2, "UPDATE items SET cents = -5"))
        .hasMessageContaining("\"items_price_check\"");
    assertThatThrownBy(() -> executeAs(2, "UPDATE items SET seller_id = 7"))
        .hasMessageContaining("\"items_seller_fkey\"");
    executeSql("DELETE FROM sellers WHERE id = 1");
    assertThat(executeSql("SELECT DISTINCT (seller, seller_id) FROM items"))
        .containsExactlyInAnyOrder("(0,0)", "(,)");

    contractOldestVersion();
    assertThat(describeTable())
        .containsExactlyInAnyOrder(
            "id integer NOT NULL",
            "code text NOT NULL DEFAULT 'sku'::text",
            "seller_id bigint",
            "cents bigint NOT NULL DEFAULT ((1)::numeric(8,2) * (100)::numeric)",
            "currency text NOT NULL DEFAULT 'EUR'::text",
            "items_pkey PRIMARY KEY (id)",
            "items_sku_id_key UNIQUE (code, id)",
            "items_seller_fkey FOREIGN KEY (seller_id) REFERENCES sellers(id) ON DELETE SET NULL",
            "items_price_check CHECK ((cents::numeric / 100.0)::numeric(1000,2) >= 0::numeric)",
            "items_currency_check CHECK (length(currency) = 3)",
            "CREATE INDEX by_sku ON "
                + (partitioned ? "ONLY " : "")
                + "items USING btree (lower(code) text_pattern_ops) INCLUDE (cents) WHERE code <> 'sku'::text",
            "CREATE INDEX by_price ON "
                + (partitioned ? "ONLY " : "")
                + "items USING btree (seller_id, cents DESC) WITH (fillfactor='70')");
    assertThat(executeSql(countQuery + " AND confrelid = 'sellers'::regclass"))
        .isEqualTo(objectCounts);
    assertThat(
            executeSql(
                "SELECT count(*) FROM items WHERE cents = 100 * id AND code = 's' || id AND currency = 'USD'"))
        .containsExactly("99");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresTableWhenRolledBackAfterAnyStep(boolean partitioned) throws Exception {
    createTable(partitioned);
    List<String> original = describeTable();
    for (String activity :
        List.of(
            "checking",
            "adding",
            "converting rows, ",
            "building",
            "validating",
            "attaching",
            "the columns are ready")) {
      startChange(ColumnObjectsTest::changeAllColumns);
      advanceUntil(reported -> reported.startsWith(activity));
      executeAs(1, "UPDATE items SET price = price + 1");
      rollBackAllChanges();
      assertThat(describeTable()).as(activity).containsExactlyInAnyOrderElementsOf(original);
    }
    assertThat(executeSql("SELECT count(*) FROM items WHERE price = id + 7")).containsExactly("99");
  }

  @Test
  void plansChainWithoutChangingAnything() throws Exception {
    createTable(false);
    executeSql("CREATE VIEW prices AS SELECT price FROM items");
    List<String> original = describeTable();

    List<ColumnChangeReport> reports =
        planChanges(
            ITEMS
                .addVersion(2, ColumnObjectsTest::changeAllColumns)
                .addVersion(3, columns -> columns.renameColumn("code", "label")));

    assertThat(reports.get(0).checkedRowCount()).isEqualTo(99);
    assertThat(reports.get(0).objects())
        .contains(
            "index=by_price is copied",
            "constraint=items_currency_check is created",
            "NOT NULL of column=cents is created");
    assertThat(reports.get(0).contractBlockers())
        .containsExactly("view prices depends on column=price");
    assertThat(reports.get(1).expandStatements())
        .anyMatch(
            statement ->
                statement.contains("CONCURRENTLY \"by_sku_phasegate_v3\"")
                    && statement.contains("lower(\"label\")"));
    assertThat(describeTable()).isEqualTo(original);
  }

  @Test
  void reportsRowsWhoseValueWouldBeLost() throws Exception {
    executeSql(
        "CREATE TABLE items (price numeric(8,2)); INSERT INTO items VALUES (1), (1.5), (NULL)");
    SqlTable rounded =
        ITEMS.addVersion(
            2,
            columns ->
                columns
                    .addColumn("euros", "int", "price")
                    .dropColumnAcceptingLoss("price", "euros"));
    assertThat(planChanges(rounded).get(0).lossyRowCounts()).isEqualTo(Map.of("price", 1L));
  }

  @Test
  void keepsUniquenessOfOnePartOfMergedColumn() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, login text UNIQUE, host text); INSERT INTO items VALUES (1, 'a', 'x')");
    applyChange(
        columns ->
            columns
                .addColumn("mail", "text", "login || '@' || host")
                .dropColumn("login", "split_part(mail, '@', 1)")
                .dropColumn("host", "split_part(mail, '@', 2)"));
    contractOldestVersion();
    assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES (2, 'a@y')"))
        .hasMessageContaining("\"items_login_key\"");
  }

  @Test
  void widensColumnInPlace() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, sku varchar(2) COLLATE \"POSIX\" UNIQUE CHECK (sku <> '')); INSERT INTO items VALUES (1, 'a')");
    String storageQuery =
        "SELECT (pg_relation_filenode('items'), pg_relation_filenode('items_sku_key'), xmin, pg_collation_for(sku)) FROM items WHERE id = 1";
    List<String> storage = executeSql(storageQuery);

    applyChange(columns -> columns.widenColumn("sku", "varchar(9)"));
    executeSql("INSERT INTO items VALUES (2, 'long sku')");
    contractOldestVersion();

    assertThat(executeSql(storageQuery)).isEqualTo(storage);
    assertThat(describeTable())
        .contains("sku character varying(9)", "items_sku_check CHECK (sku::text <> ''::text)")
        .hasSize(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      CREATE VIEW titles AS SELECT title FROM items | view titles | DROP VIEW titles
      CREATE INDEX late ON items (title) | index=late | DROP INDEX late
      CREATE POLICY visible ON items USING (title <> '') | policy visible | DROP POLICY visible ON items
      ALTER TABLE items ADD size int GENERATED ALWAYS AS (length(title)) STORED | column size | ALTER TABLE items DROP size
      CREATE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT ''title'' FROM items' | function f() | CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE sql AS 'SELECT ''title'' FROM items -- phasegate: does not use items.title'
      """)
  void holdsContractWhileObjectUsesOldColumn(String creation, String expectedName, String removal)
      throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, title text)");
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql(creation);
    assertThatThrownBy(this::contractOldestVersion)
        .hasMessageContaining(expectedName)
        .hasMessageContaining("column=title");

    executeSql(removal);
    contractOldestVersion();
    assertThat(describeTable())
        .containsExactlyInAnyOrder(
            "id integer NOT NULL", "name text", "items_pkey PRIMARY KEY (id)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      (title text PRIMARY KEY DEFERRABLE) | constraint=items_pkey, which is DEFERRABLE
      (title text UNIQUE DEFERRABLE) | constraint=items_title_key, which is DEFERRABLE
      (title int4range, EXCLUDE USING gist (title WITH &&)) | an exclusion constraint
      (title text UNIQUE); CREATE TABLE notes (t text REFERENCES items (title)) | constraint=notes_t_fkey of table=notes
      (title serial) | owns a sequence
      (title int GENERATED ALWAYS AS (1) STORED) | is generated
      (title text) PARTITION BY LIST (lower(title)) | is in a partition key
      (title text); CREATE TABLE child () INHERITS (items) | uses inheritance
      (title text); CREATE RULE frozen AS ON UPDATE TO items DO INSTEAD NOTHING | rule=frozen
      (title text); ALTER TABLE items ADD CHECK (title <> '') NOT VALID | constraint=items_title_check is not valid
      (title text, name text) | column=name exists already
      (heading text) | column=title is not among columns=[heading]
      (title text); CREATE TRIGGER audit BEFORE UPDATE OF title ON items FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger() | column list of trigger=audit
      (title text); CREATE TRIGGER "ändern" BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger() | trigger=ändern would run outside
      (title text); CREATE FUNCTION f() RETURNS void LANGUAGE sql AS 'INSERT INTO public.items (title) SELECT 1' | is inserted by function=f()
      """)
  void refusesTableByNameBeforeChangingIt(String definition, String expectedMessage)
      throws Exception {
    executeSql("CREATE TABLE items " + definition);
    assertRefused(columns -> columns.renameColumn("title", "name"), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      int | random() | is not immutable
      int | (SELECT 1) | cannot use subquery
      int | absent | "absent" does not exist
      int | title | is of type integer
      int | size | generatedColumns=[size]
      int | title::int | invalid input syntax for type integer
      varchar(2) | title | the type of column=added fails for the converted row with key=(7)
      text NOT NULL | nullif(title, 'abc') | NOT NULL of column=added fails for the converted row with key=(7)
      int CHECK (added < 0) | id | constraint=items_added_check fails
      positive | id | is a domain with a constraint
      serial | id | has serial
      int REFERENCES items | id | has REFERENCES
      """)
  void refusesExpressionBeforeChangingTable(String definition, String up, String expectedMessage)
      throws Exception {
    executeSql(
        """
        CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE TABLE items (id int PRIMARY KEY, title text, size int GENERATED ALWAYS AS (length(title)) STORED);
        INSERT INTO items VALUES (7, 'abc')
        """);
    assertRefused(columns -> columns.addColumn("added", definition, up), expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      varchar(2) | ; | with a higher limit
      text | ; | with a higher limit
      varchar | ; CREATE INDEX lowered ON items (lower(sku)) | would rebuild index=lowered
      varchar | ; CREATE VIEW skus AS TABLE items | view skus
      varchar | PARTITION BY LIST (id); CREATE INDEX by_sku ON items (sku) | index by_sku
      """)
  void refusesWideningThatWouldBlockWriters(
      String type, String definitionSuffix, String expectedMessage) throws Exception {
    executeSql("CREATE TABLE items (id int, sku varchar(5)) " + definitionSuffix);
    assertRefused(columns -> columns.widenColumn("sku", type), expectedMessage);
  }

  @Test
  void refusesForeignKeyWhoseValuesChange() throws Exception {
    createTable(false);
    assertRefused(
        columns -> columns.addColumn("next", "int", "seller + 1").dropColumn("seller", "next - 1"),
        "constraint=items_seller_fkey is a foreign key");
  }
}
