package io.phasegate.spring;

import io.phasegate.internal.client.sql.HeldConnection;
import io.phasegate.internal.client.sql.JoinedTransactions;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Finds the connection of the current Spring transaction. Spring keeps it bound during the
 * callbacks that follow the commit, and lets their methods join the completed transaction. A
 * message that joined it would never be committed.
 */
final class SpringTransactions implements TransactionExecutionListener {
  /**
   * Spring clears its synchronizations before the last callbacks, so they cannot hold the state.
   */
  private static final ThreadLocal<Map<ConnectionHolder, Completion>> COMPLETIONS_BY_HOLDER =
      ThreadLocal.withInitial(WeakHashMap::new);

  static Optional<Connection> findConnection() {
    if (!TransactionSynchronizationManager.isActualTransactionActive()
        || !TransactionSynchronizationManager.isSynchronizationActive()) {
      return Optional.empty();
    }
    return streamHolders()
        .filter(holder -> !isCompleted(holder) && !isOutsideTransaction(holder))
        .map(ConnectionHolder::getConnection)
        .filter(JoinedTransactions::isJoinable)
        .findFirst();
  }

  /** Returns the connections of a thread for which {@link #findConnection} finds none. */
  static List<HeldConnection> listHeldConnections() {
    return Stream.concat(
            streamHolders()
                .map(holder -> new HeldConnection(holder.getConnection(), isCompleted(holder))),
            PersistenceContexts.streamIdleConnections()
                .map(
                    connection -> new HeldConnection(connection, /* transactionCompleted= */ true)))
        .toList();
  }

  /**
   * Searches all resources, because a routing or lazy DataSource can stand before the session's.
   */
  private static Stream<ConnectionHolder> streamHolders() {
    return List.copyOf(TransactionSynchronizationManager.getResourceMap().values()).stream()
        .filter(ConnectionHolder.class::isInstance)
        .map(ConnectionHolder.class::cast)
        .filter(holder -> holder.getConnectionHandle() != null);
  }

  private static boolean isCompleted(ConnectionHolder holder) {
    Completion completion = COMPLETIONS_BY_HOLDER.get().get(holder);
    // Hibernate runs its own callbacks before Spring reports the completion.
    if ((completion != null && completion.completed)
        || PersistenceContexts.isBetweenTransactions(holder.getConnection())) {
      return true;
    }
    // A transaction manager that is not a bean has no listener.
    return completion == null
        && JoinedTransactions.hasEndedTransaction(holder.getConnection())
        && !PersistenceContexts.hasTransactionInProgress(holder.getConnection());
  }

  /** No manager commits a connection that was bound during a transaction of another database. */
  private static boolean isOutsideTransaction(ConnectionHolder holder) {
    return !COMPLETIONS_BY_HOLDER.get().containsKey(holder)
        && TransactionSynchronizationManager.getSynchronizations().stream()
            .anyMatch(Completion.class::isInstance);
  }

  /**
   * A connection that is still bound belongs to an outer transaction of another manager, whose
   * state cannot change before {@code transaction} ends.
   */
  @Override
  public void beforeBegin(TransactionExecution transaction) {
    if (!transaction.isNewTransaction()) {
      return;
    }
    for (ConnectionHolder holder : streamHolders().toList()) {
      if (!COMPLETIONS_BY_HOLDER.get().containsKey(holder)) {
        Completion outer = new Completion(transaction);
        outer.completed = isCompleted(holder);
        outer.isAdoptable = !holder.isSynchronizedWithTransaction();
        COMPLETIONS_BY_HOLDER.get().put(holder, outer);
      }
    }
  }

  @Override
  public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
    if (failure != null) {
      afterRollback(transaction, failure);
    } else if (transaction.isNewTransaction()
        && TransactionSynchronizationManager.isSynchronizationActive()) {
      COMPLETIONS_BY_HOLDER
          .get()
          .entrySet()
          .removeIf(
              entry ->
                  entry.getValue().isAdoptable && entry.getKey().isSynchronizedWithTransaction());
      Completion completion = new Completion(transaction);
      streamHolders()
          .forEach(holder -> COMPLETIONS_BY_HOLDER.get().putIfAbsent(holder, completion));
      TransactionSynchronizationManager.registerSynchronization(completion);
    }
  }

  /** Spring calls this after all synchronizations. */
  @Override
  public void afterCommit(TransactionExecution transaction, @Nullable Throwable failure) {
    COMPLETIONS_BY_HOLDER
        .get()
        .values()
        .removeIf(completion -> transaction.equals(completion.transaction.get()));
  }

  @Override
  public void afterRollback(TransactionExecution transaction, @Nullable Throwable failure) {
    afterCommit(transaction, failure);
  }

  private static final class Completion implements TransactionSynchronization {
    /** Weak, because the transaction refers to the holders that are the map's keys. */
    final WeakReference<TransactionExecution> transaction;

    boolean completed;

    /** A manager uses a connection that the application has bound itself, and then marks it. */
    boolean isAdoptable;

    Completion(TransactionExecution transaction) {
      this.transaction = new WeakReference<>(transaction);
    }

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void afterCommit() {
      completed = true;
    }

    @Override
    public void afterCompletion(int status) {
      completed = true;
    }
  }
}
