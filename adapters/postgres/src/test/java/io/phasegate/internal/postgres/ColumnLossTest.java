package io.phasegate.internal.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.format.ColumnChanges;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The refusals that prevent a column change from losing values. */
class ColumnLossTest extends SqlTableFixture {
  private static ColumnChanges convertToEuros(ColumnChanges columns, boolean acceptsLoss) {
    columns.addColumn("euros", "int", "price");
    return acceptsLoss
        ? columns.dropColumnAcceptingLoss("price", "euros")
        : columns.dropColumn("price", "euros");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesContractUntilAttachedPartitionIsConverted(boolean acceptsLoss) throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2)) PARTITION BY LIST (id); CREATE TABLE early PARTITION OF items FOR VALUES IN (1)");
    applyChange(columns -> convertToEuros(columns, acceptsLoss));
    executeSql(
        "ALTER TABLE items DROP CONSTRAINT phasegate_converted_v2; CREATE TABLE late (LIKE items); INSERT INTO late VALUES (2, 7); ALTER TABLE items ATTACH PARTITION late DEFAULT");

    assertThatThrownBy(this::contractOldestVersion)
        .hasMessageContaining("column=price of table=late");
    executeAs(2, "UPDATE items SET euros = price");
    advanceUntilIdle();
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(2,7)");
  }

  @Test
  void refusesLossyConversionUnlessAccepted() throws Exception {
    executeSql(
        "CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2)); INSERT INTO items VALUES (1, 7), (2, 7.25)");
    assertThatThrownBy(() -> applyChange(columns -> convertToEuros(columns, false)))
        .hasMessageContainingAll("column=price", "dropColumnAcceptingLoss", "key=(2)");
    assertThat(executeSql("SELECT items FROM items WHERE id = 2")).containsExactly("(2,7.25)");

    rollBackAllChanges();
    applyChange(columns -> convertToEuros(columns, true));
    contractOldestVersion();
    assertThat(executeSql("SELECT items FROM items WHERE id = 2")).containsExactly("(2,7)");
  }

  @Test
  void refusesContractOfLossyValueWrittenAfterRowCheck() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2))");
    applyChange(columns -> convertToEuros(columns, false));
    executeAs(1, "INSERT INTO items VALUES (1, 7.25)");

    assertThatThrownBy(this::contractOldestVersion)
        .hasMessageContaining("column=price of table=items");
    executeSql("UPDATE items SET price = euros");
    advanceUntilIdle();
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(1,7)");
  }

  @Test
  void refusesVolatileDefaultButNotStableDefault() throws Exception {
    executeSql(
        "CREATE TABLE items (token uuid DEFAULT gen_random_uuid(), created timestamptz DEFAULT now())");
    applyChange(columns -> columns.renameColumn("created", "created_at"));
    assertThatThrownBy(() -> applyChange(columns -> columns.renameColumn("token", "code")))
        .hasMessageContaining("has the volatile default=gen_random_uuid()");
  }

  @Test
  void refusesInsertIntoOtherVersionAfterDefaultIsAltered() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, title text DEFAULT 'a')");
    applyChange(columns -> columns.renameColumn("title", "name"));
    executeSql("ALTER TABLE items ALTER name SET DEFAULT 'b'");

    assertThatThrownBy(() -> executeAs(1, "INSERT INTO items (id, name) VALUES (1, 'c')"))
        .hasMessageContaining("sets column=name of another version");
    assertThat(executeAs(1, "INSERT INTO items VALUES (1, 'c') RETURNING name"))
        .containsExactly("c");
  }

  @Test
  void attachesOnlyPartitionWhoseRowsHaveBothVersions() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, price int) PARTITION BY LIST (id)");
    applyChange(columns -> convertToEuros(columns, false).addColumn("note", "text", "'none'"));
    executeSql("CREATE TABLE bare (LIKE items); CREATE TABLE late (LIKE items INCLUDING ALL)");

    assertThatThrownBy(
            () ->
                executeSql(
                    "INSERT INTO bare VALUES (2, 7); ALTER TABLE items ATTACH PARTITION bare DEFAULT"))
        .hasMessageContaining("phasegate_converted_v2");
    for (String row :
        List.of("2, 7, NULL, 'a'", "2, NULL, 7, 'a'", "2, 7, 7, NULL", "2, 7, 0, 'a'")) {
      assertThatThrownBy(() -> executeSql("INSERT INTO late VALUES (" + row + ")"))
          .hasMessageContaining("phasegate_converted_v2");
    }
    executeSql(
        "INSERT INTO late VALUES (2, 7, 7, 'a'); ALTER TABLE items ATTACH PARTITION late DEFAULT");
    executeAs(2, "UPDATE items SET note = NULL");
    contractOldestVersion();
    assertThat(executeSql("SELECT items FROM items")).containsExactly("(2,7,)");
    assertThat(executeSql("SELECT conname FROM pg_constraint WHERE conname ~ 'phasegate_conv'"))
        .isEmpty();
  }

  @Test
  void refusesLossThatContractScanCannotSee() throws Exception {
    executeSql("CREATE TABLE items (id int PRIMARY KEY, price numeric(8,2), stock int)");
    applyChange(columns -> convertToEuros(columns, false));
    executeAs(1, "INSERT INTO items VALUES (1, 7.25), (2, 7)");
    assertThatThrownBy(this::contractOldestVersion).hasMessageContaining("column=price");

    for (String write :
        List.of("UPDATE items SET price = 7.5 WHERE id = 2", "INSERT INTO items VALUES (3, 0.5)")) {
      assertThatThrownBy(() -> executeAs(1, write))
          .hasMessageContaining("does not restore the written value");
    }
    executeAs(2, "UPDATE items SET stock = 1");
    executeAs(2, "UPDATE items SET euros = 8");
    advanceUntilIdle();
    assertThat(describeTable()).noneMatch(line -> line.startsWith("price"));
  }

  @Test
  void refusesCastThatDependsOnTimeZone() throws Exception {
    executeSql("CREATE TABLE items (ends timestamp, starts timestamptz)");
    assertRefused(
        columns -> columns.addColumn("ends_at", "timestamptz", "ends"), "is not immutable");
    rollBackAllChanges();
    assertRefused(columns -> columns.addColumn("day", "date", "starts"), "is not immutable");
    rollBackAllChanges();
    assertRefused(columns -> columns.dropColumnAcceptingLoss("ends", "starts"), "is not immutable");
    rollBackAllChanges();
    applyChange(columns -> columns.addColumn("ends_at", "timestamptz", "ends AT TIME ZONE 'UTC'"));
  }

  @Test
  void refusesEditOfDetachedPartitionThatHasPartitions() throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int, title text) PARTITION BY LIST (id);
        CREATE TABLE branch PARTITION OF items DEFAULT PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF branch DEFAULT;
        INSERT INTO items VALUES (1, 'a')
        """);
    applyChange(columns -> columns.renameColumn("title", "name"));

    executeSql("ALTER TABLE items DETACH PARTITION branch");
    assertThatThrownBy(() -> executeSql("UPDATE branch SET title = 'b'"))
        .hasMessageContaining("phasegate_converted_v2");
    executeSql(
        "UPDATE branch SET title = 'b', name = 'b'; ALTER TABLE items ATTACH PARTITION branch DEFAULT");
    assertThat(executeAs(1, "UPDATE items SET title = title || 'c' RETURNING name"))
        .containsExactly("bc");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE items DETACH PARTITION early; UPDATE early SET title = 'b'; INSERT INTO early VALUES (1, 'c'); ALTER TABLE items ATTACH PARTITION early FOR VALUES IN (1)",
        "DROP TABLE early; CREATE TABLE late (LIKE items INCLUDING ALL); INSERT INTO late VALUES (2, 'b'), (2, 'c'); ALTER TABLE items ATTACH PARTITION late DEFAULT"
      })
  void convertsPartitionThatIsAttachedDuringBackfill(String attachment) throws Exception {
    executeSql(
        """
        CREATE TABLE items (id int, title text DEFAULT 'none') PARTITION BY LIST (id);
        CREATE TABLE early PARTITION OF items FOR VALUES IN (1);
        INSERT INTO items VALUES (1, 'a')
        """);
    startChange(columns -> columns.renameColumn("title", "name"));
    advanceUntil(activity -> activity.startsWith("converting rows, "));
    executeSql(attachment);

    finishChange();
    assertThat(executeSql("SELECT name FROM items")).containsExactlyInAnyOrder("b", "c");
  }
}
