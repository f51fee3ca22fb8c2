package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createGet;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Baseline and enforce on a populated table, beside code without the library. */
class BaselineTest extends TableFixture {
  private static final TableMapping MAPPING = createMapping("carts", "body", "shop", "id");
  private static final String STORAGE_QUERY =
      "SELECT (pg_relation_filenode('carts'), ctid, xmin, body) FROM carts";

  private static TableMapping createMapping(
      String table, String payloadColumn, String... keyColumns) {
    return new TableMapping(
        FORMAT, "public", table, List.of(keyColumns), 1, payloadColumn, Map.of());
  }

  @BeforeEach
  void createPopulatedTable() throws SQLException {
    executeSql(
        """
        CREATE TABLE carts (shop text, id integer, body jsonb NOT NULL, PRIMARY KEY (shop, id));
        INSERT INTO carts SELECT 'a:b', id, to_jsonb(id) FROM generate_series(1, 1000) id
        """);
  }

  @Test
  void refusesTableWhoseTriggerNeedsItsColumnCount() throws SQLException {
    executeSql(
        """
        CREATE TABLE cart_history (LIKE carts);
        CREATE FUNCTION copy_cart() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO cart_history SELECT NEW.*;
          RETURN NULL;
        END $$;
        CREATE TRIGGER copy_cart AFTER UPDATE ON carts FOR EACH ROW EXECUTE FUNCTION copy_cart()
        """);

    assertThat(
            assertFailure(getStore().baselineTable(MAPPING), ErrorCode.INVALID_ARGUMENT)
                .getMessage())
        .contains("copy_cart");
    executeSql("UPDATE carts SET body = '0'");
  }

  @Test
  void keepsLastvalOfRoleWithoutAccessToSchema() throws SQLException {
    executeSql(
        """
        CREATE SEQUENCE public.ids START 7000; ALTER TABLE carts ALTER id SET DEFAULT nextval('ids');
        GRANT USAGE ON SCHEMA public TO pg_monitor; GRANT ALL ON carts, ids TO pg_monitor
        """);
    awaitResult(getStore().baselineTable(MAPPING));

    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(
          connection, "SET ROLE pg_monitor; INSERT INTO carts (shop, body) VALUES ('a', '1')");
      assertThat(TestDatabase.executeSql(connection, "SELECT lastval()")).containsExactly("7000");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the trigger restores lastval() through a sequence that every role may read",
      withExceptions = AssertionError.class)
  void showsGeneratedKeyToNoOtherRole() throws SQLException {
    executeSql(
        "CREATE SEQUENCE public.ids START 7000; ALTER TABLE carts ALTER id SET DEFAULT nextval('ids')");
    awaitResult(getStore().baselineTable(MAPPING));
    executeSql("INSERT INTO carts (shop, body) VALUES ('a', '1')");

    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(connection, "SET ROLE pg_monitor");
      assertThat(TestDatabase.executeSql(connection, "SELECT last_value FROM pg_sequences"))
          .doesNotContain("7000");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the trigger's nextval changes the sequence of lastval()",
      withExceptions = AssertionError.class)
  void keepsSequenceOfLastval() throws SQLException {
    executeSql(
        "CREATE SEQUENCE public.ids START 7000; ALTER TABLE carts ALTER id SET DEFAULT nextval('ids')");
    awaitResult(getStore().baselineTable(MAPPING));

    try (Connection connection = POSTGRES.database.openConnection()) {
      TestDatabase.executeSql(
          connection,
          "INSERT INTO carts (shop, body) VALUES ('a', '1'); SELECT setval('ids', 8000)");
      assertThat(TestDatabase.executeSql(connection, "SELECT lastval()")).containsExactly("8000");
    }
  }

