package io.phasegate.postgres;

import io.phasegate.core.Limits;
import io.phasegate.core.store.TableRules;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.GetMarkerResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.RowWrite;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Applies a commit or a bulk load as one transaction. */
record RowWrites(FencedSession session) {
  /** Keeps a commit within the driver's limit of 65,535 parameters. */
  private static final int MAX_WRITE_COUNT = 1_000;

  CommitResponse commit(CommitRequest request) throws SQLException {
    Limits.checkSize("writeCount", request.getWritesCount(), MAX_WRITE_COUNT);
    Limits.checkSize("batchBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    TableRules.checkRequest(request, 1, session::checkWrite);
    Pipeline pipeline = session.pipeline();
    // Otherwise the server plans each statement with an array parameter again in every commit.
    pipeline.addSetting("plan_cache_mode", "force_generic_plan");
    List<Long> revision = Revisions.addKeyAllocation(pipeline, request.getWritesList());
    if (request.hasMarker()) {
      Inbox.addMarker(pipeline, request.getMarker(), request.getInvalidationsList());
    }
    for (int index = 0; index < request.getWritesCount(); index++) {
      addWrite(request.getWrites(index), Integer.toString(index));
    }
    PendingWork.addInvalidation(pipeline, request.getInvalidationsList());
    List<Long> firstOutboxSequence =
        request.getOutboxMessagesCount() == 0
            ? List.of(0L)
            : Outbox.addMessages(pipeline, request.getOutboxMessagesList());
    try {
      pipeline.commit();
    } catch (SQLException e) {
      return describeFailedCondition(
          request, SqlErrors.findFailedCondition(e).orElseThrow(() -> e));
    }
    return CommitResponse.newBuilder()
        .setOutcome(CommitResponse.Outcome.COMMITTED)
        .setRevision(revision.get(0))
        .setFirstOutboxSequence(firstOutboxSequence.get(0))
        .build();
  }

  LoadRowsResponse loadRows(LoadRowsRequest request) throws SQLException {
    Limits.checkSize("batchBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    TableRules.checkRequest(request, 1, session::checkWrite);
    RecordTable table = session.getRowTable(request.getFormat());
    List<Long> revision =
        Revisions.addFormatAllocation(session.pipeline(), Stream.of(request.getFormat()));
    Sql insertion =
        Sql.of(
            "WITH inserted AS ($1 DO NOTHING RETURNING 1) SELECT count(*) FROM inserted",
            createInsertion(table, request.getRowsList()));
    int insertedCount = session.pipeline().commitQuery(insertion, row -> row.getInt(1)).get(0);
    return LoadRowsResponse.newBuilder()
        .setInsertedCount(insertedCount)
        .setRevision(revision.get(0))
        .build();
  }

  private void addWrite(RowWrite write, String conditionName) {
    Pipeline pipeline = session.pipeline();
    RecordTable table = session.getRowTable(write.getFormat());
    if (write.hasExpectedRevision() || write.getReplaceableVersionsCount() > 0) {
      pipeline.addCondition(
          conditionName,
          Sql.of(
              "coalesce((SELECT $1 FROM $2 t WHERE $3 FOR NO KEY UPDATE), $4)",
              createRowCondition(write),
              table.name(),
              table.matchKey(write.getKey()),
              write.getExpectedRevision() == 0));
    }
    // Before enforce, a writer without the library can insert the row after it was found absent.
    if (write.hasPut()) {
      Row row = Row.newBuilder().setKey(write.getKey()).setEnvelope(write.getPut()).build();
      pipeline.addStatement(
          Sql.of(
              """
          $1 DO UPDATE SET (phasegate_revision, $2) =
            (SELECT phasegate_revision, $2 FROM (SELECT excluded.*) proposed)
          WHERE phasegate.require_condition($3, $4)
          """,
              createInsertion(table, List.of(row)),
              table.listEnvelopeNames(),
              createRowCondition(write),
              conditionName));
    } else if (write.hasDelete()) {
      pipeline.addStatement(
          Sql.of(
              "DELETE FROM $1 t WHERE $2 AND $3",
              table.name(),
              table.matchKey(write.getKey()),
              createRowCondition(write)));
    }
  }

  /** Returns what {@code write} requires of a row that exists. */
  private static Sql createRowCondition(RowWrite write) {
    Sql condition =
        write.hasExpectedRevision()
            ? Sql.of("t.phasegate_revision = $1", write.getExpectedRevision())
            : Sql.of("true");
    return write.getReplaceableVersionsCount() == 0
        ? condition
        : Sql.of(
            "$1 AND array_append(t.phasegate_residual_versions, t.phasegate_version) <@ $2",
            condition,
            Sql.bindIntegers(write.getReplaceableVersionsList()));
  }

  /** Returns an INSERT that lacks only the action of its ON CONFLICT clause. */
  private static Sql createInsertion(RecordTable table, List<Row> rows) {
    InputRows<Row> input = table.createInput(rows, Row::getEnvelope);
    Sql keyValues = table.keys().addInputColumns(input, Row::getKey);
    return Sql.of(
        """
        INSERT INTO $1 AS t ($2, phasegate_revision, $3) OVERRIDING SYSTEM VALUE
        SELECT $4, $5, $6 FROM $7 WHERE true ON CONFLICT ($2)
        """,
        table.name(),
        table.keys().listNames(),
        table.listEnvelopeNames(),
        keyValues,
        Revisions.CURRENT,
        table.listEnvelopeValues(),
        table.decodeInput(input));
  }

  private CommitResponse describeFailedCondition(CommitRequest request, String conditionName)
      throws SQLException {
    CommitResponse.Builder response = CommitResponse.newBuilder();
    if (!conditionName.equals(Inbox.MARKER_CONDITION)) {
      return response
          .setOutcome(CommitResponse.Outcome.CONFLICT)
          .setConflictIndex(Integer.parseInt(conditionName))
          .build();
    }
    GetMarkerResponse existing =
        Inbox.getMarker(
            session.pipeline(),
            request.getMarker().getId(),
            request.getReadableResultVersionsList());
    return existing.getSettled()
        ? response.setOutcome(CommitResponse.Outcome.SETTLED).build()
        : response
            .setOutcome(CommitResponse.Outcome.DUPLICATE)
            .setStoredMarker(existing.getStoredMarker())
            .build();
  }
}
