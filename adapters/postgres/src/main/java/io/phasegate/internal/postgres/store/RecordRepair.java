package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.table.ApplicationTriggers;
import io.phasegate.internal.postgres.table.Revisions;
import io.phasegate.internal.postgres.table.TableDefinition;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RowWrite;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** An operator's access to one quarantined record. */
final class RecordRepair {
  private RecordRepair() {}

  static InspectRecordResponse inspectRecord(
      Pipeline pipeline, List<RecordTable> tables, InspectRecordRequest request)
      throws SQLException {
    RecordLocator locator = RecordLocator.decode(request.getLocator(), tables.size());
    InspectRecordResponse.Builder response =
        InspectRecordResponse.newBuilder().setKey(locator.key());
    tables
        .get(locator.tableIndex())
        .findRecord(pipeline, locator.key())
        .ifPresent(record -> response.setRecord(record.toScannedRecord(locator.tableIndex())));
    return response.build();
  }

  static Empty repairRecord(
      FencedSession session, List<RecordTable> tables, RepairRecordRequest request)
      throws SQLException {
    Pipeline pipeline = session.pipeline();
    RecordLocator locator = RecordLocator.decode(request.getLocator(), tables.size());
    RecordTable table = tables.get(locator.tableIndex());
    Optional<TableMapping> mapping =
        session
            .catalog()
            .findDefinition(request.getFormat())
            .map(TableDefinition::mapping)
            .filter(rows -> rows.quoteTableName().equals(table.name()));
    try {
      if (request.getChangesOnlyResiduals() && mapping.isPresent()) {
        return new ApplicationTriggers(mapping.get().toTableName())
            .commitConversion(pipeline, () -> addRepair(session, table, locator, request));
      }
      Empty result = addRepair(session, table, locator, request);
      pipeline.commit();
      return result;
    } catch (SQLException e) {
      throw new PhasegateException(
          ErrorCode.CONFLICT, SqlErrors.findFailedCondition(e).orElseThrow(() -> e));
    }
  }

  private static Empty addRepair(
      FencedSession session,
      RecordTable table,
      RecordLocator locator,
      RepairRecordRequest request) {
    Pipeline pipeline = session.pipeline();
    Sql keyCondition = table.matchKey(locator.key());
    Revisions.addKeyAllocation(
        session,
        List.of(
            RowWrite.newBuilder().setFormat(request.getFormat()).setKey(locator.key()).build()));
    pipeline.addCondition(
        "key=" + locator.key() + " does not have expectedRevision=" + request.getExpectedRevision(),
        Sql.of(
            "(SELECT phasegate_revision = $1 FROM $2 t WHERE $3 FOR UPDATE)",
            request.getExpectedRevision(),
            table.name(),
            keyCondition));
    if (request.hasReplacement()) {
      session.checkWrite(request.getFormat(), request.getReplacement());
      RecordTable writtenTable =
          table.prepareWrite(
              pipeline,
              Stream.concat(
                  Stream.of(request.getReplacement()), request.getOlderFormsList().stream()));
      pipeline.addStatement(
          Sql.of(
              "UPDATE $1 t SET (phasegate_revision, $2) = ($3, $4) FROM $5 WHERE $6",
              table.name(),
              writtenTable.listEnvelopeNames(),
              Revisions.CURRENT,
              writtenTable.listUpdatedEnvelopeValues(),
              writtenTable.decodeInput(
                  new InputRows<>(
                      List.of(request.getReplacement()),
                      replacement ->
                          writtenTable.encodeEnvelope(replacement, request.getOlderFormsList()))),
              keyCondition));
    } else {
      pipeline.addStatement(Sql.of("$1 WHERE $2", table.discardStatement(), keyCondition));
    }
    PendingWork.addInvalidation(pipeline, request.getInvalidationsList());
    return Empty.getDefaultInstance();
  }
}
