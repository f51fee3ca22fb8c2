package io.phasegate.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.postgres.TableMapping.Column;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScannedRecord;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change that splits one column, retypes another and renames the field of a third. */
class ColumnMappingTest extends TableFixture {
  private static final Map<String, Column> OLD_COLUMNS =
      Map.of(
          "name",
          new Column("name", "text"),
          "price",
          new Column("price", "numeric(8,2)"),
          "tags",
          new Column("tags", "text[]"));
  private static final Map<String, Column> NEW_COLUMNS =
      Map.of(
          "first",
          new Column("First Name", "text"),
          "last",
          new Column("last_name", "text"),
          "cents",
          new Column("cents", "bigint"),
          "labels",
          new Column("tags", "text[]"));
  private static final Envelope OLD_CART =
      createEnvelope(1, "{\"name\":\"Ada King\",\"price\":1.50,\"tags\":[\"new\"]}");
  private static final Envelope NEW_CART =
      createEnvelope(2, "{\"cents\":150,\"first\":\"Ada\",\"labels\":[\"new\"],\"last\":\"King\"}");

  private CompletableFuture<Empty> sendBaseline(Map<Integer, Map<String, Column>> versions) {
    return getStore()
        .baselineTable(
            new TableMapping(FORMAT, "public", "carts", List.of("id"), 1, null, versions));
  }

  @BeforeEach
  void adoptTable() throws SQLException {
    executeSql(
        """
        CREATE TABLE carts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
          name text NOT NULL, price numeric(8,2) NOT NULL, tags text[] NOT NULL, note text);
        INSERT INTO carts VALUES (DEFAULT, 'Ada King', 1.5, '{new}', 'unmapped')
        """);
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS)));
    awaitResult(getStore().enforceTable(FORMAT));
    raiseFence(1, 1, 1);
  }

  @Test
  void addsColumnsAtExpandAndDropsOldOnesAtContract() throws SQLException {
    migrateToSecondVersion();

    raiseFence(4, 2, 2);

    assertThat(listColumns())
        .containsExactlyInAnyOrder("id", "tags", "note", "First Name", "last_name", "cents");
    assertThat(executeSql("SELECT (cents, last_name, note) FROM carts ORDER BY id"))
        .containsExactly("(150,King,unmapped)", "(150,King,)");
    assertThat(getRow(4, "1").getEnvelope()).isEqualTo(NEW_CART);
  }

  @Test
  void dropsNewColumnsAfterRollback() throws SQLException {
    migrateToSecondVersion();

    raiseFence(4, 1, 1, 2);
    convertRows(4, NEW_CART, OLD_CART);
    raiseFence(5, 1, 1);

    assertThat(listColumns()).containsExactlyInAnyOrder("id", "name", "price", "tags", "note");
    assertThat(getRow(5, "2").getEnvelope()).isEqualTo(OLD_CART);
  }

  @Test
  void refusesWhatWouldLoseData() {
    assertFailure(proposeSecondVersion(), ErrorCode.FAILED_PRECONDITION);
    assertThat(
            assertFailure(
                    sendWrite(1, createPut("1", createEnvelope(1, "{\"color\":1}"))),
                    ErrorCode.INVALID_ARGUMENT)
                .getMessage())
        .contains("field=color");
    for (Column column : List.of(new Column("note", "text"), new Column("added", "no_such_type"))) {
      assertFailure(
          sendBaseline(Map.of(1, OLD_COLUMNS, 2, Map.of("field", column))),
          ErrorCode.INVALID_ARGUMENT);
    }
    assertThatThrownBy(() -> new Column("added", "text, DROP note"))
        .hasMessageContaining("not the name of a SQL type");
    assertThat(getRow(1, "1").getEnvelope()).isEqualTo(OLD_CART);
  }

  private void migrateToSecondVersion() throws SQLException {
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    assertThat(listColumns()).doesNotContain("cents");
    raiseFence(2, 1, 1, 2);
    assertThat(listColumns()).contains("price", "cents");
    awaitResult(sendWrite(2, createPut("2", OLD_CART)));
    raiseFence(3, 2, 1, 2);
    awaitResult(sendWrite(3, createPut("2", NEW_CART)));
    convertRows(3, OLD_CART, NEW_CART);
  }

  private static List<String> listColumns() throws SQLException {
    return executeSql(
        """
    SELECT column_name FROM information_schema.columns
    WHERE table_name = 'carts' AND column_name NOT LIKE 'phasegate%'
    """);
  }

  private void convertRows(long epoch, Envelope expected, Envelope converted) {
    scanShards(
        createScan(epoch, 0, converted.getVersion()),
        (scan, page) -> {
          assertThat(page.getRecordsList())
              .extracting(ScannedRecord::getEnvelope)
              .containsOnly(expected);
          sendConversions(List.of(createConversion(scan, page, envelope -> converted)));
        });
    assertThat(countRecords()).containsOnlyKeys(converted.getVersion());
  }
}
