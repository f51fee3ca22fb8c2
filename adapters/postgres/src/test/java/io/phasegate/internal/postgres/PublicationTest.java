package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.core.format.ColumnChanges;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Column changes of a table that logical replication publishes. */
class PublicationTest extends SqlTableFixture {
  private static final String TABLE = "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2)";
  private static final String PREPARE_CENTS =
      "; COMMENT ON PUBLICATION cdc IS 'For reports. phasegate: subscribers have items(cents)'";
  private static final String PUBLISH_ALL_COLUMNS =
      "CREATE PUBLICATION cdc FOR TABLE items; COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have items(*)'";

  private static ColumnChanges convertPrice(ColumnChanges columns) {
    return columns.addColumn("cents", "bigint", "price * 100").dropColumn("price", "cents / 100.0");
  }

  @BeforeEach
  void createTable() throws Exception {
    assumeTrue(
        Integer.parseInt(executeSql("SHOW server_version_num").get(0)) >= 150_000,
        "column lists need PostgreSQL 15");
    if (!executeSql("SHOW wal_level").equals(List.of("logical"))) {
      executeSql("ALTER SYSTEM SET wal_level = logical");
      POSTGRES.database.server.restart();
    }
    executeSql(TABLE + ", secret text); INSERT INTO items SELECT generate_series(1, 500), 19.99");
  }

  @AfterEach
  void dropPublication() throws SQLException {
    executeSql("DROP PUBLICATION IF EXISTS cdc");
  }

  private static List<String> listPublishedColumns() throws SQLException {
    return executeSql(
        "SELECT concat_ws(' ', tablename, attnames, rowfilter) FROM pg_publication_tables ORDER BY 1");
  }

  /** A subscription of the publication cdc, in another database of the server. */
  private record Subscriber(Connection connection) implements AutoCloseable {
    static Subscriber create(String tableSql) throws Exception {
      String uri = POSTGRES.database.server.getUri();
      executeSql("SELECT pg_create_logical_replication_slot('cdc', 'pgoutput')");
      executeSql("CREATE DATABASE warehouse");
      Subscriber subscriber =
          new Subscriber(DriverManager.getConnection(uri.replace("/postgres?", "/warehouse?")));
      subscriber.runSql(tableSql);
      subscriber.runSql(
          "CREATE SUBSCRIPTION cdc CONNECTION 'host=127.0.0.1 port=%d user=phasegate dbname=postgres' PUBLICATION cdc WITH (create_slot = false)"
              .formatted(URI.create(uri.substring("jdbc:".length())).getPort()));
      subscriber.waitForEqualRows("id");
      return subscriber;
    }

    List<String> runSql(String sql) throws SQLException {
      return TestDatabase.executeSql(connection, sql);
    }

    void waitForEqualRows(String columns) throws Exception {
      String query = "SELECT ROW(" + columns + ") FROM items ORDER BY id";
      TestDatabase.waitUntil(() -> runSql(query).equals(executeSql(query)));
    }

    @Override
    public void close() throws SQLException {
      try (connection) {
        runSql("DROP SUBSCRIPTION cdc");
      }
      executeSql("DROP DATABASE warehouse WITH (FORCE)");
    }
  }

  @Test
  void sendsBackfillToSubscriberOfColumnList() throws Exception {
    executeSql("CREATE PUBLICATION cdc FOR TABLE items (id, price)" + PREPARE_CENTS);
    try (Subscriber subscriber = Subscriber.create(TABLE + ", cents bigint)")) {
      applyChange(PublicationTest::convertPrice);
      assertThatThrownBy(this::fenceOldestVersion).hasMessageContaining("depends on column=price");
      executeSql("ALTER PUBLICATION cdc SET TABLE items (id, cents)");
      contractOldestVersion();
      executeAs(2, "INSERT INTO items (id, cents) VALUES (0, 1999)");

      subscriber.waitForEqualRows("id, cents");
      assertThat(subscriber.runSql("SELECT DISTINCT cents FROM items")).containsExactly("1999");
    }
  }

