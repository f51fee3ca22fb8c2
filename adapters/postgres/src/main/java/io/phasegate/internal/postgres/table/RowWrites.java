package io.phasegate.internal.postgres.table;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.TableRules;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.jdbc.SqlErrors;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.FencedSession;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.internal.postgres.store.PendingWork;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.RowWrite;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a commit or a bulk load as one transaction. */
record RowWrites(FencedSession session) {
  /** Keeps a commit within the driver's limit of 65,535 parameters. */
  private static final int MAX_WRITE_COUNT = 1_000;

  /** Fails if a statement did not write its row. The write's index follows. */
  private static final String WRITTEN_CONDITION_PREFIX = "written:";

  private static final int MAX_ATTEMPT_COUNT = 8;

  /** If true, a higher revision comes from a trigger or a cascade of this transaction. */
  private static final Sql LOCKED_BEFORE_ALLOCATION =
      Sql.of("current_setting('phasegate.rows_locked', true) = 'on'");

  /**
   * Plain SQL takes no key lock, so it can insert a row after it was found absent, or give it a
   * higher revision than this transaction has. Another attempt sees that row.
   */
  CommitResponse commit(CommitRequest request) throws SQLException {
    if (isMarkerRead(request)) {
      return Inbox.isMarkerRefused(session.pipeline(), request)
          ? describeFailedCondition(request, Inbox.MARKER_CONDITION)
          : CommitResponse.newBuilder().setOutcome(CommitResponse.Outcome.CONFLICT).build();
    }
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attemptCommit(request, attemptCount);
      } catch (SQLException e) {
        String condition = SqlErrors.findFailedCondition(e).orElseThrow(() -> e);
        if (!condition.startsWith(WRITTEN_CONDITION_PREFIX)) {
          return describeFailedCondition(request, condition);
        }
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          RowWrite write =
              request.getWrites(
                  Integer.parseInt(condition.substring(WRITTEN_CONDITION_PREFIX.length())));
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT,
              "key=%s of format=%s was not written: a trigger skips the row, row security hides it or its absence, or a trigger or the key column's type changes the key"
                  .formatted(write.getKey(), write.getFormat()));
        }
      }
    }
  }

  /**
   * A named job reads each row's marker with a commit that cannot succeed. As a failed transaction,
   * each would add an error to the server's log, and wait for the row's key lock.
   */
  private static boolean isMarkerRead(CommitRequest request) {
    return request.hasMarker()
        && request.getWritesCount() == 1
        && request.getWrites(0).getExpectedRevision() == Long.MAX_VALUE
        && request.getWrites(0).getEquivalentDigest().isEmpty();
  }

  private CommitResponse attemptCommit(CommitRequest request, int attemptCount)
      throws SQLException {
    Limits.checkSize("writeCount", request.getWritesCount(), MAX_WRITE_COUNT);
    Limits.checkSize("batchBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    TableRules.checkRequest(request, 1, session::checkWrite);
    Pipeline pipeline = session.pipeline();
    Map<Integer, Boolean> existenceByIndex = readRowExistence(request);
    // Otherwise the server plans each statement with an array parameter again in every commit.
    pipeline.addSetting("plan_cache_mode", "force_generic_plan");
    List<Long> revision = Revisions.addKeyAllocation(session, request.getWritesList());
    if (attemptCount > 1) {
      for (RowWrite write : request.getWritesList()) {
        RecordTable table = session.getRowTable(write.getFormat());
        pipeline.addStatement(
            Sql.of(
                "SELECT FROM $1 t WHERE $2 FOR NO KEY UPDATE",
                table.name(),
                table.matchKey(write.getKey())));
      }
      revision = Revisions.addNextRevision(session);
      pipeline.addSetting("phasegate.rows_locked", "on");
    }
    if (request.getSkippedRevisionCount() > 0) {
      // With the one that is already allocated, this many are skipped.
      pipeline.addStatement(
          Sql.of(
              "SELECT count($1) FROM generate_series(2, $2)",
              Revisions.createAllocation(session),
              request.getSkippedRevisionCount()));
      revision = Revisions.addNextRevision(session);
    }
    if (request.hasMarker()) {
      Inbox.addMarker(pipeline, request);
      ChangedRowLog.addMarkerLabel(pipeline, request.getMarker().getId());
    }
    for (int index = 0; index < request.getWritesCount(); index++) {
      addWrite(request.getWrites(index), Integer.toString(index), existenceByIndex.get(index));
    }
    PendingWork.addInvalidation(pipeline, request.getInvalidationsList());
    if (!request.hasMarker() && request.getWritesList().stream().noneMatch(RowWrite::hasPut)) {
      pipeline.addStatement(Pipeline.STANDBY_WAIT);
    }
    // A deferred constraint can wait, so it runs before the messages take their locks.
    List<ChangedRowLog.Entry> changedRows = ChangedRowLog.addTransactionQuery(pipeline);
    List<OutboxPosition> positions =
        request.getOutboxMessagesCount() == 0
            ? List.of(OutboxPosition.NONE)
            : pipeline.addQuery(
                Outbox.createInsertion(
                    session.header(),
                    session.catalog().getFence(),
                    request.getOutboxMessagesList()),
                Outbox::readPosition);
    pipeline.commit();
    return addChangedRows(CommitResponse.newBuilder(), changedRows)
        .setOutcome(CommitResponse.Outcome.COMMITTED)
        .setRevision(revision.get(0))
        .setFirstOutboxSequence(positions.get(0).sequence())
        .setOutboxWriterId(positions.get(0).writerId())
        .build();
  }

  LoadRowsResponse loadRows(LoadRowsRequest request) throws SQLException {
    Limits.checkSize("batchBytes", request.getSerializedSize(), Limits.MAX_BATCH_BYTES);
    TableRules.checkRequest(request, 1, session::checkWrite);
    RecordTable table = session.getRowTable(request.getFormat());
    if (request.getRowsCount() > 0) {
      table =
          table.prepareWrite(
              session.pipeline(), request.getRowsList().stream().map(Row::getEnvelope));
    }
    List<Long> revision = Revisions.addFormatAllocation(session, Stream.of(request.getFormat()));
    Sql insertion =
        Sql.of(
            """
            WITH inserted AS ($1)
            SELECT count(phasegate.require_exact(to_jsonb(key IN (SELECT unnest($2))), 'true', 'a key column'))
            FROM inserted
            """,
            createInsertion(
                table, table.createInput(request.getRowsList(), Row::getEnvelope), Sql.of("true")),
            Sql.bindTexts(request.getRowsList().stream().map(Row::getKey).toList()));
    session.pipeline().addStatement(Pipeline.STANDBY_WAIT);
    int insertedCount = session.pipeline().commitQuery(insertion, row -> row.getInt(1)).get(0);
    return LoadRowsResponse.newBuilder()
        .setInsertedCount(insertedCount)
        .setRevision(revision.get(0))
        .build();
  }

  /**
   * Returns whether the row of each put exists, where that is known or needed: a statement trigger
   * also fires for an INSERT or UPDATE of no row. If the answer becomes wrong, the attempt fails.
   */
  private Map<Integer, Boolean> readRowExistence(CommitRequest request) throws SQLException {
    Map<Integer, Boolean> existenceByIndex = new HashMap<>();
    for (int index = 0; index < request.getWritesCount(); index++) {
      RowWrite write = request.getWrites(index);
      if (write.hasExpectedRevision()) {
        existenceByIndex.put(index, write.getExpectedRevision() != 0);
      } else if (write.hasPut()
          && session.catalog().formatsWithStatementTriggers().contains(write.getFormat())) {
        existenceByIndex.put(
            index,
            session
                .getRowTable(write.getFormat())
                .findRecord(session.pipeline(), write.getKey())
                .isPresent());
      }
    }
    return existenceByIndex;
  }

  private void addWrite(RowWrite write, String conditionName, @Nullable Boolean rowExists) {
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
    String writtenCondition = WRITTEN_CONDITION_PREFIX + conditionName;
    if (write.hasPut()) {
      addPut(table, write, writtenCondition, rowExists);
    } else if (write.hasDelete()) {
      Sql row = Sql.of("$1 t WHERE $2", table.name(), table.matchKey(write.getKey()));
      pipeline.addStatement(
          Sql.of(
              """
              WITH deleted AS (DELETE FROM $1 AND $2 RETURNING 1) SELECT phasegate.require_condition(
                EXISTS (TABLE deleted) OR NOT row_security_active($3::text), $4)
              """,
              row,
              createRowCondition(write),
              table.name().text(),
              writtenCondition));
      pipeline.addCondition(writtenCondition, Sql.of("NOT EXISTS (SELECT FROM $1)", row));
    }
  }

  /** INSERT ... ON CONFLICT DO UPDATE would fire INSERT triggers and defaults for an update. */
  private void addPut(
      RecordTable storedTable,
      RowWrite write,
      String writtenCondition,
      @Nullable Boolean rowExists) {
    checkOlderForms(storedTable, write);
    RecordTable table =
        storedTable
            .withWriterVersion(write.getWriterVersion())
            .prepareWrite(
                session.pipeline(),
                Stream.concat(Stream.of(write.getPut()), write.getOlderFormsList().stream()));
    InputRows<Row> input =
        new InputRows<>(
            List.of(Row.newBuilder().setKey(write.getKey()).build()),
            row -> table.encodeEnvelope(write.getPut(), write.getOlderFormsList()));
    ByteString digest = write.getPut().getHiddenFieldsDigest();
    if (!digest.isEmpty()) {
      input.appendToResiduals(HiddenFieldDigests.encodeDigest(digest, Revisions.CURRENT));
    }
    Sql keyCondition = table.matchKey(write.getKey());
    Sql update =
        Sql.of(
            """
            UPDATE $1 t SET (phasegate_revision, $2) = ($3, $4) FROM $5
            WHERE $6 AND $7 AND (t.phasegate_revision < $3 OR $9) RETURNING $8 AS key
            """,
            table.name(),
            table.listEnvelopeNames(),
            Revisions.CURRENT,
            table.listUpdatedEnvelopeValues(),
            table.decodeInput(input),
            keyCondition,
            createRowCondition(write),
            table.keys().getKeyExpression(),
            LOCKED_BEFORE_ALLOCATION);
    Sql isAbsent = Sql.of("NOT EXISTS (SELECT FROM $1 t WHERE $2)", table.name(), keyCondition);
    Sql insertion = createInsertion(table, input, isAbsent);
    Sql written;
    if (rowExists == null) {
      session
          .pipeline()
          .addStatement(
              Sql.of(
                  "SELECT phasegate.check_no_statement_trigger($1::regclass)",
                  table.name().text()));
      written =
          Sql.of(
              "updated AS ($1), inserted AS ($2), written AS (TABLE updated UNION ALL TABLE inserted)",
              update,
              insertion);
    } else {
      written = Sql.of("written AS ($1)", rowExists ? update : insertion);
    }
    session
        .pipeline()
        .addStatement(
            Sql.of(
                "WITH $1 SELECT phasegate.require_condition($2 IN (TABLE written), $3)",
                written,
                write.getKey(),
                writtenCondition));
  }

  private void checkOlderForms(RecordTable table, RowWrite write) {
    FleetState fence = session.catalog().getFence();
    int expectedCount =
        Catalog.getLiveVersions(fence, write.getFormat()).indexOf(write.getPut().getVersion());
    if (table.payload() instanceof FieldColumns
        && session.header().getEpoch() == fence.getEpoch()
        && write.getOlderFormsCount() != expectedCount) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "a put of format=%s has olderFormCount=%d; expected %d"
              .formatted(write.getFormat(), write.getOlderFormsCount(), expectedCount));
    }
  }

  /** Returns what {@code write} requires of a row that exists. */
  private static Sql createRowCondition(RowWrite write) {
    Sql condition =
        write.hasExpectedRevision()
            ? Sql.of("t.phasegate_revision = $1", write.getExpectedRevision())
            : Sql.of("true");
    if (write.getExpectedRevision() != 0 && !write.getEquivalentDigest().isEmpty()) {
      condition =
          Sql.of(
              "($1 OR $2)", condition, HiddenFieldDigests.matchDigest(write.getEquivalentDigest()));
    }
    return write.getReplaceableVersionsCount() == 0
        ? condition
        : Sql.of(
            "$1 AND array_append(t.phasegate_residual_versions, t.phasegate_version) <@ $2",
            condition,
            Sql.bindIntegers(write.getReplaceableVersionsList()));
  }

  /** Returns an INSERT that skips existing rows, and returns the key of each inserted one. */
  private static Sql createInsertion(RecordTable table, InputRows<Row> input, Sql condition) {
    Sql keyValues = table.keys().addInputColumns(input, Row::getKey);
    return Sql.of(
        """
        INSERT INTO $1 AS t ($2, phasegate_revision, $3) OVERRIDING SYSTEM VALUE
        SELECT $4, $5, $6 FROM $7 WHERE $8 ON CONFLICT ($2) DO NOTHING RETURNING $9 AS key
        """,
        table.name(),
        table.keys().listNames(),
        table.listEnvelopeNames(),
        keyValues,
        Revisions.CURRENT,
        table.listEnvelopeValues(),
        table.decodeInput(input),
        condition,
        table.keys().getKeyExpression());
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
    // The earlier delivery may have stopped before it invalidated the rows of its cascades.
    return addChangedRows(
            Inbox.describeRefusedMarker(session.pipeline(), request).toBuilder(),
            ChangedRowLog.listMarkerEntries(session.pipeline(), request.getMarker().getId()))
        .build();
  }

  private static CommitResponse.Builder addChangedRows(
      CommitResponse.Builder response, List<ChangedRowLog.Entry> entries) {
    return entries.isEmpty()
        ? response
        : response.setChangedRows(ChangedRowLog.toChangedRows(entries));
  }
}
