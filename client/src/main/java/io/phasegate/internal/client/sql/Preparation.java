package io.phasegate.internal.client.sql;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.store.SqlSession;
import io.phasegate.core.store.SqlSession.Property;
import io.phasegate.core.store.SqlSession.TaggedSql;
import io.phasegate.protocol.RequestHeader;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A call that prepares a statement, which is repeated if the SQL needs another adaptation. */
final class Preparation {
  final RecordedCalls calls = new RecordedCalls();

  /** Whether the driver appends {@code RETURNING *} for the generated keys. */
  final boolean returnsAllKeys;

  private final FencedConnection connection;
  private final SqlSession session;
  private final Method method;
  private final Object[] arguments;
  private final String sql;
  private final @Nullable RequestHeader commentHeader;
  private final boolean hasStableTypes;
  private TaggedSql tagged;
  private String preparedSql;

  Preparation(
      FencedConnection connection,
      Method method,
      Object[] arguments,
      @Nullable RequestHeader commentHeader,
      boolean hasStableTypes)
      throws SQLException {
    this.connection = connection;
    this.session = connection.session;
    this.method = method;
    this.arguments = arguments;
    this.sql = (String) arguments[0];
    this.commentHeader = commentHeader;
    this.hasStableTypes = hasStableTypes;
    this.returnsAllKeys = returnsAllKeys(arguments);
    this.tagged = session.tagStatements(sql, commentHeader);
    this.preparedSql = tagged.adaptedSql();
  }

  /** {@code arguments} are those of a call that prepares or executes SQL. */
  static boolean returnsAllKeys(Object[] arguments) {
    return arguments.length == 2
        && (Objects.equals(arguments[1], Statement.RETURN_GENERATED_KEYS)
            || (arguments[1] instanceof String[] names
                && Arrays.asList(names).equals(List.of("*"))));
  }

  TaggedSql getTaggedSql() {
    return tagged;
  }

  Set<Property> getProperties() {
    return tagged.properties();
  }

  Statement prepareStatement() throws SQLException {
    arguments[0] = tagged.text();
    Statement statement = (Statement) requireNonNull(connection.callDelegate(method, arguments));
    if (!hasStableTypes
        || returnsAllKeys
        || getProperties().contains(Property.SELECTS_ALL_COLUMNS)) {
      session.disableServerPreparation(statement);
    }
    preparedSql = tagged.adaptedSql();
    return statement;
  }

  /** Returns a new statement without parameters, if the prepared one is outdated. */
  Optional<Statement> findReplacement() throws SQLException {
    if (!getProperties().contains(Property.DEPENDS_ON_CATALOG)
        && tagged.columnStamp() == session.getColumnStamp()
        && preparedSql.equals(tagged.adaptedSql())) {
      return Optional.empty();
    }
    tagged = session.tagStatements(sql, commentHeader);
    // After the contract or the rollback, the adapted text is still right.
    boolean canWait = tagged.columnStamp() == 0 && !calls.canReplay();
    return preparedSql.equals(tagged.adaptedSql()) || canWait
        ? Optional.empty()
        : Optional.of(prepareStatement());
  }
}