  @Test
  void holdsContractUntilSubscribersIdentifyRowsWithoutOldColumn() throws Exception {
    String identity =
        "; ALTER TABLE items ALTER secret SET NOT NULL, ADD UNIQUE (secret); ALTER TABLE items REPLICA IDENTITY USING INDEX items_secret_key";
    executeSql("UPDATE items SET secret = id" + identity + ";" + PUBLISH_ALL_COLUMNS);
    try (Subscriber subscriber =
        Subscriber.create(TABLE + ", secret text, code text)" + identity)) {
      assertThat(
              planChanges(ITEMS.addVersion(2, PublicationTest::renameSecret))
                  .get(0)
                  .contractBlockers())
          .anyMatch(blocker -> blocker.contains("identifies rows by column=secret"));
      applyChange(PublicationTest::renameSecret);
      assertThatThrownBy(this::fenceOldestVersion)
          .hasMessageContaining("set REPLICA IDENTITY FULL");

      executeSql("ALTER TABLE items REPLICA IDENTITY FULL");
      assertThatThrownBy(this::fenceOldestVersion)
          .hasMessageContaining("subscribers identify items(");
      executeSql("COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers identify items(secret)'");
      assertThatThrownBy(this::fenceOldestVersion)
          .hasMessageContaining("subscribers identify items(");

      subscriber.waitForEqualRows("id, code");
      subscriber.runSql(
          "ALTER TABLE items ALTER code SET NOT NULL, ADD UNIQUE (code); ALTER TABLE items REPLICA IDENTITY USING INDEX items_code_key");
      executeSql(
          "COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have items(*), phasegate: subscribers identify items(code)'");
      contractOldestVersion();
      executeAs(2, "UPDATE items SET price = 6 WHERE id = 1");
      executeAs(2, "DELETE FROM items WHERE id = 2");
      subscriber.waitForEqualRows("id, code, price");
    }
  }

  private static ColumnChanges renameSecret(ColumnChanges columns) {
    return columns.renameColumn("secret", "code");
  }