  @Test
  void readsExistingRowsWithoutRewritingThem() throws SQLException {
    List<String> storage = executeSql(STORAGE_QUERY);

    awaitResult(getStore().baselineTable(MAPPING));
    awaitResult(getStore().baselineTable(MAPPING));
    raiseFence(1, 1, 1);

    assertThat(executeSql(STORAGE_QUERY)).isEqualTo(storage);
    assertThat(countRecords()).containsExactly(Map.entry(1, 1000L));
    assertThat(getRow(1, "a%3Ab:7").getEnvelope()).isEqualTo(createEnvelope(1, "7"));
    for (String alias : List.of("a%3Ab:07", "a:b:7", "a%3Ab:x")) {
      assertFailure(getStore().getRow(createGet(1, alias).build()), ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void detectsWriteWithoutLibraryAsConflict() throws SQLException {
    awaitResult(getStore().baselineTable(MAPPING));
    raiseFence(1, 1, 1);
    long revision = getRow(1, "a%3Ab:7").getRevision();

    executeSql(
        """
        CREATE ROLE legacy; GRANT USAGE ON SCHEMA public TO legacy; GRANT ALL ON carts TO legacy;
        SET ROLE legacy;
        UPDATE carts SET body = '70' WHERE id = 7; INSERT INTO carts VALUES ('c', 1, '1')
        """);

    assertThat(
            awaitResult(
                    sendWrite(1, createPut("a%3Ab:7", OLD_RECORD).setExpectedRevision(revision)))
                .getOutcome())
        .isEqualTo(CommitResponse.Outcome.CONFLICT);
    assertThat(getRow(1, "a%3Ab:7").getEnvelope()).isEqualTo(createEnvelope(1, "70"));
    assertThat(getRow(1, "c:1").getEnvelope()).isEqualTo(OLD_RECORD);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO carts VALUES ('c', 1, '1')",
        "UPDATE carts SET body = '1'",
        "DELETE FROM carts",
        "TRUNCATE carts"
      })
  void refusesWriterWithoutEpochFromEnforceUntilSchemaIsDropped(String write) throws SQLException {
    awaitResult(getStore().baselineTable(MAPPING));
    awaitResult(getStore().enforceTable(FORMAT));
    awaitResult(getStore().enforceTable(FORMAT));

    assertThatThrownBy(() -> executeSql(write)).hasMessageContaining("has no phasegate.epoch");
    // A pooled connection keeps an empty setting after a transaction that had an epoch.
    assertThatThrownBy(() -> executeSql("BEGIN; SET LOCAL phasegate.epoch = 9; COMMIT; " + write))
        .hasMessageContaining("has no phasegate.epoch");

    executeSql("DROP SCHEMA phasegate CASCADE");
    assertThat(executeSql("SELECT count(*) FROM carts; " + write)).containsExactly("1000");
  }

  @Test
  void changesFormatOnlyAfterEnforce() {
    assertFailure(getStore().enforceTable(FORMAT), ErrorCode.FAILED_PRECONDITION);
    raiseFence(1, 1, 1);
    awaitResult(getStore().baselineTable(MAPPING));
    assertThat(assertFailure(proposeSecondVersion(), ErrorCode.FAILED_PRECONDITION).getMessage())
        .contains("before phasegate enforce");

    awaitResult(getStore().enforceTable(FORMAT));
    awaitResult(proposeSecondVersion());
    raiseFence(3, 2, 1, 2);

    assertThat(sendConversions(prepareConversions(3, 2))).isEqualTo(1000);
    assertThat(countRecords()).containsOnlyKeys(2);
  }

  @Test
  void letsTrafficPassWhileBaselineWaitsForLongTransaction() throws Exception {
    CompletableFuture<Empty> baseline;
    try (Connection reader = beginTransaction("READ COMMITTED", "SELECT FROM carts")) {
      baseline = getStore().baselineTable(MAPPING);
      TestDatabase.waitUntil(
          () ->
              !TestDatabase.executeSql(reader, "SELECT pid FROM pg_locks WHERE NOT granted")
                  .isEmpty());

      executeSql("SET lock_timeout = '1s'; UPDATE carts SET body = '1' WHERE id = 1");

      assertThat(baseline).isNotDone();
    }
    awaitResult(baseline);
  }

  @Test
  void refusesMappingThatDoesNotMatchTable() {
    Map.of(
            createMapping("absent", "body", "id"), "does not exist",
            createMapping("carts", "body", "id"), "no unique index",
            createMapping("carts", "absent", "shop", "id"), "column=absent")
        .forEach(
            (mapping, expectedProblem) ->
                assertThat(
                        assertFailure(getStore().baselineTable(mapping), ErrorCode.INVALID_ARGUMENT)
                            .getMessage())
                    .contains(expectedProblem));
    awaitResult(getStore().baselineTable(MAPPING));
    assertFailure(
        getStore().baselineTable(createMapping("carts", "body", "id", "shop")),
        ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void refusesBaselineThatWouldHideStoredRows() {
    raiseFence(1, 1, 1);
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));

    assertFailure(getStore().baselineTable(MAPPING), ErrorCode.FAILED_PRECONDITION);

    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }
}
