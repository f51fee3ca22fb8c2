package io.phasegate.spring;

import io.phasegate.client.Phasegate;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** Opens the application's one session, when its pool or the session is first needed. */
final class SessionFactory implements AutoCloseable {
  private final Phasegate.Builder builder;
  private @Nullable Phasegate session;
  private boolean hasPool;

  SessionFactory(Phasegate.Builder builder) {
    this.builder = builder;
  }

  synchronized DataSource wrapPool(DataSource pool) {
    builder
        .dataSource(pool)
        .transactionLookup(SpringTransactions::findConnection)
        .heldConnectionLookup(SpringTransactions::listHeldConnections);
    hasPool = true;
    return getSession().getDataSource();
  }

  synchronized boolean hasPool() {
    return hasPool;
  }

  synchronized Phasegate getSession() {
    if (session == null) {
      session = builder.connect();
    }
    return session;
  }

  @Override
  public synchronized void close() {
    if (session != null) {
      session.close();
    }
  }
}
