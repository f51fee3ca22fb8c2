package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createCommit;
import static io.phasegate.store.conformance.TableFixtures.createDelete;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A policy hides the row "hidden" from the role of a store. */
class RowSecurityTest extends TableFixture {
  private TableStore restricted;

  @BeforeEach
  void hideRow() throws SQLException {
    raiseFence(1, 1, 1);
    for (String key : List.of("hidden", "visible")) {
      awaitResult(sendWrite(1, createPut(key, OLD_RECORD)));
    }
    executeSql(
        """
        DROP ROLE IF EXISTS tenant; CREATE ROLE tenant IN ROLE pg_read_all_data, pg_write_all_data, pg_monitor;
        ALTER TABLE phasegate.rows_cart ENABLE ROW LEVEL SECURITY;
        CREATE POLICY tenant_rows ON phasegate.rows_cart USING (key <> 'hidden')
        """);
    String url = POSTGRES.database.server.getUri() + "&options=-c%20role%3Dtenant";
    restricted =
        (TableStore)
            POSTGRES.database.openStore(
                StoreKind.TABLE, JsonNodeFactory.instance.objectNode().put("url", url));
  }

  @AfterEach
  void closeStore() {
    restricted.close();
  }

  @Test
  void scanFailsInsteadOfSkippingHiddenRow() {
    assertThatThrownBy(
            () ->
                scanShards(
                    createScan(1, 0, 2), (scan, page) -> awaitResult(restricted.scanRecords(scan))))
        .hasMessageContaining("row-level security");
  }

  @Test
  void listingOfJobFailsInsteadOfSkippingHiddenRow() {
    ListRowsRequest request =
        ListRowsRequest.newBuilder()
            .setHeader(createHeader(1))
            .setFormat(FORMAT)
            .addReadableVersions(1)
            .setMaxBytes(8192)
            .build();

    assertThatThrownBy(() -> awaitResult(restricted.listRows(request)))
        .hasMessageContaining("row-level security");
  }

  @Test
  void deletesVisibleRowAndRefusesHiddenOne() throws SQLException {
    deleteRow("visible");

    assertThatThrownBy(() -> deleteRow("hidden")).hasMessageContaining("row security hides it");
    assertThat(executeSql("SELECT key FROM phasegate.rows_cart")).containsExactly("hidden");
  }

  private void deleteRow(String key) {
    awaitResult(restricted.commit(createCommit(restricted, 1, createDelete(key)).build()));
  }
}
