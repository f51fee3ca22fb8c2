package io.phasegate.internal.postgres;

import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.Envelope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends a list of records as one array per column. The relation has the alias {@code u}, and the
 * columns {@code version}, {@code payload}, {@code residuals}, {@code residual_versions} and {@code
 * ordinality}, which starts at 1.
 */
final class InputRows<T> {
  /** The columns of an envelope in a table, except the payload. */
  static final Sql METADATA_NAMES =
      Sql.of("phasegate_version, phasegate_residuals, phasegate_residual_versions");

  static final Sql METADATA_VALUES =
      Sql.of("u.version, u.residuals, u.residual_versions::integer[]");

  private final List<T> items;
  private final byte[][] residuals;
  private final Map<String, Sql> arrays = new LinkedHashMap<>();

  InputRows(List<T> items, Function<T, Envelope> getEnvelope) {
    this.items = items;
    int[] versions = new int[items.size()];
    byte[][] payloads = new byte[items.size()][];
    residuals = new byte[items.size()][];
    String[] residualVersions = new String[items.size()];
    for (int index = 0; index < items.size(); index++) {
      Envelope envelope = getEnvelope.apply(items.get(index));
      versions[index] = envelope.getVersion();
      payloads[index] = envelope.getPayload().toByteArray();
      if (envelope.getResidualsCount() > 0
          || envelope.getOmittedFieldsCount() > 0
          || envelope.getRetypedFieldsCount() > 0
          || envelope.hasDerivation()
          || envelope.hasWrittenNotation()
          || envelope.getMinVersion() > 0) {
        residuals[index] = envelope.toBuilder().clearVersion().clearPayload().build().toByteArray();
        residualVersions[index] =
            ExemptMessages.listResidualVersions(envelope).stream()
                .map(String::valueOf)
                .collect(Collectors.joining(",", "{", "}"));
      }
    }
    addArray("version", "integer", versions);
    addArray("payload", "bytea", payloads);
    addArray("residuals", "bytea", residuals);
    addArray("residual_versions", "text", residualVersions);
  }

  /** Appends the bytea {@code suffix} to the residuals of each record. */
  void appendToResiduals(Sql suffix) {
    Object prefixes =
        Stream.of(residuals)
            .map(bytes -> bytes == null ? new byte[0] : bytes)
            .toArray(byte[][]::new);
    arrays.put("residuals", Sql.of("unnest($1::bytea[]) || $2 AS residuals", prefixes, suffix));
  }

  InputRows<T> addTexts(String name, Function<T, String> getValue) {
    return addArray(name, "text", items.stream().map(getValue).toArray(String[]::new));
  }

  InputRows<T> addLongs(String name, ToLongFunction<T> getValue) {
    return addArray(name, "bigint", items.stream().mapToLong(getValue).toArray());
  }

  /** Adds a column from a Java array with one element per record. */
  InputRows<T> addArray(String name, String elementType, Object array) {
    arrays.put(name, Sql.of("unnest($1::$2[]) AS $3", array, Sql.of(elementType), Sql.of(name)));
    return this;
  }

  /** In a select list, unlike in FROM, unnest does not copy its rows to a temporary store. */
  Sql toRelation() {
    return Sql.of(
        "(SELECT $1, generate_series(1, $2) AS ordinality) u",
        Sql.join(", ", arrays.values().stream()),
        items.size());
  }
}
