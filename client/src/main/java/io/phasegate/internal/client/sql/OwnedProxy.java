package io.phasegate.internal.client.sql;

import java.lang.reflect.Method;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** A result set or metadata, which returns the wrapper of the object that created it. */
final class OwnedProxy<T> extends JdbcProxy<T> {
  private final Object owner;

  OwnedProxy(Class<T> type, T delegate, Object owner) {
    super(type, delegate);
    this.owner = owner;
  }

  @Override
  @Nullable Object handleCall(Method method, Object[] arguments) throws SQLException {
    return switch (method.getName()) {
      case "getStatement", "getConnection" -> owner;
      default -> callDelegate(method, arguments);
    };
  }
}
