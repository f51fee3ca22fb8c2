package io.phasegate.spring;

import io.phasegate.client.queue.Message;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanFactory;
import org.springframework.beans.factory.annotation.BeanFactoryAnnotationUtils;
import org.springframework.transaction.CannotCreateTransactionException;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.annotation.AnnotationTransactionAttributeSource;
import org.springframework.transaction.interceptor.DefaultTransactionAttribute;
import org.springframework.transaction.interceptor.NoRollbackRuleAttribute;
import org.springframework.transaction.interceptor.RuleBasedTransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttribute;
import org.springframework.transaction.interceptor.TransactionAttributeSource;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.StringUtils;

/**
 * Runs a listener method in the transaction that claims its message. Spring ignores the attributes
 * of a method that joins a transaction, so this class applies or refuses them.
 */
final class ListenerTransactions {
  private final Method method;
  private final TransactionAttribute attribute;
  private final TransactionTemplate transactions;
  private volatile boolean isConnectionChecked;

  ListenerTransactions(BeanFactory beans, Class<?> beanType, Method method) {
    this.method = method;
    this.attribute =
        Objects.requireNonNullElseGet(
            beans
                .getBeanProvider(TransactionAttributeSource.class)
                .getIfUnique(() -> new AnnotationTransactionAttributeSource(false))
                .getTransactionAttribute(method, beanType),
            DefaultTransactionAttribute::new);
    checkAttribute();
    String qualifier = Objects.requireNonNullElse(attribute.getQualifier(), "");
    this.transactions =
        new TransactionTemplate(
            StringUtils.hasText(qualifier)
                ? BeanFactoryAnnotationUtils.qualifiedBeanOfType(
                    beans, PlatformTransactionManager.class, qualifier)
                : beans.getBean(PlatformTransactionManager.class));
    transactions.setTimeout(attribute.getTimeout());
    try {
      transactions.executeWithoutResult(status -> prepareConnection());
    } catch (CannotCreateTransactionException e) {
      // The database is unavailable, so the first delivery makes the check.
    }
  }

  private void checkAttribute() {
    int propagation = attribute.getPropagationBehavior();
    if (propagation == TransactionDefinition.PROPAGATION_REQUIRES_NEW
        || propagation == TransactionDefinition.PROPAGATION_NOT_SUPPORTED
        || propagation == TransactionDefinition.PROPAGATION_NEVER) {
      throw createRefusal(
          "has transaction=%s, whose propagation leaves the transaction that claims the message"
              .formatted(attribute));
    }
    if (attribute.getIsolationLevel() > TransactionDefinition.ISOLATION_READ_COMMITTED) {
      throw createRefusal(
          "has transaction=%s, but a claim needs isolation=READ_COMMITTED; lock rows with FOR UPDATE"
              .formatted(attribute));
    }
  }

  /** Calls {@code invocableMethod} of {@code bean}, unless another delivery has committed. */
  void handleMessage(Message<?> message, Object bean, Method invocableMethod) throws Exception {
    Throwable committedFailure =
        transactions.execute(
            status -> {
              prepareConnection();
              return message.claimOnce()
                  ? invokeMethod(bean, invocableMethod, message.getValue())
                  : null;
            });
    if (committedFailure != null) {
      ReflectionUtils.rethrowException(committedFailure);
    }
  }

  /** Returns an exception that {@code noRollbackFor} names, and throws any other. */
  private @Nullable Throwable invokeMethod(Object bean, Method invocableMethod, Object value) {
    try {
      invocableMethod.invoke(bean, value);
    } catch (ReflectiveOperationException e) {
      if (e instanceof InvocationTargetException invocation
          && hasNoRollbackRule(invocation.getTargetException())) {
        return invocation.getTargetException();
      }
      ReflectionUtils.handleReflectionException(e);
    }
    return null;
  }

  private boolean hasNoRollbackRule(Throwable failure) {
    return !attribute.rollbackOn(failure)
        && attribute instanceof RuleBasedTransactionAttribute rules
        && rules.getRollbackRules().stream()
            .anyMatch(
                rule -> rule instanceof NoRollbackRuleAttribute && rule.getDepth(failure) >= 0);
  }

  private void prepareConnection() {
    Connection connection =
        SpringTransactions.findConnection()
            .orElseThrow(
                () ->
                    createRefusal(
                        "has a transaction manager that does not use phasegate.data-source"));
    try (Statement statement = connection.createStatement()) {
      if (!isConnectionChecked
          && attribute.getIsolationLevel() == TransactionDefinition.ISOLATION_DEFAULT
          && connection.getTransactionIsolation() > Connection.TRANSACTION_READ_COMMITTED) {
        throw createRefusal(
            "cannot have the pool's default isolation; declare @Transactional(isolation = READ_COMMITTED)");
      }
      isConnectionChecked = true;
      // Spring would set the level of the session, which leaks to other clients of PgBouncer.
      statement.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    } catch (SQLException e) {
      throw new CannotCreateTransactionException("cannot set the isolation of method=" + method, e);
    }
  }

  private IllegalStateException createRefusal(String reason) {
    return new IllegalStateException("@QueueListener method=" + method + " " + reason);
  }
}
