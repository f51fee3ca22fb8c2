package io.phasegate.internal.client.sql;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.SQLException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Implements a JDBC interface by intercepting some of its methods and delegating the others. */
abstract class JdbcProxy<T> implements InvocationHandler {
  private static final Object[] NO_ARGUMENTS = {};

  /** A statement replaces it, and another thread can cancel that statement. */
  volatile T delegate;

  final T proxy;

  JdbcProxy(Class<? extends T> type, T delegate) {
    this.delegate = delegate;
    this.proxy =
        type.cast(
            Proxy.newProxyInstance(JdbcProxy.class.getClassLoader(), new Class<?>[] {type}, this));
  }

  abstract @Nullable Object handleCall(Method method, Object[] arguments) throws SQLException;

  @Override
  public final @Nullable Object invoke(
      Object target, Method method, Object @Nullable [] nullableArguments) throws SQLException {
    Object[] arguments = requireNonNullElse(nullableArguments, NO_ARGUMENTS);
    return switch (method.getName()) {
      case "equals" -> target == arguments[0];
      case "hashCode" -> hashCode();
      case "isWrapperFor" ->
          findInstance(arguments[0]).isPresent() ? true : callDelegate(method, arguments);
      case "unwrap" -> {
        Optional<Object> instance = findInstance(arguments[0]);
        yield instance.isPresent() ? instance.get() : callDelegate(method, arguments);
      }
      default -> handleCall(method, arguments);
    };
  }

  private Optional<Object> findInstance(Object type) {
    return Stream.of(proxy, this).filter(((Class<?>) type)::isInstance).findFirst();
  }

  final @Nullable Object callDelegate(Method method, Object[] arguments) throws SQLException {
    return callMethod(delegate, method, arguments);
  }

  static @Nullable Object callMethod(Object target, Method method, Object[] arguments)
      throws SQLException {
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      if (e.getCause() instanceof Error cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    }
  }
}
