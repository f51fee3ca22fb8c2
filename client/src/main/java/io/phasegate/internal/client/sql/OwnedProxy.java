package io.phasegate.internal.client.sql;

import java.lang.reflect.Method;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A result set or metadata, which returns the wrapper of the object that created it. */
final class OwnedProxy<T> extends JdbcProxy<T> {
  /** Returns what the application receives for the {@code result} of {@code method}. */
  @FunctionalInterface
  interface ResultMapper {
    @Nullable Object mapResult(Method method, @Nullable Object result) throws SQLException;
  }

  private final Object owner;
  private final ResultMapper mapper;

  OwnedProxy(Class<T> type, T delegate, Object owner) {
    this(type, delegate, owner, (method, result) -> result);
  }

  OwnedProxy(Class<T> type, T delegate, Object owner, ResultMapper mapper) {
    super(type, delegate);
    this.owner = owner;
    this.mapper = mapper;
  }

  @Override
  @Nullable Object handleCall(Method method, Object[] arguments) throws SQLException {
    return switch (method.getName()) {
      case "getStatement", "getConnection" -> owner;
      default -> mapper.mapResult(method, callDelegate(method, arguments));
    };
  }
}
