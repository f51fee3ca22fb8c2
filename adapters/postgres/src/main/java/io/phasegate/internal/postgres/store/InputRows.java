package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.spi.ExemptMessages;
import io.phasegate.protocol.Envelope;
import java.util.ArrayList;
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
public final class InputRows<T> {
  /** The columns of an envelope in a table, except the payload. */
  public static final Sql METADATA_NAMES =
      Sql.of("phasegate_version, phasegate_residuals, phasegate_residual_versions");

  public static final Sql METADATA_VALUES =
      Sql.of("u.version, u.residuals, u.residual_versions::integer[]");

  private final List<T> items;
  private final byte[][] residuals;
  private final Map<String, Sql> arrays = new LinkedHashMap<>();
  private final List<Sql> arguments = new ArrayList<>();

  public InputRows(List<T> items, Function<T, Envelope> getEnvelope) {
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
            listIndexedVersions(envelope)
                .map(String::valueOf)
                .collect(Collectors.joining(",", "{", "}"));
      }
    }
    addArray("version", "integer", versions);
    addArray("payload", "bytea", payloads);
    addArray("residuals", "bytea", residuals);
    addArray("residual_versions", "text", residualVersions);
  }

  /**
   * A notation expires with the contract of the versions below its own. It counts as a residual of
   * the highest of them, so that the backfill of that contract removes it. A row in a lower version
   * is converted before then.
   */
  private static Stream<Integer> listIndexedVersions(Envelope envelope) {
    Stream<Integer> versions = ExemptMessages.listResidualVersions(envelope).stream();
    int notationVersion = envelope.getWrittenNotation().getMaxVersion();
    return envelope.hasWrittenNotation() && envelope.getVersion() >= notationVersion
        ? Stream.concat(versions, Stream.of(notationVersion - 1)).distinct().sorted()
        : versions;
  }

  /** Appends the bytea {@code suffix} to the residuals of each record. */
  public void appendToResiduals(Sql suffix) {
    Object prefixes =
        Stream.of(residuals)
            .map(bytes -> bytes == null ? new byte[0] : bytes)
            .toArray(byte[][]::new);
    arrays.put("residuals", Sql.of("unnest($1::bytea[]) || $2 AS residuals", prefixes, suffix));
  }

  public InputRows<T> addTexts(String name, Function<T, String> getValue) {
    return addArray(name, "text", items.stream().map(getValue).toArray(String[]::new));
  }

  public InputRows<T> addLongs(String name, ToLongFunction<T> getValue) {
    return addArray(name, "bigint", items.stream().mapToLong(getValue).toArray());
  }

  /** Adds a column from a Java array with one element per record. */
  InputRows<T> addArray(String name, String elementType, Object array) {
    Sql argument = Sql.of("$1::$2[]", array, Sql.of(elementType));
    arguments.add(argument);
    arrays.put(name, Sql.of("unnest($1) AS $2", argument, Sql.of(name)));
    return this;
  }

  /** Returns the arrays as they were added, as the arguments of a function. */
  public Sql toArguments() {
    return Sql.join(", ", arguments.stream());
  }

  /** In a select list, unlike in FROM, unnest does not copy its rows to a temporary store. */
  public Sql toRelation() {
    return Sql.of(
        "(SELECT $1, generate_series(1, $2) AS ordinality) u",
        Sql.join(", ", arrays.values().stream()),
        items.size());
  }
}
