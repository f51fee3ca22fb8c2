package io.phasegate.internal.client.sql;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Counts each thread's statements on a standby, whose results must not be cached. */
public final class StandbyReads {
  private static final ThreadLocal<AtomicLong> STATEMENT_COUNT =
      ThreadLocal.withInitial(AtomicLong::new);

  private StandbyReads() {}

  static void recordStatement() {
    STATEMENT_COUNT.get().incrementAndGet();
  }

  /** Returns a test of whether the calling thread has used a standby since this call. */
  public static BooleanSupplier watchThread() {
    AtomicLong statementCount = STATEMENT_COUNT.get();
    long initialCount = statementCount.get();
    return () -> statementCount.get() != initialCount;
  }
}
