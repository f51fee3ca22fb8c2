package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.RowWrite;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The upgrade of an unfinished change that adds a column of numbers. */
class PaddedColumnsTest extends TableFixture {
  private void writeRowDuringChange(String addedType, int rowVersion, int schemaVersion)
      throws SQLException {
    executeSql(
        """
        CREATE DOMAIN price AS numeric(8,2); CREATE TYPE amount AS (units price, currency text);
        CREATE TABLE carts (id text PRIMARY KEY, total numeric(8,2))
        """);
    TableMapping.Column total = new TableMapping.Column("total", "numeric(8,2)");
    Map<Integer, Map<String, TableMapping.Column>> versions =
        Map.of(
            1,
            Map.of("total", total),
            2,
            Map.of("total", total, "fee", new TableMapping.Column("fee", addedType)));
    awaitResult(
        getStore()
            .baselineTable(
                new TableMapping(FORMAT, "public", "carts", List.of("id"), 1, null, versions)));
    awaitResult(getStore().enforceTable(FORMAT));
    raiseFence(1, 1, 1);
    awaitResult(proposeSecondVersion());
    raiseFence(2, rowVersion, 1, 2);
    String payload = "{\"total\":1}";
    RowWrite.Builder put = createPut("a", createEnvelope(rowVersion, payload));
    awaitResult(
        sendWrite(2, rowVersion == 1 ? put : put.addOlderForms(createEnvelope(1, payload))));
    executeSql("UPDATE phasegate.schema_version SET version = " + schemaVersion);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"numeric(8,2) | 1", "numeric(8,2)[] | 10", "price | 10", "amount[] | 10"})
  void refusesUpgradeIfRowHasAddedColumnThatPads(String addedType, int schemaVersion)
      throws SQLException {
    writeRowDuringChange(addedType, 2, schemaVersion);

    assertThatThrownBy(POSTGRES.database::checkUpgrade)
        .hasMessageContainingAll("format=" + FORMAT, "columns=[fee]", "phasegate contract");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"numeric | 2 | 10", "numeric(8) | 2 | 10", "price | 1 | 10", "price | 2 | 14"})
  void acceptsUpgradeIfNoRowLacksItsNotation(String addedType, int rowVersion, int schemaVersion)
      throws SQLException {
    writeRowDuringChange(addedType, rowVersion, schemaVersion);

    assertThatCode(POSTGRES.database::checkUpgrade).doesNotThrowAnyException();
  }
}