  @Test
  void holdsRollbackOfColumnInFullIdentity() throws Exception {
    executeSql("ALTER TABLE items REPLICA IDENTITY FULL;" + PUBLISH_ALL_COLUMNS);
    applyChange(PublicationTest::convertPrice);
    assertThatThrownBy(this::rollBackAllChanges)
        .hasMessageContaining("sends column=cents in REPLICA IDENTITY FULL");
    executeSql("COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers identify items()'");
    advanceUntilIdle();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("cents"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsNullsOfColumnWhoseNameWasPublishedBefore(boolean isContracted) throws Exception {
    executeSql("UPDATE items SET secret = 'first';" + PUBLISH_ALL_COLUMNS);
    String column = isContracted ? "secret" : "code";
    try (Subscriber subscriber = Subscriber.create(TABLE + ", secret text, code text)")) {
      applyChange(PublicationTest::renameSecret);
      if (isContracted) {
        contractOldestVersion();
      } else {
        rollBackAllChanges();
      }
      startChange(columns -> columns.addColumn(column, "text", "NULL"));
      advanceUntil("converting rows"::equals);
      try (Connection unused =
          POSTGRES.database.beginTransaction(
              "READ COMMITTED", "SELECT FROM items WHERE id = 7 FOR UPDATE")) {
        assertThat(advanceOnce().getBackfilling()).isTrue();
      }
      finishChange();
      subscriber.waitForEqualRows("id, " + column);
      assertThat(subscriber.runSql("SELECT count(" + column + ") FROM items")).containsExactly("0");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FOR TABLE items (id, price) | sends column=price, which columns=[cents] replace
          FOR TABLE items | put `phasegate: subscribers have items(cents)` in the publication's comment
          FOR TABLE items (id, price); COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have items(*)' | which columns=[cents] replace
          FOR TABLE items; COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have old_items(cents)' | would send columns=[cents]
          FOR ALL TABLES WITH (publish = insert) | would not send the backfill
          FOR TABLES IN SCHEMA public; ALTER TABLE items REPLICA IDENTITY NOTHING | give table=items a replica identity
          """)
  void refusesChangeThatSubscriberWouldMiss(String publication, String expectedMessage)
      throws Exception {
    advanceOnce();
    executeSql("CREATE PUBLICATION cdc " + publication);
    assertRefused(PublicationTest::convertPrice, expectedMessage);
  }

  @Test
  void refusesDropWhoseExistingInputIsNotPublished() throws Exception {
    executeSql("CREATE PUBLICATION cdc FOR TABLE items (id, secret)");
    assertRefused(
        columns -> columns.dropColumnAcceptingLoss("secret", "price::text"), "copy the table");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FOR ALL TABLES
          FOR TABLES IN SCHEMA public
          FOR TABLE items; COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have public.items (*)'
          """)
  void changesTableWhoseSubscribersAcceptNewColumns(String publication) throws Exception {
    advanceOnce();
    executeSql("CREATE PUBLICATION cdc " + publication);
    assertThat(planChanges(ITEMS.addVersion(2, PublicationTest::convertPrice)).get(0).objects())
        .anyMatch(line -> line.startsWith("publication=cdc sends column=cents"));
    applyChange(PublicationTest::convertPrice);
    contractOldestVersion();
    assertThat(listPublishedColumns()).contains("items {id,secret,cents}");
  }

  @Test
  void sendsEveryValueThroughPublicationOfAllTablesThatPrecedesSchema() throws Exception {
    executeSql("CREATE PUBLICATION cdc FOR ALL TABLES");
    assertThatThrownBy(this::advanceOnce).hasMessageContaining("subscribers accept new tables");
    executeSql("COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers accept new tables'");
    advanceOnce();
    List<String> schemaTables =
        executeSql(
            """
            SELECT format('CREATE TABLE phasegate.%I (%s text, %s)', tablename, array_to_string(attnames, ' text, '),
              (SELECT pg_get_constraintdef(oid) FROM pg_constraint
                WHERE conrelid = to_regclass('phasegate.' || tablename) AND contype = 'p'))
            FROM pg_publication_tables WHERE schemaname = 'phasegate'
            """);
    // The server refuses each UPDATE and DELETE of a published table without one.
    assertThat(schemaTables).isNotEmpty().allMatch(table -> table.contains("PRIMARY KEY"));

    try (Subscriber subscriber =
        Subscriber.create(
            TABLE + ", secret text); CREATE SCHEMA phasegate;" + String.join(";", schemaTables))) {
      applyChange(PublicationTest::convertPrice);
      executeAs(1, "UPDATE items SET price = 3 WHERE id = 1");
      contractOldestVersion();
      executeAs(2, "INSERT INTO items (id, cents) VALUES (0, 7)");

      // It has stopped at the first row with the new column, and continues from there.
      subscriber.runSql("ALTER TABLE items ADD cents bigint");
      subscriber.waitForEqualRows("id, cents");
    }
  }

  @Test
  void publishesNoSuccessorOfUnpublishedColumn() throws Exception {
    executeSql("CREATE PUBLICATION cdc FOR TABLE items (id, price)");
    applyChange(columns -> columns.renameColumn("secret", "password"));
    contractOldestVersion();
    assertThat(listPublishedColumns()).containsExactly("items {id,price}");
  }

  @Test
  void keepsFilterAndOtherTablesAndRestoresListOfAbandonedChange() throws Exception {
    executeSql(
        "CREATE TABLE notes (id int); CREATE PUBLICATION cdc FOR TABLE notes, items (id, price) WHERE (id > 7)"
            + PREPARE_CENTS);
    startChange(PublicationTest::convertPrice);
    advanceUntil("converting rows"::equals);
    assertThat(listPublishedColumns())
        .containsExactly("items {id,price,cents} (id > 7)", "notes {id}");
    rollBackAllChanges();
    assertThat(listPublishedColumns()).containsExactly("items {id,price} (id > 7)", "notes {id}");
  }

  @Test
  void holdsContractIfColumnIsPublishedAfterItsBackfill() throws Exception {
    executeSql("CREATE PUBLICATION cdc FOR TABLE items (id)");
    applyChange(PublicationTest::convertPrice);
    executeSql("ALTER PUBLICATION cdc SET TABLE items (id, cents)");
    assertThatThrownBy(this::fenceOldestVersion)
        .hasMessageContaining("began to send columns=[cents] after they were added");
    executeSql(PREPARE_CENTS);
    contractOldestVersion();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("price"));
  }
}
