package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A partition that is created after {@code enforce}. */
class LaterPartitionTest extends SqlTableFixture {
  @BeforeEach
  void createPartition() throws SQLException {
    executeSql("CREATE TABLE items (id bigint PRIMARY KEY, title text) PARTITION BY LIST (id)");
    startChange(columns -> columns.renameColumn("title", "name"));
    executeSql("CREATE TABLE later_items PARTITION OF items DEFAULT");
  }

  @Test
  @ExpectedToFail(
      value = "a partition inherits only row triggers",
      withExceptions = AssertionError.class)
  void refusesTruncate() {
    assertTruncateIsRefused();
  }

  @Test
  void refusesTruncateAfterRepeatedEnforce() throws SQLException {
    executeSql("SELECT phasegate.enforce_sql_table('items')");

    assertTruncateIsRefused();
  }

  private static void assertTruncateIsRefused() {
    assertThatThrownBy(() -> executeSql("TRUNCATE later_items")).hasMessageContaining("use DELETE");
  }
}
