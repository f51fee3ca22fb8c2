package io.phasegate.postgres;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.core.PhasegateException;
import io.phasegate.postgres.KeyColumns.KeyType;
import io.phasegate.postgres.SinglePayloadColumn.PayloadType;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A row of {@code phasegate.formats}: a mapping, with the column types that the baseline found. It
 * is stored in the database, so the coordinator counts the same table that applications write.
 */
record TableDefinition(
    TableMapping mapping, List<KeyType> keyTypes, PayloadType payloadType, boolean enforced) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  static TableDefinition parseJson(String json) {
    try {
      return MAPPER.readValue(json, TableDefinition.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  RecordTable createRecordTable(List<Integer> liveVersions) {
    checkMapped(liveVersions);
    String payloadColumn = mapping.payloadColumn();
    return new RecordTable(
        mapping.quoteTableName(),
        new KeyColumns(mapping.keyColumns(), keyTypes),
        payloadColumn == null
            ? mapping.selectColumns(liveVersions)
            : new SinglePayloadColumn(payloadColumn, payloadType),
        Sql.of("true"));
  }

  /** Throws FAILED_PRECONDITION unless the mapping has columns for all {@code liveVersions}. */
  void checkMapped(List<Integer> liveVersions) {
    if (mapping.payloadColumn() == null && !mapping.versions().keySet().containsAll(liveVersions)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "format=%s needs columns for versions=%s, but its mapping has versions=%s; add the others with phasegate baseline"
              .formatted(mapping.format(), liveVersions, mapping.versions().keySet()));
    }
  }

  void addUpsert(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of(
            """
        INSERT INTO phasegate.formats VALUES ($1, $2)
        ON CONFLICT (format) DO UPDATE SET definition = excluded.definition
        """,
            mapping.format(),
            MAPPER.valueToTree(this).toString()));
  }
}
