package io.phasegate.internal.client.cache;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@code SqlCache} loader, during which the cached reads that it can depend on miss. A
 * commit does not invalidate its entries atomically, so the loader could otherwise copy an entry
 * that is not invalidated yet into one that is. The thread that starts a load must close it.
 */
public final class RowLoad implements AutoCloseable {
  record Row(String table, String key) {}

  /** The cache entry of {@code row} under one binding. */
  record Entry(Row row, String cacheFormat, String keyPrefix) {}

  private static final ThreadLocal<AtomicInteger> LOAD_COUNT =
      ThreadLocal.withInitial(AtomicInteger::new);

  /** The loads of all threads that can fill an entry. */
  private static final Map<Row, List<RowLoad>> LOADS_BY_ROW = new ConcurrentHashMap<>();

  private final @Nullable Entry filledEntry;

  private RowLoad(@Nullable Entry filledEntry) {
    this.filledEntry = filledEntry;
  }

  /** {@code filledEntry} is null if the loaded value will not be cached. */
  static RowLoad startLoad(@Nullable Entry filledEntry) {
    RowLoad load = new RowLoad(filledEntry);
    LOAD_COUNT.get().incrementAndGet();
    if (filledEntry != null) {
      LOADS_BY_ROW.merge(
          filledEntry.row(),
          List.of(load),
          (first, second) -> Stream.concat(first.stream(), second.stream()).toList());
    }
    return load;
  }

  public static boolean isRunningOnThread() {
    return LOAD_COUNT.get().get() > 0;
  }

  /**
   * Returns whether a read of {@code entry} can be part of a load: the thread runs one, or the
   * loader of another entry of the row may have passed its work to this thread.
   */
  static boolean mayDependOn(Entry entry) {
    List<RowLoad> loads = LOADS_BY_ROW.get(entry.row());
    return isRunningOnThread()
        || (loads != null && loads.stream().anyMatch(load -> !entry.equals(load.filledEntry)));
  }

  @Override
  public void close() {
    LOAD_COUNT.get().decrementAndGet();
    if (filledEntry != null) {
      LOADS_BY_ROW.computeIfPresent(filledEntry.row(), (row, loads) -> listOtherLoads(loads));
    }
  }

  private @Nullable List<RowLoad> listOtherLoads(List<RowLoad> loads) {
    return loads.size() == 1 ? null : loads.stream().filter(load -> !equals(load)).toList();
  }
}
