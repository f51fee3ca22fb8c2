package io.phasegate.internal.postgres.table;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.postgres.store.SinglePayloadColumn;
import io.phasegate.internal.postgres.store.SinglePayloadColumn.PayloadType;
import io.phasegate.internal.postgres.table.KeyColumns.KeyType;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/**
 * A row of {@code phasegate.formats}: a mapping, with the column types that the baseline found. It
 * is stored in the database, so the coordinator counts the same table that applications write.
 *
 * @param preparedColumns the empty columns that were added for a version that is not yet live
 * @param obsoleteColumns the columns of removed versions that are not yet dropped
 * @param defaultNotationColumns the columns that release 0.1.0 mapped; see {@link
 *     ColumnType#withDefaultNotation}
 */
public record TableDefinition(
    TableMapping mapping,
    List<KeyType> keyTypes,
    PayloadType payloadType,
    boolean enforced,
    Set<String> preparedColumns,
    Set<String> obsoleteColumns,
    Set<String> defaultNotationColumns) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public TableDefinition {
    // Release 0.1.0 stored none of these.
    preparedColumns = requireNonNullElse(preparedColumns, Set.of());
    obsoleteColumns = requireNonNullElse(obsoleteColumns, Set.of());
    defaultNotationColumns =
        requireNonNullElse(
            defaultNotationColumns, mapping.getColumnTypes(mapping.versions().keySet()).keySet());
  }

  /** Creates the definition of a table that is not yet enforced. */
  static TableDefinition create(
      TableMapping mapping, List<KeyType> keyTypes, PayloadType payloadType) {
    return new TableDefinition(
        mapping, keyTypes, payloadType, /* enforced= */ false, Set.of(), Set.of(), Set.of());
  }

  TableDefinition withMapping(TableMapping extended) {
    return new TableDefinition(
        extended,
        keyTypes,
        payloadType,
        enforced,
        preparedColumns,
        obsoleteColumns,
        defaultNotationColumns);
  }

  TableDefinition withUnusedColumns(Set<String> prepared, Set<String> obsolete) {
    return new TableDefinition(
        mapping, keyTypes, payloadType, enforced, prepared, obsolete, defaultNotationColumns);
  }

  /** Creates the triggers of an enforced table, and stores the definition as enforced. */
  TableDefinition addEnforcement(Pipeline pipeline) {
    pipeline.addStatement(
        Sql.of("SELECT phasegate.install_triggers($1)", MAPPER.valueToTree(this).toString()));
    TableDefinition stored =
        new TableDefinition(
            mapping,
            keyTypes,
            payloadType,
            /* enforced= */ true,
            preparedColumns,
            obsoleteColumns,
            defaultNotationColumns);
    stored.addUpsert(pipeline);
    return stored;
  }

  public static TableDefinition parseJson(String json) {
    try {
      return MAPPER.readValue(json, TableDefinition.class);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public RecordTable createRecordTable(List<Integer> liveVersions, TableColumns existingColumns) {
    checkMapped(liveVersions);
    String payloadColumn = mapping.payloadColumn();
    return new RecordTable(
        mapping.quoteTableName(),
        new KeyColumns(mapping.keyColumns(), keyTypes),
        payloadColumn == null
            ? new FieldColumns(
                mapping, liveVersions, existingColumns.withDefaultNotation(defaultNotationColumns))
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

  /** Like {@link #checkMapped}, and also throws if {@code liveVersions} need an enforced table. */
  void checkUsable(List<Integer> liveVersions) {
    checkMapped(liveVersions);
    if (!enforced && !List.of(mapping.baselineVersion()).containsAll(liveVersions)) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "format=%s with baselineVersion=%d cannot have liveVersions=%s before phasegate enforce"
              .formatted(mapping.format(), mapping.baselineVersion(), liveVersions));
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
