package io.phasegate.spring;

import io.phasegate.internal.client.sql.JoinedTransactions;
import java.sql.Connection;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Finds the connection of the current Spring transaction. Spring keeps it bound during the
 * callbacks that follow the commit, when a message that joined it would never be committed.
 */
final class SpringTransactions implements TransactionExecutionListener {
  /**
   * Searches all resources, because a routing or lazy DataSource can stand before the session's.
   */
  static Optional<Connection> findConnection() {
    if (!TransactionSynchronizationManager.isActualTransactionActive()
        || !TransactionSynchronizationManager.isSynchronizationActive()
        || TransactionSynchronizationManager.getSynchronizations().stream()
            .anyMatch(callback -> callback instanceof CommitFlag flag && flag.committed)) {
      return Optional.empty();
    }
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(
            resource ->
                resource instanceof ConnectionHolder holder && holder.getConnectionHandle() != null)
        .map(holder -> ((ConnectionHolder) holder).getConnection())
        .filter(JoinedTransactions::isJoinable)
        .findFirst();
  }

  @Override
  public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
    if (failure == null && TransactionSynchronizationManager.isSynchronizationActive()) {
      TransactionSynchronizationManager.registerSynchronization(new CommitFlag());
    }
  }

  private static final class CommitFlag implements TransactionSynchronization {
    boolean committed;

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void afterCommit() {
      committed = true;
    }
  }
}
