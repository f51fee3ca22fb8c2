package io.phasegate.internal.postgres;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createConversion;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createScan;
import static io.phasegate.store.conformance.TableFixtures.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.internal.postgres.store.RecordLocator;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.internal.postgres.table.TableMapping.Column;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScannedRecord;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  private static final String PUBLISH_ALL_COLUMNS =
      "CREATE PUBLICATION cdc FOR TABLE carts; COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have carts(*)'";

  private CompletableFuture<Empty> sendBaseline(Map<Integer, Map<String, Column>> versions) {
    return getStore()
        .baselineTable(
            new TableMapping(FORMAT, "public", "carts", List.of("id"), 1, null, versions));
  }

  @BeforeEach
  void baselineAndEnforceTable() throws SQLException {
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
    executeSql("ALTER TABLE carts ALTER name DROP NOT NULL, ALTER price DROP NOT NULL");

    awaitResult(getStore().prepareVersions(FORMAT, List.of(2)));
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

  /** A restored table receives fences that its rows have not followed. */
  @Test
  void keepsAndReadsColumnsOfRowWhoseVersionIsNoLongerLive() throws SQLException {
    migrateToSecondVersion();

    raiseFence(9, 1, 1);

    assertThatThrownBy(() -> awaitResult(getStore().cleanUpVersions(FORMAT)))
        .hasMessageContaining("a row of version=2 needs columns=[First Name, cents, last_name]");
    assertThatThrownBy(() -> awaitResult(getStore().prepareVersions(FORMAT, List.of(1, 2))))
        .hasMessageContaining("a row of version=2 needs columns=");
    assertThat(getRow(9, "1").getEnvelope()).isEqualTo(NEW_CART);
  }

  @Test
  void refusesFenceWithVersionThatRestoredMappingLacks() throws SQLException {
    assertThatThrownBy(() -> raiseFence(9, 2, 2)).hasMessageContaining("phasegate baseline");

    assertThat(getRow(1, "1").getEnvelope()).isEqualTo(OLD_CART);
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

  @Test
  void keepsValuesAndConstraintsOfOldColumnsUntilContract() throws SQLException {
    executeSql(
        """
        CREATE UNIQUE INDEX ON carts (id, name);
        CREATE TABLE notes (id bigint, author text, FOREIGN KEY (id, author) REFERENCES carts (id, name) ON UPDATE CASCADE);
        INSERT INTO notes VALUES (1, 'Ada King')
        """);
    migrateToSecondVersion();

    assertThat(executeSql("SELECT name FROM carts UNION ALL SELECT author FROM notes"))
        .containsExactly("Ada King", "Ada King", "Ada King");
    assertFailure(
        sendWrite(3, createPut("3", NEW_CART).addOlderForms(createEnvelope(1, "{\"price\":1}"))),
        ErrorCode.INVALID_ARGUMENT);
    assertThatThrownBy(() -> executeSql("SET phasegate.epoch = 3; UPDATE carts SET name = 'x'"))
        .hasMessageContaining("only the library can write column=name");
    executeSql("SET phasegate.epoch = 3; UPDATE carts SET note = 'edited'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX dependent ON carts (lower(name))",
        "ALTER TABLE carts ADD CONSTRAINT dependent UNIQUE (id, name)",
        "ALTER TABLE carts ADD CONSTRAINT dependent CHECK (price > 0)",
        "ALTER TABLE carts ADD dependent text GENERATED ALWAYS AS (lower(name)) STORED",
        "CREATE VIEW dependent AS SELECT name FROM carts",
        "CREATE POLICY dependent ON carts USING (name = 'x')",
        "CREATE FUNCTION public.dependent() RETURNS text LANGUAGE sql AS 'SELECT name FROM carts'"
      })
  void refusesContractWithNameOfDependentObject(String creation) throws SQLException {
    migrateToSecondVersion();
    executeSql(creation);

    assertThat(awaitResult(getStore().inspectChange(FORMAT, 2)))
        .anyMatch(blocker -> blocker.contains("dependent"));
    assertThat(
            assertFailure(
                    getStore().prepareVersions(FORMAT, List.of(2)), ErrorCode.FAILED_PRECONDITION)
                .getMessage())
        .contains("dependent", "NOT NULL depends on column=name");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      trigger watcher    | CREATE TRIGGER watcher BEFORE UPDATE OF name ON carts FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()
      UNLOGGED           | ALTER TABLE carts SET UNLOGGED
      column=price       | ALTER TABLE carts ALTER price TYPE real
      column=cents       | ALTER TABLE carts ADD cents text
      phasegate_fence    | ALTER TABLE carts DISABLE TRIGGER phasegate_fence
      the limit of 1600  | DO 'BEGIN FOR i IN 1..1590 LOOP ALTER TABLE carts ADD x int; ALTER TABLE carts DROP x; END LOOP; END'
      """)
  void refusesExpandOfTableThatChangedAfterBaseline(String expectedProblem, String change)
      throws SQLException {
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    executeSql(change);

    assertThat(assertFailure(proposeSecondVersion(), ErrorCode.FAILED_PRECONDITION).getMessage())
        .contains(expectedProblem);
    assertThat(listColumns()).doesNotContain("last_name");
  }

  @Test
  void raisesFenceWhileViewKeepsColumnOfRolledBackVersion() throws SQLException {
    migrateToSecondVersion();
    executeSql(
        "CREATE VIEW report AS SELECT cents FROM carts; ALTER TABLE carts ALTER cents SET NOT NULL");
    raiseFence(4, 1, 1, 2);
    awaitResult(sendWrite(4, createPut("3", OLD_CART)));
    convertRows(4, NEW_CART, OLD_CART);

    raiseFence(5, 1, 1);

    assertThat(
            assertFailure(getStore().cleanUpVersions(FORMAT), ErrorCode.FAILED_PRECONDITION)
                .getMessage())
        .contains("view report");
    assertFailure(getStore().prepareVersions(FORMAT, List.of(1, 2)), ErrorCode.FAILED_PRECONDITION);
    executeSql("DROP VIEW report");
    awaitResult(getStore().cleanUpVersions(FORMAT));
    assertThat(listColumns()).doesNotContain("cents");
  }

  @Test
  void keepsColumnThatRowNeeds() throws SQLException {
    migrateToSecondVersion();

    raiseFence(4, 1, 1);

    assertThat(
            assertFailure(getStore().cleanUpVersions(FORMAT), ErrorCode.FAILED_PRECONDITION)
                .getMessage())
        .contains("a row of version=2");
    assertThat(executeSql("SELECT cents FROM carts")).containsExactly("150", "150");
  }

  /** Writes a row whose shared column has another value in the older version. */
  private void writeDifferentLabels() throws SQLException {
    migrateToSecondVersion();
    Envelope cart =
        createEnvelope(2, "{\"cents\":150,\"first\":\"A\",\"labels\":[\"NEW\"],\"last\":\"K\"}");
    awaitResult(sendWrite(3, createPut("3", cart).addOlderForms(OLD_CART)));
  }

  @Test
  void storesValueOfWriteVersionInSharedColumn() throws SQLException {
    writeDifferentLabels();
    assertThat(getRow(3, "3").getEnvelope().getPayload().toStringUtf8()).contains("[\"NEW\"]");
  }

  @Test
  void refusesTrialThatChangesSharedColumnUnlessMappingDeclaresIt() {
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    Envelope changed = createEnvelope(2, NEW_CART.getPayload().toStringUtf8().replace("new", "N"));
    long revision = getRow(1, "1").getRevision();
    assertThat(findRefusals(NEW_CART, revision)).isEmpty();
    assertThat(findRefusals(changed, revision)).singleElement().asString().contains("column=tags");
    assertThat(findRefusals(changed, revision + 1)).as("of a row that was written since").isEmpty();

    Map<String, Column> declared = new HashMap<>(NEW_COLUMNS);
    declared.put("labels", new Column("tags", "text[]", /* convertedInPlace= */ true));
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, declared)));
    assertThat(findRefusals(changed, revision)).isEmpty();
  }

  private Collection<String> findRefusals(Envelope converted, long revision) {
    ConvertedRecord record =
        ConvertedRecord.newBuilder()
            .setLocator(new RecordLocator(/* tableIndex= */ 2, "1").encode())
            .setExpectedRevision(revision)
            .setEnvelope(converted)
            .build();
    return awaitResult(getStore().findRefusedConversions(FORMAT, List.of(record))).values();
  }

  @Test
  void publishesNewColumnsOfReplacedOneFromTheirCreation() throws SQLException {
    executeSql("CREATE PUBLICATION cdc FOR TABLE carts (id, price)");
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    assertThatThrownBy(() -> awaitResult(getStore().prepareVersions(FORMAT, List.of(1, 2))))
        .hasMessageContaining("publication=cdc sends column=price");

    executeSql(
        "COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have carts(First Name, cents, last_name)'");
    awaitResult(getStore().prepareVersions(FORMAT, List.of(1, 2)));
    assertThat(executeSql("SELECT unnest(attnames) FROM pg_publication_tables"))
        .containsExactly("id", "price", "First Name", "cents", "last_name");
  }

  @Test
  void keepsColumnsInPublishedFullIdentityUntilSubscribersHaveKey() throws SQLException {
    migrateToSecondVersion();
    String comment =
        "COMMENT ON PUBLICATION cdc IS 'phasegate: subscribers have carts(*) phasegate: subscribers identify carts(%s)'";
    executeSql(
        "ALTER TABLE carts REPLICA IDENTITY FULL; CREATE PUBLICATION cdc FOR TABLE carts;"
            + comment.formatted("price"));
    assertThatThrownBy(() -> awaitResult(getStore().prepareVersions(FORMAT, List.of(2))))
        .hasMessageContaining("sends column=price in REPLICA IDENTITY FULL");

    executeSql(comment.formatted("cents"));
    raiseFence(4, 1, 1, 2);
    convertRows(4, NEW_CART, OLD_CART);
    raiseFence(5, 1, 1);
    assertThatThrownBy(() -> awaitResult(getStore().cleanUpVersions(FORMAT)))
        .hasMessageContaining("sends column=cents in REPLICA IDENTITY FULL");
    executeSql(comment.formatted("id"));
    awaitResult(getStore().cleanUpVersions(FORMAT));
    assertThat(listColumns()).doesNotContain("cents");
  }

  @Test
  void refusesNameOfDroppedColumnUntilSubscribersHaveClearedIt() throws SQLException {
    executeSql(PUBLISH_ALL_COLUMNS);
    migrateToSecondVersion();
    raiseFence(4, 1, 1, 2);
    convertRows(4, NEW_CART, OLD_CART);
    executeSql("CREATE VIEW amounts AS SELECT cents FROM carts");
    raiseFence(5, 1, 1);
    assertThatThrownBy(this::prepareSecondVersion)
        .hasMessageContaining("the obsolete column=last_name is published");
    executeSql("DROP VIEW amounts");
    awaitResult(getStore().cleanUpVersions(FORMAT));

    for (String column : List.of("First Name", "cents", "last_name")) {
      String confirmation =
          "DELETE FROM phasegate.removed_published_columns WHERE table_name = E'\"public\".\"carts\"' AND column_name = E'%s'"
              .formatted(column);
      assertThatThrownBy(this::prepareSecondVersion).hasMessageContaining(confirmation);
      assertThat(listColumns()).doesNotContain(column);
      executeSql(confirmation);
    }

    prepareSecondVersion();
    assertThat(listColumns()).contains("cents");
  }

  @Test
  void reusesNameOfPublishedColumnThatHadNoValue() throws SQLException {
    executeSql(PUBLISH_ALL_COLUMNS);
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    raiseFence(2, 1, 1, 2);
    raiseFence(3, 1, 1);
    awaitResult(getStore().cleanUpVersions(FORMAT));
    assertThat(listColumns()).doesNotContain("cents");

    prepareSecondVersion();

    assertThat(listColumns()).contains("cents");
  }

  private void prepareSecondVersion() {
    awaitResult(getStore().prepareVersions(FORMAT, List.of(1, 2)));
  }

  @AfterEach
  void dropPublication() throws SQLException {
    executeSql("DROP PUBLICATION IF EXISTS cdc");
  }

  private void migrateToSecondVersion() throws SQLException {
    awaitResult(sendBaseline(Map.of(1, OLD_COLUMNS, 2, NEW_COLUMNS)));
    assertThat(listColumns()).doesNotContain("cents");
    raiseFence(2, 1, 1, 2);
    assertThat(listColumns()).contains("price", "cents");
    awaitResult(sendWrite(2, createPut("2", OLD_CART)));
    raiseFence(3, 2, 1, 2);
    awaitResult(sendWrite(3, createPut("2", NEW_CART).addOlderForms(OLD_CART)));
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
