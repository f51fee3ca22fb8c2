package io.phasegate.postgres;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The two steps that bring an existing table under the fence. Both are safe to repeat. */
final class TableAdoption {
  private static final String UNUSED_TABLE_CONDITION = "the generated table is empty";

  private TableAdoption() {}

  static Empty baselineTable(Pipeline pipeline, TableMapping mapping) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    TableInspection inspection = new TableInspection(pipeline, mapping);
    TableMapping generated = RowTableChanges.createGeneratedMapping(mapping.format());
    Optional<TableDefinition> adopted =
        catalog
            .findDefinition(mapping.format())
            .filter(stored -> !stored.mapping().equals(generated));
    if (adopted.isPresent()) {
      TableDefinition stored = adopted.get();
      checkExtension(stored.mapping(), mapping);
      inspection.checkNewColumns(stored.mapping().versions().keySet());
      catalog.addRevisionIncrement(pipeline);
      new TableDefinition(mapping, stored.keyTypes(), stored.payloadType(), stored.enforced())
          .addUpsert(pipeline);
      pipeline.commit();
    } else {
      inspection.checkBaselineColumns();
      inspection.checkNewColumns(List.of(mapping.baselineVersion()));
      adoptTable(pipeline, catalog, inspection.createDefinition());
    }
    return Empty.getDefaultInstance();
  }

  static FleetState enforceTable(Pipeline pipeline, String format) throws SQLException {
    Catalog catalog = Catalog.load(pipeline, StoreKind.TABLE);
    TableDefinition stored =
        catalog
            .findDefinition(format)
            .orElseThrow(() -> createRefusal(format, "has no table; run phasegate baseline first"));
    if (!stored.enforced()) {
      TableMapping mapping = stored.mapping();
      catalog.addRevisionIncrement(pipeline);
      // The lock waits for every uncommitted write without an epoch.
      RowTableChanges.addTableLock(pipeline, mapping);
      RowTableChanges.addFenceTrigger(pipeline, mapping);
      pipeline.addStatement(
          Sql.of("DROP TRIGGER phasegate_baseline ON $1", mapping.quoteTableName()));
      new TableDefinition(mapping, stored.keyTypes(), stored.payloadType(), /* enforced= */ true)
          .addUpsert(pipeline);
      pipeline.commit();
    }
    return Catalog.load(pipeline, StoreKind.TABLE).getFence();
  }

  private static void adoptTable(Pipeline pipeline, Catalog catalog, TableDefinition definition)
      throws SQLException {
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
      RowTableChanges.addTableLock(pipeline, generated);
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
        || !requested.versions().entrySet().containsAll(stored.versions().entrySet())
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
