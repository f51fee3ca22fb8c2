package io.phasegate.internal.client.sql;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Counts each thread's reads of a standby or a cache. Their results can be older than a row whose
 * entry is already invalidated, so a value that depends on them must not be cached.
 */
public final class NonPrimaryReads {
  private static final ThreadLocal<AtomicLong> READ_COUNT =
      ThreadLocal.withInitial(AtomicLong::new);

  private NonPrimaryReads() {}

  public static void recordRead() {
    READ_COUNT.get().incrementAndGet();
  }

  /** Returns a test of whether the calling thread has recorded a read since this call. */
  public static BooleanSupplier watchThread() {
    AtomicLong readCount = READ_COUNT.get();
    long initialCount = readCount.get();
    return () -> readCount.get() != initialCount;
  }
}
