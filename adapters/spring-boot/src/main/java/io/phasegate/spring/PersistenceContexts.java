package io.phasegate.spring;

import java.sql.Connection;
import java.util.stream.Stream;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.resource.transaction.spi.TransactionStatus;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/**
 * Inspects the Hibernate sessions of the current thread. They return an entity from memory, where
 * it can be older or newer than its committed row, and such a value must not be cached.
 */
final class PersistenceContexts {
  private static final boolean HAS_HIBERNATE =
      Stream.of("org.hibernate.Session", "org.springframework.orm.jpa.EntityManagerHolder")
          .allMatch(name -> ClassUtils.isPresent(name, PersistenceContexts.class.getClassLoader()));

  private PersistenceContexts() {}

  static boolean hasLoadedEntities() {
    return HAS_HIBERNATE
        && streamSessions().anyMatch(session -> session.getStatistics().getEntityCount() > 0);
  }

  /** With open-in-view, a session keeps its connection between transactions. */
  static Stream<Connection> streamIdleConnections() {
    return HAS_HIBERNATE
        ? streamSessions()
            .filter(session -> !session.isTransactionInProgress())
            .map(session -> session.getJdbcCoordinator().getLogicalConnection())
            .filter(connection -> connection.isPhysicallyConnected())
            .map(connection -> connection.getPhysicalConnection())
        : Stream.empty();
  }

  static boolean hasTransactionInProgress(Connection connection) {
    return HAS_HIBERNATE
        && streamSessions()
            .filter(SessionImplementor::isTransactionInProgress)
            .map(session -> session.getJdbcCoordinator().getLogicalConnection())
            .anyMatch(
                logical ->
                    logical.isPhysicallyConnected()
                        && logical.getPhysicalConnection().equals(connection));
  }

  /**
   * Returns whether a session holds {@code connection} outside a transaction. In the callbacks of a
   * rollback, the session itself still reports its transaction as in progress.
   */
  static boolean isBetweenTransactions(Connection connection) {
    return HAS_HIBERNATE
        && streamSessions()
            .map(session -> session.getJdbcCoordinator().getLogicalConnection())
            .anyMatch(
                logical ->
                    logical.isPhysicallyConnected()
                        && logical.getPhysicalConnection().equals(connection)
                        && logical.getPhysicalJdbcTransaction().getStatus()
                            != TransactionStatus.ACTIVE);
  }

  static boolean hasUnflushedChanges() {
    return HAS_HIBERNATE && streamSessions().anyMatch(DirtyEntities::hasUnflushedChanges);
  }

  private static Stream<SessionImplementor> streamSessions() {
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(EntityManagerHolder.class::isInstance)
        .map(
            holder ->
                ((EntityManagerHolder) holder).getEntityManager().unwrap(SessionImplementor.class));
  }
}
