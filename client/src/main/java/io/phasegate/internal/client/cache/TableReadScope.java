package io.phasegate.internal.client.cache;

/**
 * Makes a thread read cached rows from the table. A transaction's message can be delivered before
 * the entries of that transaction's rows are invalidated, if its sender stalls or crashes.
 */
public final class TableReadScope {
  private static final ThreadLocal<Boolean> IS_ACTIVE = ThreadLocal.withInitial(() -> false);

  private TableReadScope() {}

  /** Runs {@code action}, inside the scope if {@code readsTable} is true. */
  public static <R, E extends Exception> R runAction(boolean readsTable, Action<R, E> action)
      throws E {
    boolean wasActive = isActive();
    IS_ACTIVE.set(wasActive || readsTable);
    try {
      return action.run();
    } finally {
      IS_ACTIVE.set(wasActive);
    }
  }

  public static boolean isActive() {
    return IS_ACTIVE.get();
  }

  /** A handler's call. */
  @FunctionalInterface
  public interface Action<R, E extends Exception> {
    R run() throws E;
  }
}
