package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.store.RecordLocator;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.PendingInvalidation;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Residual;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables with triggers, cascades and properties that affect a guarantee. */
class TriggerTest extends TableFixture {
  private static final String CARTS = "CREATE TABLE carts (id text PRIMARY KEY, body jsonb);";

  private void baselineAndEnforceCarts(String definition) throws SQLException {
    executeSql(definition);
    baselineAndEnforceTable(FORMAT, "carts", Map.of());
    FleetState state =
        createState(1, 1, 1).toBuilder()
            .addCacheBindings(
                CacheBinding.newBuilder()
                    .setTableFormat(FORMAT)
                    .setCacheFormat(FORMAT)
                    .setKeyPrefix("row:"))
            .build();
    awaitResult(getStore().raiseFence(RaiseFenceRequest.newBuilder().setState(state).build()));
  }

  @Test
  void admitsPlainWritesInWriteVersionAfterRelease() throws SQLException {
    baselineAndEnforceCarts(CARTS);
    raiseFence(2, 2, 2);

    executeSql("SELECT phasegate.release_table('carts'); INSERT INTO carts VALUES ('a', '{}')");

    assertThat(getRow(2, "a").getEnvelope().getVersion()).isEqualTo(2);
  }

  @Test
  void keepsLastvalThroughEdit() throws SQLException {
    baselineAndEnforceCarts(CARTS + "CREATE SEQUENCE public.ids START 7000");

    executeSql(
        """
                DO $$ BEGIN
                  PERFORM nextval('ids'), phasegate.start_edit(''), phasegate.start_early_recording();
                  INSERT INTO carts VALUES (lastval(), '1');
                  INSERT INTO carts VALUES (lastval() + 1, '1');
                END $$
                """);

    assertThat(executeSql("SELECT id FROM carts")).containsExactlyInAnyOrder("7000", "7001");
  }

