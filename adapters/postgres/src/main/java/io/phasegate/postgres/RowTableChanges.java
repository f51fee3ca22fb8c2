package io.phasegate.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** Creates the table of a format without a mapping, and adds and drops the columns of versions. */
final class RowTableChanges implements SchemaChanges {
  /**
   * The longest time for which other clients queue behind a DDL statement that waits for its lock.
   */
  private static final String DDL_LOCK_TIMEOUT = "50ms";

  private static final int MAX_FORMAT_NAME_BYTES = 50;

  @Override
  public void checkProposal(Catalog catalog, FleetState state) {
    for (TableDefinition definition : catalog.definitions().values()) {
      TableMapping mapping = definition.mapping();
      List<Integer> liveVersions = Catalog.getLiveVersions(state, mapping.format());
      definition.checkMapped(liveVersions);
      if (!definition.enforced() && !List.of(mapping.baselineVersion()).containsAll(liveVersions)) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "format=%s with baselineVersion=%d cannot have liveVersions=%s before phasegate enforce"
                .formatted(mapping.format(), mapping.baselineVersion(), liveVersions));
      }
    }
  }

  @Override
  public void addExpansion(Pipeline pipeline, Catalog catalog, FleetState state) {
    for (String format : new TreeSet<>(state.getFormatsMap().keySet())) {
      catalog
          .findDefinition(format)
          .ifPresentOrElse(
              definition -> addColumns(pipeline, definition.mapping(), catalog.getFence(), state),
              () -> addGeneratedTable(pipeline, format));
    }
  }

  @Override
  public void addContraction(Pipeline pipeline, Catalog catalog) {
    for (TableDefinition definition : catalog.definitions().values()) {
      TableMapping mapping = definition.mapping();
      Set<String> unusedColumns =
          getLiveColumns(mapping, catalog.drainedFence()).getColumnTypes().keySet();
      Set<String> liveColumns =
          getLiveColumns(mapping, catalog.getFence()).getColumnTypes().keySet();
      unusedColumns.removeAll(liveColumns);
      // A format that has left the state keeps its data.
      if (!liveColumns.isEmpty()) {
        addAlteration(
            pipeline,
            mapping,
            unusedColumns.stream()
                .map(column -> Sql.of("DROP COLUMN IF EXISTS $1", Sql.quoteIdentifier(column)))
                .toList());
      }
    }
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
    addAlteration(
        pipeline,
        mapping,
        List.of(
            Sql.of(
                "ADD phasegate_version integer NOT NULL DEFAULT $1",
                Sql.formatInteger(mapping.baselineVersion())),
            Sql.of("ADD phasegate_revision bigint NOT NULL DEFAULT 1"),
            Sql.of("ADD phasegate_residuals bytea"),
            Sql.of("ADD phasegate_residual_versions integer[]")));
  }

  static void addFenceTrigger(Pipeline pipeline, TableMapping mapping) {
    pipeline.addStatement(
        Sql.of(
            """
        CREATE TRIGGER phasegate_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON $1
        FOR EACH STATEMENT EXECUTE FUNCTION phasegate.check_writer()
        """,
            mapping.quoteTableName()));
  }

  /**
   * Takes the table's exclusive lock. The first lock blocks no reader or writer, so it can wait
   * long enough for the server to cancel an autovacuum.
   */
  static void addTableLock(Pipeline pipeline, TableMapping mapping) {
    pipeline.addStatement(
        Sql.of("LOCK $1 IN SHARE UPDATE EXCLUSIVE MODE", mapping.quoteTableName()));
    pipeline.addSetting("lock_timeout", DDL_LOCK_TIMEOUT);
    pipeline.addStatement(Sql.of("LOCK $1 IN ACCESS EXCLUSIVE MODE", mapping.quoteTableName()));
  }

  private static void addGeneratedTable(Pipeline pipeline, String format) {
    TableMapping mapping = createGeneratedMapping(format);
    pipeline.addStatement(
        Sql.of(
            "CREATE TABLE $1 (key text COLLATE \"C\" PRIMARY KEY, payload bytea NOT NULL)",
            mapping.quoteTableName()));
    addMetadataColumns(pipeline, mapping);
    addFenceTrigger(pipeline, mapping);
    new TableDefinition(
            mapping,
            List.of(KeyColumns.KeyType.TEXT),
            SinglePayloadColumn.DEFAULT.type(),
            /* enforced= */ true)
        .addUpsert(pipeline);
  }

  private static void addColumns(
      Pipeline pipeline, TableMapping mapping, FleetState fence, FleetState state) {
    FieldColumns columns = getLiveColumns(mapping, state);
    if (getLiveColumns(mapping, fence)
        .versions()
        .keySet()
        .containsAll(columns.versions().keySet())) {
      return;
    }
    List<Sql> additions = new ArrayList<>();
    List<Sql> constraintRemovals = new ArrayList<>();
    columns
        .getColumnTypes()
        .forEach(
            (column, type) -> {
              Sql name = Sql.quoteIdentifier(column);
              additions.add(Sql.of("ADD IF NOT EXISTS $1 $2", name, Sql.of(type)));
              if (!columns.isShared(column)) {
                constraintRemovals.add(Sql.of("ALTER $1 DROP NOT NULL", name));
              }
            });
    addAlteration(pipeline, mapping, additions);
    addAlteration(pipeline, mapping, constraintRemovals);
  }

  private static FieldColumns getLiveColumns(TableMapping mapping, FleetState state) {
    return mapping.selectColumns(Catalog.getLiveVersions(state, mapping.format()));
  }

  private static void addAlteration(Pipeline pipeline, TableMapping mapping, List<Sql> actions) {
    if (!actions.isEmpty()) {
      addTableLock(pipeline, mapping);
      pipeline.addStatement(
          Sql.of("ALTER TABLE $1 $2", mapping.quoteTableName(), Sql.join(", ", actions.stream())));
    }
  }
}
