package io.phasegate.internal.postgres.table;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.store.InputRows;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Maps a record's key to the key columns of its table. The key of one column is the column's text.
 * The key of several joins their texts with ":", after escaping "%" as "%25" and ":" as "%3A".
 */
public record KeyColumns(List<String> names, List<KeyType> types) {
  /** The types whose text form is independent of the server's settings. */
  public enum KeyType {
    TEXT,
    BIGINT,
    UUID;

    public static Optional<KeyType> findType(String sqlType) {
      return switch (sqlType) {
        case "text", "character varying" -> Optional.of(TEXT);
        case "smallint", "integer", "bigint" -> Optional.of(BIGINT);
        case "uuid" -> Optional.of(UUID);
        default -> Optional.empty();
      };
    }

    Sql castValue(Object value) {
      return Sql.of("$1::$2", value, Sql.of(name()));
    }

    String normalizeValue(String value) {
      return switch (this) {
        case TEXT -> value;
        case BIGINT -> Long.toString(Long.parseLong(value));
        case UUID -> java.util.UUID.fromString(value).toString();
      };
    }
  }

  /** Returns the quoted column names. */
  Sql listNames() {
    return joinColumns(this::quoteName);
  }

  /** Returns the columns of the table with alias {@code t}. */
  public Sql listColumns() {
    return joinColumns(index -> Sql.of("t.$1", quoteName(index)));
  }

  /** Returns the key of the row with alias {@code t}. */
  public Sql getKeyExpression() {
    return getKeyExpression(Sql.of("t"));
  }

  Sql getKeyExpression(Sql tableAlias) {
    if (names.size() == 1) {
      return Sql.of("$1.$2::text", tableAlias, quoteName(0));
    }
    return Sql.of(
        "concat_ws(':', $1)",
        joinColumns(
            index ->
                Sql.of(
                    "replace(replace($1.$2::text, '%', '%25'), ':', '%3A')",
                    tableAlias, quoteName(index))));
  }

  /** Returns the column values of {@code key} as parameters. */
  public Sql bindKey(String key) {
    List<String> values = parseKey(key);
    return joinColumns(index -> types.get(index).castValue(values.get(index)));
  }

  /** Adds the keys to {@code input}, and returns the expressions of their column values. */
  <T> Sql addInputColumns(InputRows<T> input, Function<T, String> getKey) {
    for (int index = 0; index < names.size(); index++) {
      int columnIndex = index;
      input.addTexts("key_" + index, item -> parseKey(getKey.apply(item)).get(columnIndex));
    }
    return listInputValues();
  }

  /** Returns the relation {@code u} with one row for each of {@code keys}, in their order. */
  public Sql createKeyRelation(List<String> keys) {
    List<List<String>> rows = keys.stream().map(this::parseKey).toList();
    return Sql.of(
        "unnest($1) u($2)",
        joinColumns(index -> Sql.bindTexts(rows.stream().map(row -> row.get(index)).toList())),
        joinColumns(index -> Sql.of("key_" + index)));
  }

  /** Returns the column values of the key in the relation {@code u}. */
  public Sql listInputValues() {
    return joinColumns(index -> types.get(index).castValue(Sql.of("u.key_" + index)));
  }

  /** Accepts only the canonical form, because "07" and "7" would be one row with two cache keys. */
  public List<String> parseKey(String key) {
    List<String> values =
        names.size() == 1
            ? List.of(key)
            : Stream.of(key.split(":", -1))
                .map(part -> part.replace("%3A", ":").replace("%25", "%"))
                .toList();
    if (values.size() != names.size() || !isCanonical(key, values)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "key=%s is not the canonical text of keyColumns=%s with types=%s"
              .formatted(key, names, types));
    }
    return values;
  }

  private boolean isCanonical(String key, List<String> values) {
    StringJoiner canonical = new StringJoiner(":");
    for (int index = 0; index < values.size(); index++) {
      try {
        String value = types.get(index).normalizeValue(values.get(index));
        canonical.add(values.size() == 1 ? value : value.replace("%", "%25").replace(":", "%3A"));
      } catch (IllegalArgumentException e) {
        return false;
      }
    }
    return canonical.toString().equals(key);
  }

  private Sql quoteName(int index) {
    return Sql.quoteIdentifier(names.get(index));
  }

  private Sql joinColumns(IntFunction<Sql> createPart) {
    return Sql.join(", ", IntStream.range(0, names.size()).mapToObj(createPart));
  }
}