  @Test
  void refusesEditOfPayloadInAnotherVersionThanItNames() throws SQLException {
    baselineAndEnforceCarts(
        "CREATE TABLE carts (id text PRIMARY KEY, body jsonb, note text, raw json DEFAULT '\"\\u0000\"')");
    String edit = "BEGIN; SELECT phasegate.start_edit('%s'); UPDATE carts SET %s; COMMIT";
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));
    executeSql(edit.formatted("", "body = '3'"));
    raiseFence(2, 2, 1, 2);
    awaitResult(sendWrite(2, createPut("a", createEnvelope(2, "2"))));

    for (String versions : List.of("", FORMAT + "=1")) {
      assertThatThrownBy(() -> executeSql(edit.formatted(versions, "body = '1'")))
          .hasMessageContaining("WRONG_VERSION");
    }
    executeSql(edit.formatted("", "note = 'unmapped'"));
    executeSql("SET phasegate.assumes_write_version = on; " + edit.formatted("", "body = '4'"));
    executeSql(edit.formatted(FORMAT + "=2", "body = (body::int + 1)::text::jsonb"));
    assertThat(executeSql("SELECT body FROM carts")).containsExactly("5");
  }

  @Test
  void createsDroppedTableOfRemovedFormatAgain() throws SQLException {
    raiseFence(1, 1, 1);
    FleetState withoutFormat = createState(2, 1, 1).toBuilder().clearFormats().build();
    awaitResult(
        getStore().raiseFence(RaiseFenceRequest.newBuilder().setState(withoutFormat).build()));
    executeSql("DROP TABLE phasegate.rows_cart");

    raiseFence(3, 1, 1);

    awaitResult(sendWrite(3, createPut("a", OLD_RECORD)));
    assertThat(getRow(3, "a").getEnvelope()).isEqualTo(OLD_RECORD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      tag       | ALTER TYPE tag RENAME VALUE 'old' TO 'new'
      tag[]     | ALTER TYPE tag RENAME VALUE 'old' TO 'new'
      label[]   | ALTER TYPE tag RENAME VALUE 'old' TO 'new'
      tag_range | ALTER TYPE tag RENAME VALUE 'old' TO 'new'
      pair      | ALTER TYPE tag RENAME VALUE 'old' TO 'new'
      pair      | ALTER TYPE pair DROP ATTRIBUTE first
      """)
  void reportsTableWhoseValuesChangeWithNestedType(String type, String change) throws SQLException {
    baselineAndEnforceCarts(
        """
        CREATE TYPE tag AS ENUM ('old'); CREATE DOMAIN label AS tag;
        CREATE TYPE tag_range AS RANGE (subtype = tag); CREATE TYPE pair AS (first int, second label);
        CREATE TABLE carts (id text PRIMARY KEY, body jsonb, other %s)
        """
            .formatted(type));
    assertThat(awaitResult(getStore().findAlteredTables(List.of(FORMAT)))).isEmpty();

    executeSql(change);

    assertThat(awaitResult(getStore().findAlteredTables(List.of(FORMAT)))).containsKey(FORMAT);
  }

  private List<String> replayInvalidations() {
    List<String> keys = new ArrayList<>();
    List<PendingInvalidation> listed;
    do {
      listed =
          awaitResult(
                  getStore()
                      .listPendingWork(
                          ListPendingWorkRequest.newBuilder().setMaxInvalidationCount(10).build()))
              .getInvalidationsList();
      for (PendingInvalidation pending : listed) {
        pending.getKeysList().forEach(key -> keys.add(key.getKey()));
        awaitResult(
            getStore()
                .completePendingWork(
                    CompletePendingWorkRequest.newBuilder()
                        .addInvalidationIds(pending.getId())
                        .build()));
      }
    } while (!listed.isEmpty());
    return keys;
  }

  @Test
  void firesTriggersOfEachWriteAndNoneForConversion() throws SQLException {
    baselineAndEnforceCarts(
        CARTS
            + """
        CREATE TABLE events (name text);
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO events VALUES (TG_OP || TG_NAME); RETURN NEW; END';
        CREATE TRIGGER "1" BEFORE INSERT OR UPDATE ON carts FOR EACH ROW
          WHEN (NOT NEW.body ? ') EXECUTE FUNCTION $1?') EXECUTE FUNCTION log_event();
        COMMENT ON TRIGGER "1" ON carts IS 'kept'
        """);
    awaitResult(sendWrite(1, createPut("a", OLD_RECORD)));
    raiseFence(2, 2, 1, 2);
    executeSql(
        """
        CREATE TRIGGER "2" AFTER UPDATE ON carts REFERENCING NEW TABLE AS changed EXECUTE FUNCTION log_event();
        CREATE CONSTRAINT TRIGGER "3" AFTER UPDATE ON carts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_event();
        CREATE TRIGGER "4" AFTER INSERT ON carts EXECUTE FUNCTION log_event()
        """);

    assertThat(sendConversions(prepareConversions(2, 2))).isOne();
    awaitResult(sendWrite(2, createPut("a", createEnvelope(2, "3"))));

    assertThat(executeSql("TABLE events"))
        .containsExactly("INSERT1", "UPDATE1", "UPDATE2", "UPDATE3");
    assertThat(executeSql("SELECT obj_description(oid) FROM pg_trigger WHERE tgname = '1'"))
        .containsExactly("kept");
    assertThat(replayInvalidations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void firesTriggersForRepairUnlessItChangesOnlyResiduals(
      boolean changesOnlyResiduals, int expectedEventCount) throws SQLException {
    baselineAndEnforceCarts(
        CARTS
            + """
        CREATE TABLE events (name text);
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO events VALUES (TG_OP); RETURN NEW; END';
        CREATE TRIGGER audit AFTER UPDATE ON carts FOR EACH ROW EXECUTE FUNCTION log_event()
        """);
    Envelope withResidual =
        OLD_RECORD.toBuilder()
            .addResiduals(Residual.newBuilder().setVersion(2).setData(OLD_RECORD.getPayload()))
            .build();
    awaitResult(sendWrite(1, createPut("a", withResidual)));
    long revision = getRow(1, "a").getRevision();
    RepairRecordRequest request =
        RepairRecordRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(1))
            .setFormat(FORMAT)
            .setLocator(new RecordLocator(2, "a").encode())
            .setExpectedRevision(revision)
            .setReplacement(OLD_RECORD)
            .setChangesOnlyResiduals(changesOnlyResiduals)
            .build();

    awaitResult(getStore().repairRecord(request));

    assertThat(getRow(1, "a").getEnvelope()).isEqualTo(OLD_RECORD);
    assertThat(getRow(1, "a").getRevision()).isGreaterThan(revision);
    assertThatThrownBy(() -> awaitResult(getStore().repairRecord(request)))
        .hasMessageContaining("CONFLICT");
    assertThat(executeSql("TABLE events")).hasSize(expectedEventCount);
  }

  @Test
  void returnsRowsThatCascadeChangedAlsoToRepeatedStep() throws SQLException {
    baselineAndEnforceCarts(
        CARTS
            + """
        CREATE TABLE lines (id int PRIMARY KEY, cart text REFERENCES carts ON DELETE CASCADE, body json);
        INSERT INTO carts VALUES ('a', '1'); INSERT INTO lines VALUES (7, 'a', '1')
        """);
    baselineAndEnforceTable("line", "lines", Map.of());

    CommitRequest.Builder step =
        createCommit(
            getStore(), 1, createPut("a", OLD_RECORD).setDelete(Empty.getDefaultInstance()));
    step.getMarkerBuilder().getIdBuilder().setSource("jobs").setSequence(1).setStep("main");

    CommitResponse response = awaitResult(getStore().commit(step.build()));
    CommitResponse repetition = awaitResult(getStore().commit(step.build()));

    assertThat(response.getChangedRows().getRowsList())
        .contains(ChangedRows.RowKey.newBuilder().setFormat("line").setKey("7").build());
    assertThat(repetition.getOutcome()).isEqualTo(CommitResponse.Outcome.DUPLICATE);
    assertThat(repetition.getChangedRows().getRowsList())
        .containsExactlyInAnyOrderElementsOf(response.getChangedRows().getRowsList());
  }

  @Test
  void recordsAndFencesManualEditsInEveryReplicationRole() throws SQLException {
    baselineAndEnforceCarts(CARTS + "INSERT INTO carts SELECT generate_series(1, 6000), '1'");
    String edit = "SET session_replication_role = replica; UPDATE carts SET id = 'new' || id";

    assertThatThrownBy(() -> executeSql(edit)).hasMessageContaining("STALE_EPOCH");
    assertThatThrownBy(() -> executeSql("SET phasegate.epoch = 1; TRUNCATE carts"))
        .hasMessageContaining("use DELETE");
    executeSql("SELECT phasegate.start_edit(''); " + edit);

    assertThat(getRow(1, "new1").getRevision()).isGreaterThan(1);
    assertThat(replayInvalidations()).hasSize(12_000).contains("row:1", "row:new6000");
  }

  @Test
  void refusesWriteThatTriggerSkipsOrWhoseKeyIsTruncated() throws SQLException {
    baselineAndEnforceCarts(
        """
        CREATE TABLE carts (id varchar(3) PRIMARY KEY, body jsonb); INSERT INTO carts VALUES ('bob', '7');
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE DELETE ON carts FOR EACH ROW EXECUTE FUNCTION skip_row()
        """);

    assertFailure(sendWrite(1, createPut("bob ", OLD_RECORD)), ErrorCode.INVALID_ARGUMENT);
    assertFailure(sendWrite(1, createPut("eve ", OLD_RECORD)), ErrorCode.INVALID_ARGUMENT);
    assertFailure(
        sendWrite(1, createPut("bob", OLD_RECORD).setDelete(Empty.getDefaultInstance())),
        ErrorCode.INVALID_ARGUMENT);

    assertThat(executeSql("SELECT id || body::text FROM carts")).containsExactly("bob7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      UNLOGGED              | ALTER TABLE carts SET UNLOGGED
      collation=insensitive | CREATE COLLATION insensitive (provider = icu, locale = 'und-u-ks-level2', deterministic = false); ALTER TABLE carts ALTER id TYPE text COLLATE insensitive
      publication=reporting | CREATE PUBLICATION reporting FOR TABLE carts
      rule=ignore           | CREATE RULE ignore AS ON DELETE TO carts DO INSTEAD NOTHING
      inheritance           | CREATE TABLE child () INHERITS (carts)
      GENERATED             | ALTER TABLE carts DROP body, ADD body text GENERATED ALWAYS AS (id) STORED
      rowCount=2            | INSERT INTO carts VALUES ('', '1'), (repeat('k', 1025), '1')
      """)
  void refusesBaselineWithNameOfProperty(String expectedProblem, String change)
      throws SQLException {
    assertThatThrownBy(() -> baselineAndEnforceCarts(CARTS + change))
        .hasMessageContaining(expectedProblem);

    assertThat(executeSql("SELECT attname FROM pg_attribute WHERE attrelid = 'carts'::regclass"))
        .doesNotContain("phasegate_version");
  }
}
