package io.phasegate.internal.postgres;

import static io.phasegate.internal.postgres.TestDatabase.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.postgres.jdbc.ConnectionReserve;
import io.phasegate.rpc.SystemEnvironment;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The pool serves its waiters in order, and the clock and the timers advance only when told. */
class ConnectionReserveTest extends TableFixture {

  private final Queue<Connection> idleConnections = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<Connection>> poolWaiters = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> timers = new ConcurrentLinkedQueue<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong returnCount = new AtomicLong();
  private final SystemEnvironment system = new SystemEnvironment();
  private final ConnectionReserve reserve =
      new ConnectionReserve(this::takeConnection, this::returnConnection, createEnvironment());

  @AfterEach
  void closeReserve() {
    reserve.close();
    poolWaiters.forEach(waiter -> waiter.cancel(false));
    system.close();
  }

  @Test
  void checkGetsTheNextConnectionAheadOfEarlierBorrowers() throws Exception {
    Connection only = borrowAll(1).get(0);
    FutureTask<Connection> application = startWaiting(reserve::borrowConnection);
    FutureTask<Connection> check = startWaiting(reserve::borrowForCheck);

    returnConnection(only);

    assertThat(check.get()).isSameAs(only);
    assertThat(application).isNotDone();
    reserve.returnAfterCheck(only);
    assertThat(application.get()).isSameAs(only);
  }

  @Test
  void delayedCheckKeepsItsConnectionWhileChecksAndOtherBorrowersContinue() throws Exception {
    List<Connection> connections = borrowAll(2);
    runDelayedCheck(connections.get(0));

    for (int second = 0; second < 10; second++) {
      advanceTime(Duration.ofSeconds(1));
      returnConnection(connections.get(1));
      assertThat(reserve.borrowConnection()).isSameAs(connections.get(1));
      assertThat(reserve.borrowForCheck()).isSameAs(connections.get(0));
      reserve.returnAfterCheck(connections.get(0));
      assertThat(idleConnections).isEmpty();
    }
  }

  @Test
  void applicationThatNeedsEveryConnectionGetsTheKeptOne() throws Exception {
    List<Connection> connections = borrowAll(2);
    runDelayedCheck(connections.get(0));
    FutureTask<Connection> application = startWaiting(reserve::borrowConnection);
    nowNanos.addAndGet(Duration.ofSeconds(5).toNanos() - 1);
    reserve.returnAfterCheck(reserve.borrowForCheck());
    assertThat(application).isNotDone();

    advanceTime(Duration.ofNanos(1));

    assertThat(application.get()).isSameAs(connections.get(0));
  }

  @Test
  void keepsNeitherTheOnlyConnectionNorOneAfterPromptCheck() throws Exception {
    Connection first = borrowAll(1).get(0);
    runDelayedCheck(first);
    assertThat(idleConnections).containsExactly(first);

    idleConnections.add(POSTGRES.database.openConnection());
    assertThat(reserve.borrowConnection()).isSameAs(first);
    Connection second = reserve.borrowForCheck();
    reserve.returnAfterCheck(second);
    assertThat(idleConnections).containsExactly(second);
  }

  @Test
  void replacesPermanentConnectionThatBreaksBeforeTheApplicationHasAllOthers() throws Exception {
    for (int index = 0; index < 3; index++) {
      idleConnections.add(POSTGRES.database.openConnection());
    }
    Connection first = idleConnections.element();
    reserve.keepConnection();
    waitUntil(() -> returnCount.get() == 1 && idleConnections.size() == 2);
    advanceTime(Duration.ofHours(1));

    assertThat(reserve.borrowForCheck()).isSameAs(first);
    first.close();
    reserve.returnAfterCheck(first);
    assertThat(idleConnections.remove(first)).isTrue();

    Connection application = reserve.borrowConnection();
    assertThat(idleConnections).isEmpty();
    assertThat(reserve.borrowForCheck()).isNotIn(first, application);
  }

  @Test
  void permanentReserveReturnsTheOnlyConnection() throws Exception {
    Connection only = POSTGRES.database.openConnection();
    idleConnections.add(only);
    reserve.keepConnection();
    waitUntil(() -> poolWaiters.size() == 1);

    advanceTime(Duration.ofSeconds(1));

    assertThat(reserve.borrowConnection()).isSameAs(only);
  }

  @Test
  void waitingCheckFailsWithThePoolAndAtClose() throws Exception {
    FutureTask<Connection> refused = startWaiting(reserve::borrowForCheck);
    poolWaiters.remove().completeExceptionally(new SQLException("no connection in 30 s"));
    assertThatThrownBy(refused::get).hasStackTraceContaining("no connection in 30 s");

    FutureTask<Connection> pending = startWaiting(reserve::borrowForCheck);
    reserve.close();
    assertThatThrownBy(pending::get).hasMessageContaining("closed");
  }

  private void runDelayedCheck(Connection returned) throws Exception {
    FutureTask<Connection> check = startWaiting(reserve::borrowForCheck);
    nowNanos.addAndGet(Duration.ofMillis(100).toNanos() + 1);
    returnConnection(returned);
    reserve.returnAfterCheck(check.get());
  }

  private List<Connection> borrowAll(int poolSize) throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < poolSize; index++) {
      idleConnections.add(POSTGRES.database.openConnection());
      connections.add(reserve.borrowConnection());
    }
    return connections;
  }

  private FutureTask<Connection> startWaiting(Callable<Connection> borrower) throws Exception {
    int waiterCount = poolWaiters.size();
    FutureTask<Connection> task = new FutureTask<>(borrower);
    new Thread(task).start();
    waitUntil(() -> poolWaiters.size() > waiterCount);
    return task;
  }

  private Connection takeConnection() {
    CompletableFuture<Connection> waiter = new CompletableFuture<>();
    synchronized (this) {
      if (!idleConnections.isEmpty()) {
        return idleConnections.remove();
      }
      poolWaiters.add(waiter);
    }
    return waiter.join();
  }

  private synchronized void returnConnection(Connection connection) {
    returnCount.incrementAndGet();
    if (poolWaiters.isEmpty()) {
      idleConnections.add(connection);
    } else {
      poolWaiters.remove().complete(connection);
    }
  }

  private void advanceTime(Duration duration) {
    nowNanos.addAndGet(duration.toNanos());
    for (int count = timers.size(); count > 0; count--) {
      timers.remove().run();
    }
  }

  private Environment createEnvironment() {
    return (Environment)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Environment.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getMonotonicNanos" -> nowNanos.get();
                  case "schedule" -> {
                    timers.add((Runnable) arguments[1]);
                    yield (Cancellable) () -> {};
                  }
                  default -> method.invoke(system, arguments);
                });
  }
}
