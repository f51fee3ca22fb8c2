package io.phasegate.spring;

import java.sql.Connection;
import java.util.Optional;
import javax.sql.DataSource;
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
  static Optional<Connection> findConnection(DataSource dataSource) {
    return TransactionSynchronizationManager.isActualTransactionActive()
            && TransactionSynchronizationManager.isSynchronizationActive()
            && TransactionSynchronizationManager.getResource(dataSource)
                instanceof ConnectionHolder holder
            && TransactionSynchronizationManager.getSynchronizations().stream()
                .noneMatch(callback -> callback instanceof CommitFlag flag && flag.committed)
        ? Optional.of(holder.getConnection())
        : Optional.empty();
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
