package io.phasegate.internal.postgres.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.column.SqlTableSnapshot;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.TableDdl;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.SchemaChanges;
import io.phasegate.internal.postgres.store.SinglePayloadColumn;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the table of a format without a mapping, and adds and drops the columns of versions. */
final class RowTableChanges implements SchemaChanges {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowTableChanges.class);

  /** Limits how long the cleanup of one table delays the fence, which all formats share. */
  private static final Sql CLEANUP_TIMEOUT = Sql.of("SET LOCAL statement_timeout = '1s'");

  static final List<String> METADATA_COLUMNS =
      List.of(
          "phasegate_version",
          "phasegate_revision",
          "phasegate_residuals",
          "phasegate_residual_versions");

  private static final int MAX_FORMAT_NAME_BYTES = 50;

  @Override
  public void prepareProposal(Pipeline pipeline, FleetState state) throws SQLException {
    deleteDroppedDefinitions(pipeline, state);
    for (String format :
        listChangedFormats(Catalog.load(pipeline, StoreKind.TABLE).getFence(), state)) {
      prepareVersions(pipeline, format, Catalog.getLiveVersions(state, format));
    }
  }

  static void prepareVersions(Pipeline pipeline, String format, List<Integer> liveVersions)
      throws SQLException {
    Optional<VersionColumns> columns = VersionColumns.load(pipeline, format);
    if (columns.isPresent()) {
      columns.get().checkChange(liveVersions);
      columns.get().addMissingColumns(liveVersions);
    } else {
      SqlTableSnapshot.load(pipeline, format).checkLiveVersions(pipeline, liveVersions);
    }
  }

  @Override
  public void prepareFence(Pipeline pipeline, FleetState state) throws SQLException {
    deleteDroppedDefinitions(pipeline, state);
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    for (String format : listChangedFormats(catalog.getFence(), state)) {
      Optional<TableDefinition> definition = catalog.findDefinition(format);
      // A restored database can lack a baseline or an enforce that preceded the state.
      List<Integer> liveVersions = Catalog.getLiveVersions(state, format);
      definition.ifPresent(stored -> stored.checkUsable(liveVersions));
      if (definition.isPresent()
          && new VersionColumns(pipeline, catalog, definition.get())
              .addMissingColumns(liveVersions)) {
        catalog = Catalog.load(pipeline, StoreKind.TABLE);
      }
    }
  }

  /** A format that {@code state} restores gets a new table if its former, empty one was dropped. */
  private static void deleteDroppedDefinitions(Pipeline pipeline, FleetState state)
      throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    List<String> addedFormats =
        listChangedFormats(catalog.getFence(), state).stream()
            .filter(format -> !catalog.getFence().containsFormats(format))
            .filter(format -> catalog.findDefinition(format).isPresent())
            .toList();
    if (!addedFormats.isEmpty()) {
      catalog.addRevisionIncrement(pipeline);
      // A definition has a write version once a fence has had its format.
      pipeline.addStatement(
          Sql.of(
              """
              DELETE FROM phasegate.formats WHERE format = ANY($1)
                AND write_version IS NOT NULL AND phasegate.find_table(definition) IS NULL
              """,
              Sql.bindTexts(addedFormats)));
      pipeline.commit();
    }
  }

  @Override
  public void addFenceUpdate(Pipeline pipeline, Catalog catalog, FleetState state) {
    new TreeMap<>(state.getFormatsMap())
        .forEach(
            (format, formatState) -> {
              if (formatState.getSqlTable()) {
                return;
              }
              TableDefinition definition =
                  catalog
                      .findDefinition(format)
                      .orElseGet(() -> addGeneratedTable(pipeline, format));
              new VersionColumns(pipeline, catalog, definition).addFenceUpdate(formatState);
            });
  }

  @Override
  public void completeFence(Pipeline pipeline, Catalog catalog) {
    for (String format : listChangedFormats(catalog.drainedFence(), catalog.getFence())) {
      try {
        if (catalog.columnsByFormat().containsKey(format)) {
          cleanUpColumns(pipeline.withPreamble(CLEANUP_TIMEOUT), format);
        }
      } catch (SQLException | PhasegateException e) {
        LOGGER.info(
            "The cleanup of format={} continues in the background: {}", format, e.getMessage());
      }
    }
  }

  static void cleanUpColumns(Pipeline pipeline, String format) throws SQLException {
    Optional<VersionColumns> columns = VersionColumns.load(pipeline, format);
    if (columns.isPresent() && columns.get().catalog().getFence().containsFormats(format)) {
      columns.get().allowNullInAbandonedColumns();
      columns.get().dropObsoleteColumns();
    }
  }

  private static List<String> listChangedFormats(FleetState fence, FleetState state) {
    return state.getFormatsMap().keySet().stream()
        .filter(
            format ->
                state.getEpoch() > fence.getEpoch()
                    && !state
                        .getFormatsOrThrow(format)
                        .equals(
                            fence.getFormatsOrDefault(format, FormatState.getDefaultInstance())))
        .sorted()
        .toList();
  }

  /** Returns the mapping of the table that the adapter creates for a format without a baseline. */
  static TableMapping createGeneratedMapping(String format) {
    byte[] name = format.getBytes(UTF_8);
    String table =
        "rows_"
            + (name.length <= MAX_FORMAT_NAME_BYTES
                ? format
                : UUID.nameUUIDFromBytes(name).toString());
    return new TableMapping(
        format,
        "phasegate",
        table,
        List.of("key"),
        1,
        SinglePayloadColumn.DEFAULT.name(),
        Map.of());
  }

  /** The defaults are constants, so the server does not rewrite the table. */
  static void addMetadataColumns(Pipeline pipeline, TableMapping mapping) {
    TableDdl.addAlteration(
        pipeline,
        mapping,
        Stream.of(
            Sql.of(
                "ADD phasegate_version integer NOT NULL DEFAULT $1",
                Sql.formatInteger(mapping.baselineVersion())),
            Sql.of("ADD phasegate_revision bigint NOT NULL DEFAULT 1"),
            Sql.of("ADD phasegate_residuals bytea"),
            Sql.of("ADD phasegate_residual_versions integer[]")));
  }

  private static TableDefinition addGeneratedTable(Pipeline pipeline, String format) {
    TableMapping mapping = createGeneratedMapping(format);
    pipeline.addStatement(
        Sql.of(
            "CREATE TABLE $1 (key text COLLATE \"C\" PRIMARY KEY, payload bytea NOT NULL)",
            mapping.quoteTableName()));
    addMetadataColumns(pipeline, mapping);
    return TableDefinition.create(
            mapping, List.of(KeyColumns.KeyType.TEXT), SinglePayloadColumn.DEFAULT.type())
        .addEnforcement(pipeline);
  }
}
