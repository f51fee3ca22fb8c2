package io.phasegate.internal.postgres.store;

import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.postgres.TableFixture;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.internal.spi.Locators;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The exhaustive scans of a check, a purge, a removal of messages and a full plan. */
class KeyScannerTest extends TableFixture {
  /** Scans until the end, and runs {@code statements} once, after at least 50 records. */
  private List<String> scanKeys(FencedStore store, String... statements) throws SQLException {
    ScanRequest.Builder scan = createScan(1, 0, 2).setExhaustive(true);
    List<String> keys = new ArrayList<>();
    boolean hasRunStatements = false;
    do {
      ScanResponse page = awaitResult(store.scanRecords(scan.build()));
      page.getRecordsList()
          .forEach(record -> keys.add(RecordLocator.decode(record.getLocator(), 3).key()));
      // The coordinator ignores progress to a lower position.
      assertThat(Locators.isBeforeEnd(scan.getRange().getStart(), page.getNextStart())).isTrue();
      scan.getRangeBuilder().setStart(page.getNextStart());
      if (!hasRunStatements && keys.size() >= 50) {
        hasRunStatements = true;
        for (String statement : statements) {
          executeSql(statement);
        }
      }
    } while (!scan.getRange().getStart().isEmpty());
    assertThat(hasRunStatements).isTrue();
    return keys;
  }

  @Test
  void findsMessagesThatUpdatesMoveIntoScannedPages() throws SQLException {
    awaitResult(
        POSTGRES.queue.raiseFence(
            RaiseFenceRequest.newBuilder().setState(createState(1, 1, 1)).build()));
    executeSql(
        """
        INSERT INTO phasegate.messages (producer_id, producer_sequence, format, queue, payload, phasegate_version)
        SELECT number / 3000, number, CASE WHEN number > 5000 THEN 'cart' ELSE 'other' END, 'jobs',
          repeat('1', 200)::bytea, 1
        FROM generate_series(1, 6200) number
        """);

    List<String> keys =
        scanKeys(
            POSTGRES.queue,
            "DELETE FROM phasegate.messages WHERE format = 'other'",
            "VACUUM phasegate.messages",
            "UPDATE phasegate.messages SET ready_at = now()");

    assertThat(keys)
        .hasSize(1200)
        .containsExactlyElementsOf(
            executeSql(
                "SELECT producer_id || ':' || producer_sequence FROM phasegate.messages ORDER BY producer_sequence"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"integer", "varchar(9)", "text COLLATE \"C\"", "uuid"})
  void findsRowsThatUpdatesOfUnmappedColumnMove(String keyType) throws SQLException {
    createCarts(keyType, "PRIMARY KEY");

    List<String> keys =
        scanKeys(
            getStore(),
            "SET phasegate.epoch = 1; DELETE FROM carts WHERE number <= 2500",
            "VACUUM carts",
            "SET phasegate.epoch = 1; UPDATE carts SET number = number + 1");

    assertThat(keys).doesNotHaveDuplicates().hasSize(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"text_pattern_ops", "COLLATE \"und-x-icu\"", "DESC", "NULLS FIRST"})
  void findsRowsThatUpdatesMoveWithIndexInOtherOrder(String keyOptions) throws SQLException {
    createCarts("text", "NOT NULL", "CREATE UNIQUE INDEX ON carts (id " + keyOptions + ")");

    List<String> keys =
        scanKeys(
            getStore(),
            "SET phasegate.epoch = 1; DELETE FROM carts WHERE number <= 2500",
            "VACUUM carts",
            "SET phasegate.epoch = 1; UPDATE carts SET number = number + 1");

    assertThat(keys).doesNotHaveDuplicates().hasSize(500);
  }

  @Test
  void followsIndexWhoseColumnsHaveOtherOrderAndDirections() throws SQLException {
    executeSql(
        """
        CREATE TABLE carts (id integer NOT NULL, shop varchar(9) NOT NULL, body text);
        INSERT INTO carts SELECT number / 70, number % 70, repeat('1', 200) FROM generate_series(1, 700) number;
        CREATE UNIQUE INDEX ON carts (shop varchar_pattern_ops, id DESC) INCLUDE (body)
        """);
    raiseFence(1, 1, 1);
    awaitResult(
        getStore()
            .baselineTable(
                new TableMapping("cart", null, "carts", List.of("id", "shop"), 1, "body", null)));

    assertThat(scanKeys(getStore()))
        .isEqualTo(executeSql("SELECT id || ':' || shop FROM carts ORDER BY shop, id DESC"));
  }

  @Test
  void startsAgainIfIndexOfOtherOrderReplacesItsOwn() throws SQLException {
    createCarts("integer", "NOT NULL", "CREATE UNIQUE INDEX descending ON carts (id DESC)");

    List<String> keys =
        scanKeys(getStore(), "CREATE UNIQUE INDEX ON carts (id); DROP INDEX descending");

    assertThat(keys.stream().distinct()).hasSize(500);
  }

  @Test
  void findsStoredResultsAndOutboxEntriesOfFormat() throws SQLException {
    raiseFence(1, 1, 1);
    executeSql(
        """
        INSERT INTO phasegate.markers (source, sequence, step, marker, format, payload, phasegate_version)
        SELECT 'a:%' || number % 3, number, '', '', format, repeat('1', 3000)::bytea, 1
        FROM generate_series(1, 90) number, nullif(CASE WHEN number > 30 THEN 'cart' END, '') format;
        INSERT INTO phasegate.outbox (format, sequence, queue, delay_millis, payload, phasegate_version)
        SELECT format, number, 'jobs', 0, repeat('1', 3000)::bytea, 1
        FROM generate_series(1, 40) number, unnest('{cart,other}'::text[]) format
        """);

    assertThat(scanKeys(getStore())).doesNotHaveDuplicates().hasSize(100);
  }

  /** The last 500 of the 3,000 rows are selected. */
  private void createCarts(String keyType, String constraint, String... statements)
      throws SQLException {
    executeSql(
        """
        CREATE TABLE carts (id %1$s %2$s, number integer, body text);
        INSERT INTO carts SELECT %3$s::%1$s, number, repeat('1', 200) FROM generate_series(1, 3000) number
        """
            .formatted(
                keyType, constraint, keyType.equals("uuid") ? "gen_random_uuid()" : "number"));
    for (String statement : statements) {
      executeSql(statement);
    }
    raiseFence(1, 1, 1);
    baselineAndEnforceTable("cart", "carts", Map.of());
    executeSql(
        """
        ALTER TABLE carts DISABLE TRIGGER USER;
        ALTER TABLE carts ALTER phasegate_version TYPE integer USING CASE WHEN number > 2500 THEN 1 ELSE 2 END
        """);
    awaitResult(getStore().enforceTable("cart"));
  }
}
