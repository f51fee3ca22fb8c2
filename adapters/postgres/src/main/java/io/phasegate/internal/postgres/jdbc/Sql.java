package io.phasegate.internal.postgres.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A statement or a part of one: JDBC text and the values of its parameters. */
public record Sql(String text, List<Object> parameters) {
  private static final int MAX_IDENTIFIER_BYTES = 63;
  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'|\"[^\"]*\"");

  /**
   * Replaces {@code $1} to {@code $9} in {@code template}. An argument that is a {@code Sql} is
   * inserted, and any other becomes a bound parameter.
   */
  public static Sql of(String template, Object... arguments) {
    StringBuilder text = new StringBuilder();
    List<Object> parameters = new ArrayList<>();
    int start = 0;
    for (int index = template.indexOf('$'); index >= 0; index = template.indexOf('$', start)) {
      text.append(template, start, index);
      Object argument = arguments[template.charAt(index + 1) - '1'];
      if (argument instanceof Sql part) {
        text.append(part.text);
        parameters.addAll(part.parameters);
      } else {
        text.append('?');
        parameters.add(argument);
      }
      start = index + 2;
    }
    return new Sql(text.append(template, start, template.length()).toString(), parameters);
  }

  /** Returns text that the server printed, in which {@code ?} and {@code $} are no parameters. */
  public static Sql ofVerbatim(String text) {
    String unquoted = maskQuotedText(text);
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      escaped.append(text.charAt(index)).append(unquoted.charAt(index) == '?' ? "?" : "");
    }
    return new Sql(escaped.toString(), List.of());
  }

  /** Replaces each character of string constants and quoted identifiers with an underscore. */
  public static String maskQuotedText(String text) {
    return QUOTED_TEXT.matcher(text).replaceAll(quoted -> "_".repeat(quoted.group().length()));
  }

  public static Sql bindTexts(Collection<String> values) {
    return of("$1::text[]", (Object) values.toArray(String[]::new));
  }

  /** Refuses a name that the server would reject or truncate. */
  public static void checkIdentifier(String name) {
    if (name.isEmpty()
        || name.indexOf(0) >= 0
        || name.getBytes(UTF_8).length > MAX_IDENTIFIER_BYTES) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "identifier=\"%s\" must have 1 to %d bytes and no NUL"
              .formatted(name, MAX_IDENTIFIER_BYTES));
    }
  }

  public static Sql quoteIdentifier(String name) {
    checkIdentifier(name);
    return new Sql("\"" + name.replace("\"", "\"\"") + "\"", List.of());
  }

  /** Returns a constant, for DDL, which accepts no parameters. */
  public static Sql formatInteger(long value) {
    return of(Long.toString(value));
  }

  public static Sql bindIntegers(Collection<Integer> values) {
    return of("$1::integer[]", (Object) values.stream().mapToInt(Integer::intValue).toArray());
  }

  public static Sql bindLongs(Collection<Long> values) {
    return of("$1::bigint[]", (Object) values.stream().mapToLong(Long::longValue).toArray());
  }

  public void bindParameters(PreparedStatement statement) throws SQLException {
    for (int index = 0; index < parameters.size(); index++) {
      statement.setObject(index + 1, parameters.get(index));
    }
  }

  public static Sql join(String separator, Stream<Sql> parts) {
    StringJoiner text = new StringJoiner(separator);
    List<Object> parameters = new ArrayList<>();
    parts.forEachOrdered(
        part -> {
          text.add(part.text);
          parameters.addAll(part.parameters);
        });
    return new Sql(text.toString(), parameters);
  }
}
