package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The writes of a subscription invalidate no cache entry. */
class SubscribedTableTest extends TableFixture {
  /** Registers the table as REFRESH PUBLICATION does, which would need a publisher. */
  private static final String SUBSCRIBE =
      """
      CREATE SUBSCRIPTION copies CONNECTION '' PUBLICATION source WITH (connect = false, slot_name = NONE);
      INSERT INTO pg_subscription_rel SELECT oid, 'items'::regclass, 'r', NULL FROM pg_subscription
      """;

  @AfterEach
  void dropSubscription() throws SQLException {
    executeSql("DROP SUBSCRIPTION IF EXISTS copies");
  }

  @Test
  void dropsEntriesAndAddsNoneOnceSubscriptionFillsMappedTable() throws Exception {
    executeSql(
        "CREATE TABLE items (id text PRIMARY KEY, body jsonb); INSERT INTO items VALUES ('a', '1')");
    baselineAndEnforceTable(FORMAT, "items", Map.of());
    raiseFence(1, 1, 1);
    String stamp = awaitResult(getStore().findAlteredTables(List.of(FORMAT))).get(FORMAT);
    awaitResult(getStore().recordTableStamp(FORMAT, stamp));
    assertThat(executeSql("SELECT phasegate.compute_table_stamp('" + FORMAT + "')"))
        .as("the stamp of release 0.4.0")
        .containsExactly(stamp);
    assertThat(getRow(1, "a").getUncacheable()).isFalse();

    executeSql(SUBSCRIBE);

    assertThat(getRow(1, "a").getUncacheable()).isTrue();
    assertThat(awaitResult(getStore().findAlteredTables(List.of(FORMAT)))).containsKey(FORMAT);
  }
}
