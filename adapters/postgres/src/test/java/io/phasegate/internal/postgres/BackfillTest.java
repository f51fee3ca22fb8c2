package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createKeys;
import static io.phasegate.store.conformance.TableFixtures.createLoads;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.store.FencedStore;
import io.phasegate.harness.servers.PostgresServer;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.StoreKind;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** What scans in physical order and asynchronous commits put at risk. */
class BackfillTest extends TableFixture {
  private void loadRows(int rowCount, int payloadBytes) {
    raiseFence(1, 1, 1);
    List<String> keys = createKeys(rowCount);
    for (int start = 0; start < rowCount; start += 1000) {
      List<String> batch = keys.subList(start, Math.min(rowCount, start + 1000));
      awaitResult(
          getStore()
              .loadRows(
                  createLoads(getStore(), 1, batch, createEnvelope(1, "1".repeat(payloadBytes)))
                      .get(0)));
    }
    raiseFence(3, 2, 1, 2);
  }

  @Test
  void skipsRowThatTookTupleIdOfScannedRow() throws SQLException {
    loadRows(3, 1);
    List<ConvertRequest> conversions = prepareConversions(3, 2);
    awaitResult(sendWrite(3, createDelete("key-0")));
    executeSql("VACUUM FULL phasegate.rows_cart");

    assertThat(sendConversions(conversions)).isZero();
    assertThat(sendConversions(prepareConversions(3, 2))).isEqualTo(2);
  }

  @Test
  void unboundedScanReturnsToStartOfRewrittenTable() throws SQLException {
    loadRows(200, 500);
    ScanRequest.Builder scan = createScan(3, 0, 2);
    Set<ByteString> locators = new HashSet<>();
    boolean isRewritten = false;
    do {
      ScanResponse page = awaitResult(getStore().scanRecords(scan.build()));
      page.getRecordsList().forEach(record -> locators.add(record.getLocator()));
      scan.getRangeBuilder().setStart(page.getNextStart());
      if (!isRewritten && locators.size() >= 50) {
        isRewritten = true;
        executeSql("CLUSTER phasegate.rows_cart USING rows_cart_pkey");
      }
    } while (!scan.getRange().getStart().isEmpty());

    assertThat(isRewritten).isTrue();
    assertThat(locators).hasSize(200);
  }

  @Test
  void keepsZeroCountThroughServerKill() throws Exception {
    executeSql("ALTER SYSTEM SET wal_writer_delay = '10s'");
    executeSql("SELECT pg_reload_conf()");
    loadRows(3, 1);
    sendConversions(prepareConversions(3, 2));
    assertThat(countRecords()).containsOnlyKeys(2);

    POSTGRES.database.server.restart();

    assertThat(countRecords()).containsExactly(Map.entry(2, 3L));
  }

  @Test
  void countsLastOldRowOfTableThatIsLargeEnoughToSample() {
    loadRows(20_000, 1_500);
    List<ConvertRequest> conversions = new ArrayList<>();
    scanShards(
        createScan(3, 0, 2).setMaxBytes(1 << 20),
        (scan, page) -> conversions.add(createConversion(scan, page)));
    conversions.set(0, conversions.get(0).toBuilder().removeRecords(0).build());

    int convertedCount = sendConversions(conversions.subList(0, 10));
    assertThat(countRecords().get(1))
        .isCloseTo(20_000L - convertedCount, Percentage.withPercentage(30));

    sendConversions(conversions);
    assertThat(countRecords().get(1)).isBetween(1L, 20L);
  }

  @Test
  void exceedsScanLimitByAtMostOneRecord() {
    loadRows(20, 5_000);

    assertThat(prepareConversions(3, 2))
        .hasSize(10)
        .allMatch(conversion -> conversion.getRecordsCount() == 2);
  }

  @Test
  void reportsNoLagOfReceiverThatReplaysNothing() throws Exception {
    loadRows(1, 1);
    ConvertRequest conversion = prepareConversions(3, 2).get(0);
    String position = executeSql("SELECT pg_current_wal_flush_lsn()").get(0);
    try (Connection archiver =
        DriverManager.getConnection(
            POSTGRES.database.server.getUri()
                + "&replication=true&preferQueryMode=simple&assumeMinServerVersion=14")) {
      PGReplicationStream stream =
          archiver
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .physical()
              .withStartPosition(LogSequenceNumber.valueOf(position))
              .start();
      TestDatabase.waitUntil(
          () -> {
            awaitResult(sendWrite(3, createPut("a", createEnvelope(2, "2"))));
            stream.readPending();
            stream.forceUpdateStatus();
            return executeSql("SELECT replay_lag > '100 ms' FROM pg_stat_replication")
                .contains("t");
          });
      assertThat(awaitResult(getStore().convertRecords(conversion)).getLagMillis()).isZero();
    }
  }

  @Test
  void reportsReplayLagOfStandby() throws Exception {
    loadRows(1, 1);
    ConvertRequest conversion = prepareConversions(3, 2).get(0);
    assertThat(awaitResult(getStore().convertRecords(conversion)).getLagMillis()).isZero();

    try (PostgresServer standby =
            POSTGRES.database.server.startStandby(
                directory, List.of("recovery_min_apply_delay=1h"));
        FencedStore standbyStore =
            POSTGRES.database.openStore(
                StoreKind.TABLE,
                JsonNodeFactory.instance.objectNode().put("url", standby.getUri()))) {
      TestDatabase.waitUntil(
          () -> {
            awaitResult(sendWrite(3, createPut("a", createEnvelope(2, "2"))));
            return awaitResult(getStore().convertRecords(conversion)).getLagMillis() > 500;
          });
      assertThat(
              assertFailure(
                      standbyStore.scanRecords(createScan(3, 0, 2).build()), ErrorCode.UNAVAILABLE)
                  .getMessage())
          .contains("standby");
    }
  }
}
