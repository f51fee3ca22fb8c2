package io.phasegate.internal.postgres.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.column.RowTypeUsers;
import io.phasegate.internal.postgres.column.SqlTableEnforcement;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.jdbc.TableDdl;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The two steps that bring an existing table under the fence. Both are safe to repeat. */
final class TableBaseline {
  private static final String UNUSED_TABLE_CONDITION = "the generated table is empty";

  private TableBaseline() {}

  static Empty baselineTable(Pipeline pipeline, TableMapping mapping) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    checkProblems(mapping, TableProperties.listProblems(pipeline, mapping));
    mapping.versions().values().forEach(fields -> fields.keySet().forEach(Sql::checkIdentifier));
    TableInspection inspection = new TableInspection(pipeline, mapping);
    TableMapping generated = RowTableChanges.createGeneratedMapping(mapping.format());
    Optional<TableDefinition> baselined =
        catalog
            .findDefinition(mapping.format())
            .filter(stored -> !stored.mapping().equals(generated));
    if (baselined.isPresent()) {
      TableDefinition stored = baselined.get();
      checkExtension(stored.mapping(), mapping);
      checkNewColumns(inspection, mapping, stored.mapping().versions().keySet());
      catalog.addRevisionIncrement(pipeline);
      stored.withMapping(mapping).addUpsert(pipeline);
      pipeline.commit();
    } else {
      List<Integer> baselineVersions = List.of(mapping.baselineVersion());
      checkProblems(mapping, inspection.listColumnMismatches(baselineVersions));
      checkNewColumns(inspection, mapping, baselineVersions);
      checkProblems(
          mapping,
          TableProperties.listAdditionProblems(
              pipeline, mapping.toTableName(), RowTableChanges.METADATA_COLUMNS.size()));
      checkProblems(
          mapping,
          Publications.load(pipeline, mapping.toTableName())
              .listRefusals(RowTableChanges.METADATA_COLUMNS, List.of(), Map.of()));
      checkProblems(mapping, RowTypeUsers.listProblems(pipeline, mapping.toTableName()));
      TableDefinition definition = inspection.createDefinition();
      checkProblems(mapping, listKeyProblems(pipeline, definition));
      baselineAndEnforceTable(pipeline, catalog, definition);
    }
    return Empty.getDefaultInstance();
  }

  static FleetState enforceTable(Pipeline pipeline, String format) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    if (catalog.findDefinition(format).isEmpty()
        && SqlTableEnforcement.enforceTable(pipeline, format.replaceFirst("^public\\.", ""))) {
      return Catalog.load(pipeline, StoreKind.TABLE).getFence();
    }
    TableDefinition stored =
        catalog
            .findDefinition(format)
            .orElseThrow(() -> createRefusal(format, "has no table; run phasegate baseline first"));
    TableMapping mapping = stored.mapping();
    checkProblems(mapping, TableProperties.listProblems(pipeline, mapping));
    if (!TableProperties.listTriggerProblems(pipeline, mapping).isEmpty()) {
      constrainKeys(pipeline, stored);
      // The lock waits for every uncommitted write without an epoch.
      TableDdl.addTableLock(pipeline, mapping);
      catalog.addRevisionIncrement(pipeline);
      pipeline.addStatement(
          Sql.of("DROP TRIGGER IF EXISTS phasegate_baseline ON $1", mapping.quoteTableName()));
      if (stored.enforced()) {
        stored.addEnforcement(pipeline);
      } else {
        // No row was cached so far.
        TableStamps.addHarmlessAlteration(pipeline, format, () -> stored.addEnforcement(pipeline));
      }
      pipeline.commit();
    }
    if (stored.enforced()) {
      TableStamps.deleteStamp(pipeline, format);
      pipeline.awaitReplication();
    }
    return Catalog.load(pipeline, StoreKind.TABLE).getFence();
  }

  /** Makes the table refuse keys that the library cannot address, and checks that it has none. */
  private static void constrainKeys(Pipeline pipeline, TableDefinition definition)
      throws SQLException {
    if (definition.keyTypes().contains(KeyColumns.KeyType.TEXT)) {
      TableMapping mapping = definition.mapping();
      checkProblems(mapping, listKeyProblems(pipeline, definition));
      TableDdl.addAlteration(
          pipeline,
          mapping,
          Stream.of(
              Sql.of("DROP CONSTRAINT IF EXISTS phasegate_key_length"),
              Sql.of(
                  "ADD CONSTRAINT phasegate_key_length CHECK ($1) NOT VALID",
                  createKeyCondition(definition))));
      pipeline.commit();
      pipeline.addStatement(
          Sql.of(
              "ALTER TABLE $1 VALIDATE CONSTRAINT phasegate_key_length", mapping.quoteTableName()));
      pipeline.commit();
    }
  }

  private static List<String> listKeyProblems(Pipeline pipeline, TableDefinition definition)
      throws SQLException {
    if (!definition.keyTypes().contains(KeyColumns.KeyType.TEXT)) {
      return List.of();
    }
    pipeline.addSetting("enable_seqscan", "on");
    return pipeline.commitTextQuery(
        Sql.of(
            """
            SELECT 'rowCount=' || count(*) || ' have a key that is empty or exceeds keyBytes=' || $1
            FROM $2 WHERE NOT $3 HAVING count(*) > 0
            """,
            Limits.MAX_KEY_BYTES,
            definition.mapping().quoteTableName(),
            createKeyCondition(definition)));
  }

  private static Sql createKeyCondition(TableDefinition definition) {
    return Sql.of(
        "octet_length($1) BETWEEN 1 AND $2",
        new KeyColumns(definition.mapping().keyColumns(), definition.keyTypes())
            .getKeyExpression(Sql.quoteIdentifier(definition.mapping().table())),
        Sql.formatInteger(Limits.MAX_KEY_BYTES));
  }

  private static void checkNewColumns(
      TableInspection inspection, TableMapping mapping, Collection<Integer> knownVersions)
      throws SQLException {
    checkProblems(
        mapping,
        inspection.listNewColumnProblems(
            mapping.subtractColumns(mapping.versions().keySet(), knownVersions), Set.of()));
  }

  private static void checkProblems(TableMapping mapping, List<String> problems) {
    TableProperties.checkProblems(ErrorCode.INVALID_ARGUMENT, mapping, problems);
  }

  private static void baselineAndEnforceTable(
      Pipeline pipeline, Catalog catalog, TableDefinition definition) throws SQLException {
    TableMapping mapping = definition.mapping();
    String format = mapping.format();
    List<Integer> liveVersions = Catalog.getLiveVersions(catalog.getFence(), format);
    if (!List.of(mapping.baselineVersion()).containsAll(liveVersions)) {
      throw createRefusal(
          format,
          "has liveVersions="
              + liveVersions
              + ", not only baselineVersion="
              + mapping.baselineVersion());
    }
    catalog.addRevisionIncrement(pipeline);
    RowTableChanges.addMetadataColumns(pipeline, mapping);
    pipeline.addStatement(
        Sql.of(
            """
        CREATE TRIGGER phasegate_baseline BEFORE INSERT OR UPDATE ON $1
        FOR EACH ROW EXECUTE FUNCTION phasegate.track_baseline_write($2)
        """,
            mapping.quoteTableName(),
            Sql.formatInteger(mapping.baselineVersion())));
    definition.addUpsert(pipeline);
    TableMapping generated = RowTableChanges.createGeneratedMapping(format);
    if (catalog.findDefinition(format).isPresent()) {
      TableDdl.addTableLock(pipeline, generated);
      pipeline.addCondition(
          UNUSED_TABLE_CONDITION,
          Sql.of("NOT EXISTS (SELECT FROM $1)", generated.quoteTableName()));
      pipeline.addStatement(Sql.of("DROP TABLE $1", generated.quoteTableName()));
    }
    try {
      pipeline.commit();
    } catch (SQLException e) {
      if (SqlErrors.findFailedCondition(e).equals(Optional.of(UNUSED_TABLE_CONDITION))) {
        throw createRefusal(
            format, "already has rows in table=" + generated.quoteTableName().text());
      }
      throw e;
    }
  }

  private static void checkExtension(TableMapping stored, TableMapping requested) {

    if (!Objects.equals(stored.payloadColumn(), requested.payloadColumn())
        || !requested.hasVersionsOf(stored)
        || !stored.quoteTableName().equals(requested.quoteTableName())
        || !stored.keyColumns().equals(requested.keyColumns())
        || stored.baselineVersion() != requested.baselineVersion()) {
      throw createRefusal(
          stored.format(), "has a mapping to which only versions can be added: " + stored);
    }
  }

  private static PhasegateException createRefusal(String format, String problem) {
    return new PhasegateException(
        ErrorCode.FAILED_PRECONDITION, "format=" + format + " " + problem);
  }
}
