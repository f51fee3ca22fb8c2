package io.phasegate.internal.postgres.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.ResultColumns;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.KeyColumns;
import io.phasegate.internal.postgres.table.NotationRecorder;
import io.phasegate.internal.postgres.table.NotationRestorer;
import io.phasegate.internal.postgres.table.NotationScope;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ScanRequest;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The versioned records of one format in one SQL table, which statements give the alias {@code t}.
 *
 * @param filter selects the format's records
 * @param discardStatement discards the records that a following WHERE clause selects
 */
public record RecordTable(
    Sql name,
    KeyColumns keys,
    PayloadColumns payload,
    Sql filter,
    Sql discardStatement,
    NotationScope notationScope) {
  /** The size of the envelope in a row of a shared table or of {@link #selectRecords}. */
  public static final Sql ENVELOPE_BYTES =
      Sql.of("octet_length(payload) + coalesce(octet_length(phasegate_residuals), 0)");

  /** Returns one of the adapter's own tables, which holds the records of all formats. */
  public static RecordTable createShared(Sql name, KeyColumns keys, String format) {
    return new RecordTable(
        name, keys, SinglePayloadColumn.DEFAULT, Sql.of("t.format = $1", format));
  }

  public RecordTable(Sql name, KeyColumns keys, PayloadColumns payload, Sql filter) {
    this(name, keys, payload, filter, Sql.of("DELETE FROM $1 t", name), NotationScope.NONE);
  }

  public RecordTable withDiscardStatement(Sql statement) {
    return new RecordTable(name, keys, payload, filter, statement, notationScope);
  }

  RecordTable withNotationScope(NotationScope scope) {
    return new RecordTable(name, keys, payload, filter, discardStatement, scope);
  }

  /** Returns this table for a put that was converted from {@code writerVersion}. */
  public RecordTable withWriterVersion(int writerVersion) {
    return withNotationScope(notationScope.includeVersion(writerVersion));
  }

  public Sql matchKey(String key) {
    return Sql.of("($1) = ($2) AND $3", keys.listColumns(), keys.bindKey(key), filter);
  }

  /** Selects the records of {@code request}, in a form that no index serves. */
  Sql createScanCondition(ScanRequest request) {
    return Sql.of(
        """
        ($1) IS TRUE AND (t.phasegate_version <> $2 OR $3 > ANY(t.phasegate_residual_versions))
          AND (t.phasegate_version > $2 AND $4 = ANY(t.phasegate_residual_versions)) IS NOT TRUE
        """,
        filter,
        request.getTargetVersion(),
        request.getMinResidualVersion(),
        ExemptMessages.MIN_VERSION_MARKER);
  }

  /** Returns the query whose rows {@link #readRecord} reads. */
  public Sql selectRecords(Sql condition) {
    return Sql.of(
        """
        SELECT $1 AS key, t.phasegate_revision, t.phasegate_version, $2 AS payload,
          t.phasegate_residuals, tidsend(t.ctid) AS tuple_id
        FROM $3 t WHERE $4
        """,
        keys.getKeyExpression(),
        payload.getReadExpression(),
        name,
        condition);
  }

  public Optional<StoredRecord> findRecord(Pipeline pipeline, String key) throws SQLException {
    return pipeline.commitQuery(selectRecords(matchKey(key)), this::readRecord).stream()
        .findFirst();
  }

  /** Returns the names of all columns of an envelope. */
  public Sql listEnvelopeNames() {
    return Sql.of("$1, $2", InputRows.METADATA_NAMES, payload.listNames());
  }

  /**
   * Returns the values of {@link #listEnvelopeNames}, from the relation of {@link #decodeInput}.
   */
  public Sql listEnvelopeValues() {
    return Sql.of("$1, $2", InputRows.METADATA_VALUES, payload.listValues());
  }

  /** Like {@link #listEnvelopeValues}, in an UPDATE. */
  public Sql listUpdatedEnvelopeValues() {
    return Sql.of("$1, $2", InputRows.METADATA_VALUES, payload.listUpdatedValues());
  }

  StoredRecord readRecord(ResultSet row) throws SQLException {
    try {
      return new StoredRecord(
          row.getString(1),
          row.getLong(2),
          NotationRestorer.restoreNotation(
              payload.decodeEnvelope(ResultColumns.readEnvelope(row, 3)), payload, notationScope),
          HeapPosition.decodeTupleId(row.getBytes(6)));
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.CONVERSION_FAILED,
          "key=%s of table=%s cannot be read: %s"
              .formatted(row.getString(1), name.text(), e.getMessage()));
    }
  }

  /** Adds the checks that precede a write, and returns this table with the columns that it sets. */
  public RecordTable prepareWrite(Pipeline pipeline, Stream<Envelope> envelopes) {
    List<Integer> versions = envelopes.map(Envelope::getVersion).distinct().toList();
    return new RecordTable(
        name,
        keys,
        payload.prepareWrite(pipeline, versions),
        filter,
        discardStatement,
        notationScope);
  }

  /** Throws INVALID_ARGUMENT where {@link PayloadColumns#encodeEnvelope} fails. */
  public Envelope encodeEnvelope(Envelope envelope, List<Envelope> olderForms) {
    try {
      Envelope encoded = payload.encodeEnvelope(envelope, olderForms);
      return NotationRecorder.recordNotation(envelope, payload, notationScope)
          .map(notation -> encoded.toBuilder().setWrittenNotation(notation).build())
          .orElse(encoded);
    } catch (IOException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "table=%s cannot hold a payload of version=%d: %s"
              .formatted(name.text(), envelope.getVersion(), e.getMessage()));
    }
  }

  /** Returns the input of a write, after checking that the table can hold each payload. */
  public <T> InputRows<T> createInput(List<T> items, Function<T, Envelope> getEnvelope) {
    return new InputRows<>(items, item -> encodeEnvelope(getEnvelope.apply(item), List.of()));
  }

  public Sql decodeInput(InputRows<?> input) {
    return payload.decodeInput(input.toRelation());
  }

  /** Adds a query with one row per table: its number of heap pages. */
  static List<Long> addPageCountQuery(Pipeline pipeline, List<RecordTable> tables) {
    Object names = tables.stream().map(table -> table.name.text()).toArray(String[]::new);
    return pipeline.addQuery(
        Sql.of(
            """
        SELECT pg_relation_size(name::regclass) / current_setting('block_size')::bigint
        FROM unnest($1::text[]) WITH ORDINALITY tables(name) ORDER BY ordinality
        """,
            names),
        row -> row.getLong(1));
  }
}
