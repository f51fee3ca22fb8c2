package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows that the copy of an index or a constraint accepts, and what the contract keeps. */
class ColumnCopyTest extends SqlTableFixture {
  private static ColumnChanges renameTitle(ColumnChanges columns) {
    return columns.renameColumn("title", "name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      varchar(3)); CREATE UNIQUE INDEX ON items (lower(old)) | text | old | new | ('abcd'), ('abce') | 'ABCD'
      varchar(3)); CREATE UNIQUE INDEX ON items (lower(old)) | text | old | new::varchar(3) | ('abcd'), ('abce') | 'ABCD'
      short); CREATE UNIQUE INDEX ON items (lower(old)) | text | old | new | ('abcd'), ('abce') | 'ABCD'
      char(3) CHECK (old NOT LIKE '%!')) | text | old | new | ('ab!c') | 'abcd!'
      int CHECK (old >= 0)) | bigint | old | new | (2147483648) | -1
      int CHECK (abs(old) / 2 <> 1)) | bigint | old | new::int | (2147483648) | 3
      int CHECK (old > 0)) | numeric | old | new | (0.4), (1e30) | 0
      int CHECK (old - 1 >= 0)) | numeric(9,3) | old | new | (1.5) | 0.5
      numeric(4,2) CHECK (old > 0)) | bigint | old * 100 | new / 100.0 | (123456789) | 0
      numeric(4,2)); CREATE UNIQUE INDEX ON items (abs(old)) | numeric(9,4) | old | new | (1.001), (1.002) | -1.001
      text UNIQUE) | text NOT NULL | coalesce(old, '') | nullif(new, '') | (''), (''), ('a') | 'a'
      text NOT NULL UNIQUE) | text | nullif(old, '') | coalesce(new, '') | (NULL), ('a') | NULL
      text UNIQUE) | text | nullif(old, '') | coalesce(new, '') | (NULL), ('a') | NULL
      """)
  void keepsRuleButNotLimitsOfOldType(
      String oldDefinition,
      String newDefinition,
      String up,
      String down,
      String acceptedRows,
      String refusedValue)
      throws Exception {
    executeSql("CREATE DOMAIN short AS varchar(3); CREATE TABLE items (old " + oldDefinition);
    applyChange(columns -> columns.addColumn("new", newDefinition, up).dropColumn("old", down));
    contractOldestVersion();

    executeSql("INSERT INTO items VALUES " + acceptedRows);
    assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES (" + refusedValue + ")"))
        .hasMessageContaining("violates");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOT NULL", ""})
  void keepsSplitColumnUniqueIfOnePartIsNull(String nullability) throws Exception {
    executeSql(
        "CREATE TABLE items (name text UNIQUE %s); INSERT INTO items VALUES ('Ann')"
            .formatted(nullability));
    applyChange(ColumnConversionTest::splitName);
    contractOldestVersion();

    assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES ('Ann', NULL)"))
        .hasMessageContaining("items_name_key");
    executeSql(
        "INSERT INTO items VALUES ('Ann', 'Lee'), ('Ann', 'Lee') ON CONFLICT (first, last) DO NOTHING");
    assertThat(executeSql("SELECT count(*) FROM items")).containsExactly("2");
  }

  @Test
  void copiesConstraintsOfDerivedColumnAndRemovesThemInRollback() throws Exception {
    executeSql(
        "CREATE TABLE items (email text, folded text NOT NULL UNIQUE CHECK (folded <> '')); INSERT INTO items VALUES ('A', 'a')");
    List<String> original = describeTable();
    applyChange(columns -> columns.dropColumn("folded", "lower(email)"));
    rollBackAllChanges();
    assertThat(describeTable()).isEqualTo(original);

    applyChange(columns -> columns.dropColumn("folded", "lower(email)"));
    contractOldestVersion();
    for (String value : List.of("'a'", "''", "NULL")) {
      assertThatThrownBy(() -> executeSql("INSERT INTO items VALUES (" + value + ")"))
          .hasMessageContaining("items_folded_");
    }
  }

  @Test
  void holdsContractForConstraintThatCannotBeCopied() throws Exception {
    executeSql(
        """
        CREATE FUNCTION is_even(int) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN $1 % 2 = 0;
        CREATE TABLE items (title text, zone text, login text UNIQUE, email text, views int CHECK (is_even(views)),
          stock int CHECK ((stock + 1) / 2 <> 1), UNIQUE (title, zone))
        """);
    applyChange(
        columns ->
            renameTitle(columns)
                .dropColumnAcceptingLoss("zone", "NULL")
                .dropColumnAcceptingLoss("login", "email")
                .addColumn("view_count", "bigint", "views")
                .dropColumn("views", "view_count")
                .addColumn("weight", "numeric", "stock")
                .dropColumn("stock", "weight"));
    assertThatThrownBy(this::contractOldestVersion)
        .hasMessageContainingAll(
            "items_title_zone_key", "items_login_key", "items_views_check", "items_stock_check");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      ALTER TABLE items DROP CONSTRAINT valid, ADD CONSTRAINT valid CHECK (title > 'm') | constraint=valid was replaced
      ALTER TABLE items DROP CONSTRAINT valid, ADD CONSTRAINT valid CHECK (name > 'm') | constraint=valid was dropped
      ALTER TABLE items DROP CONSTRAINT valid | constraint=valid was dropped
      ALTER TABLE items DROP CONSTRAINT valid_phasegate_v2 | copy=valid_phasegate_v2 of constraint=valid is missing
      DROP INDEX by_title; CREATE UNIQUE INDEX by_title ON items (title) | index=by_title was replaced
      ALTER TABLE items ALTER title SET NOT NULL | NOT NULL of column=title has no copy
      ALTER TABLE items ADD PRIMARY KEY (id) INCLUDE (title) | which is a primary key
      ALTER TABLE items ADD EXCLUDE (lower(title) WITH =) | which is an exclusion constraint
      CREATE FUNCTION label(item items) RETURNS text LANGUAGE sql AS 'SELECT item.title' | function label(items)
      """)
  void holdsContractAfterMigrationOfOldColumn(String migration, String expectedMessage)
      throws Exception {
    executeSql(
        "CREATE TABLE items (id int, title varchar(9) CONSTRAINT valid CHECK (title NOT IN ('', '-'))); CREATE INDEX by_title ON items (title)");
    applyChange(ColumnCopyTest::renameTitle);
    executeSql(migration);
    assertThatThrownBy(this::contractOldestVersion).hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE (name)", "CHECK (name <> '')", "PRIMARY KEY (name)"})
  void holdsRollbackWhileConstraintIsOnlyOnNewColumn(String constraint) throws Exception {
    executeSql("CREATE TABLE items (title text CHECK (title <> '-'))");
    List<String> original = describeTable();
    applyChange(columns -> renameTitle(columns).addColumn("note", "text", "NULL"));
    executeSql("ALTER TABLE items ADD UNIQUE (note), ADD CONSTRAINT moved " + constraint);
    assertThatThrownBy(this::rollBackAllChanges).hasMessageContaining("constraint=moved");

    executeSql("ALTER TABLE items DROP CONSTRAINT moved");
    advanceUntilIdle();
    assertThat(describeTable()).isEqualTo(original);
  }

  @Test
  void contractsChainOfCopiesThatServerPrintsDifferently() throws Exception {
    executeSql(
        "CREATE TABLE items (title varchar(9) CHECK (title IN ('a', 'b'))); CREATE UNIQUE INDEX ON items (title) WHERE title IN ('a', 'c')");
    applyChange(ColumnCopyTest::renameTitle);
    applyChange(columns -> columns.renameColumn("name", "label"));
    contractOldestVersion();
    contractOldestVersion();
    assertThat(describeTable()).hasSize(3).allMatch(line -> line.contains("label"));
  }

  @Test
  void keepsConstraintThatIsCreatedWhileContractWaitsForItsLock() throws Exception {
    executeSql("CREATE TABLE items (id int, title text)");
    applyChange(ColumnCopyTest::renameTitle);
    fenceOldestVersion();
    // Only a step that has passed its checks takes this lock.
    try (Connection migration =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED",
            "SELECT pg_advisory_xact_lock(hashtextextended('phasegate.column_changes items', 0))")) {
      CompletableFuture<?> attempt = POSTGRES.table.advanceColumns(createRequest().build());
      TestDatabase.waitUntil(
          () ->
              attempt.isDone()
                  || !executeSql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
      TestDatabase.executeSql(migration, "ALTER TABLE items ADD UNIQUE (title); COMMIT");
      assertThat(attempt.handle((response, error) -> error).join()).isNotNull();
    }
    assertThatThrownBy(this::advanceUntilIdle).hasMessageContaining("constraint=items_title_key");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF items DEFAULT"})
  void defersCopiesOfForeignKeyWithOriginal(String partitioning) throws Exception {
    executeSql(
        "CREATE TABLE titles (title text PRIMARY KEY); CREATE TABLE items (id int, title text CONSTRAINT known REFERENCES titles DEFERRABLE) "
            + partitioning);
    applyChange(ColumnCopyTest::renameTitle);
    applyChange(columns -> columns.renameColumn("name", "label"));
    executeSql(
        """
        BEGIN; SET LOCAL phasegate.versions = 'items=1'; SET CONSTRAINTS known DEFERRED;
        INSERT INTO items VALUES (1, 'a'); INSERT INTO titles VALUES ('a'); COMMIT
        """);
    contractOldestVersion();
    contractOldestVersion();
    assertThat(describeTable())
        .contains("known FOREIGN KEY (label) REFERENCES titles(title) DEFERRABLE");
    assertThat(executeSql("SELECT conname FROM pg_constraint WHERE contype = 'f' AND condeferred"))
        .isEmpty();
  }

  @Test
  void namesDeclaredCheckApartFromCopiedOne() throws Exception {
    executeSql("CREATE TABLE items (id int, title text, CHECK (title <> id::text))");
    applyChange(
        columns -> renameTitle(columns).addColumn("size", "int CHECK (size > id)", "id + 1"));
    contractOldestVersion();
    assertThat(describeTable())
        .contains("items_check CHECK (name <> id::text)", "items_check1 CHECK (size > id)");
  }

  @Test
  void locksValuesThatDifferInCaseSeparately() throws Exception {
    executeSql("CREATE TABLE items (title text UNIQUE)");
    applyChange(ColumnCopyTest::renameTitle);
    try (Connection unused =
        POSTGRES.database.beginTransaction(
            "READ COMMITTED", tagStatement(1, "INSERT INTO items VALUES ('a')"))) {
      executeSql("SET lock_timeout = '2s'; " + tagStatement(1, "INSERT INTO items VALUES ('A')"));
    }
    assertThat(executeSql("SELECT name FROM items")).containsExactly("A");
  }
}
