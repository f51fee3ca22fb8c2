package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.NotationScope;
import io.phasegate.internal.postgres.table.TableColumns;
import io.phasegate.internal.postgres.table.TableDefinition;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.ShardControlState;
import io.phasegate.protocol.StoreKind;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** One snapshot of a store's row in {@code phasegate.control} and of the table definitions. */
public record Catalog(
    StoreKind kind,
    long revision,
    ShardControlState control,
    FleetState drainedFence,
    Map<String, TableDefinition> definitions,
    Map<String, TableColumns> columnsByFormat,
    List<String> formatsWithStatementTriggers) {

  public static Catalog load(Pipeline pipeline, StoreKind kind) throws SQLException {
    Sql query =
        Sql.of(
            """
        SELECT revision, state, drained_fence, ARRAY(SELECT definition FROM phasegate.formats),
          ARRAY(SELECT format FROM phasegate.formats
            WHERE phasegate.has_statement_trigger(phasegate.find_table(definition))) AS triggered
        FROM phasegate.control WHERE store = $1
        """,
            kind.name());
    Map<String, TableColumns> columnsByFormat = new HashMap<>();
    List<Catalog> rows = pipeline.addQuery(query, row -> readRow(kind, row, columnsByFormat));
    Sql mappedTables =
        Sql.of(
            """
            SELECT format, phasegate.find_table(definition) FROM phasegate.formats
            WHERE definition::jsonb #>> '{mapping,payloadColumn}' IS NULL
            """);
    columnsByFormat.putAll(TableColumns.loadAll(pipeline, mappedTables));
    // Maintenance and commands write without an epoch that a session has adopted.
    ClusterVersions.checkStoredFence(rows.get(0).getFence());
    return rows.get(0);
  }

  private static Catalog readRow(
      StoreKind kind, ResultSet row, Map<String, TableColumns> columnsByFormat)
      throws SQLException {
    return new Catalog(
        kind,
        row.getLong(1),
        ResultColumns.readMessage(row, 2, ShardControlState.parser()),
        ResultColumns.readMessage(row, 3, FleetState.parser()),
        ResultColumns.readList(row, 4, String[].class).stream()
            .map(TableDefinition::parseJson)
            .collect(
                Collectors.toMap(
                    definition -> definition.mapping().format(), definition -> definition)),
        columnsByFormat,
        ResultColumns.readList(row, row.findColumn("triggered"), String[].class));
  }

  public FleetState getFence() {
    return control.getFence();
  }

  public Optional<TableDefinition> findDefinition(String format) {
    return Optional.ofNullable(definitions.get(format));
  }

  /** Returns the table of the rows of {@code format}, unless the fence lacks the format. */
  public Optional<RecordTable> findRowTable(String format) {
    List<Integer> liveVersions = getLiveVersions(getFence(), format);
    return findDefinition(format)
        .filter(definition -> !liveVersions.isEmpty())
        .map(
            definition ->
                definition.createRecordTable(
                    liveVersions, columnsByFormat.getOrDefault(format, TableColumns.NONE)))
        .map(
            table ->
                table.withNotationScope(
                    NotationScope.create(getFence().getFormatsOrThrow(format))));
  }

  public static List<Integer> getLiveVersions(FleetState state, String format) {
    return state
        .getFormatsOrDefault(format, FormatState.getDefaultInstance())
        .getLiveVersionsList();
  }

  /**
   * Starts a change of the catalog. If this snapshot is outdated, the transaction fails with a
   * retryable error.
   */
  public void addRevisionIncrement(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of(
            """
        UPDATE phasegate.control SET revision = revision + 1 WHERE store = $1
        RETURNING phasegate.require_condition(revision = $2, 'the control state changed')
        """,
            kind.name(),
            revision + 1));
  }
}
