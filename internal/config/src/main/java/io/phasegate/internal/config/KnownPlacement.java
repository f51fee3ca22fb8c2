package io.phasegate.internal.config;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.protocol.PlacementMap;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The newest placement entries that one process has learned. Thread-safe. */
public final class KnownPlacement {
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile PlacementEntries entries = PlacementEntries.EMPTY;

  public PlacementEntries getEntries() {
    return entries;
  }

  public Placement getPlacement(ClusterConfig cluster) {
    return Placement.of(cluster, entries);
  }

  /**
   * Returns a thread-safe supplier of {@code function}'s result, which it repeats after a change.
   */
  public <T> Supplier<T> deriveValue(Function<PlacementEntries, T> function) {
    return new DerivedValue<>(PlacementEntries::getRevision, function);
  }

  /** Like {@link #deriveValue}, for a {@code function} that reads only the entries of nodes. */
  public <T> Supplier<T> deriveFromNodes(Function<PlacementEntries, T> function) {
    return new DerivedValue<>(PlacementEntries::getNodeRevision, function);
  }

  /** Adopts the newer entries of {@code map}, and runs the listeners if there are any. */
  public void merge(PlacementMap map) {
    synchronized (this) {
      PlacementEntries merged = entries.merge(map);
      if (merged.equals(entries)) {
        return;
      }
      entries = merged;
    }
    listeners.forEach(Runnable::run);
  }

  /** Runs {@code listener}, which must not block, after each change, on any thread. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  private record Result<T>(long revision, T value) {}

  private final class DerivedValue<T> implements Supplier<T> {
    private final ToLongFunction<PlacementEntries> revisionGetter;
    private final Function<PlacementEntries, T> function;
    private volatile @Nullable Result<T> result;

    DerivedValue(
        ToLongFunction<PlacementEntries> revisionGetter, Function<PlacementEntries, T> function) {
      this.revisionGetter = revisionGetter;
      this.function = function;
    }

    @Override
    public T get() {
      Result<T> latest = result;
      return latest != null && latest.revision() == revisionGetter.applyAsLong(entries)
          ? latest.value()
          : computeValue();
    }

    private synchronized T computeValue() {
      PlacementEntries current = entries;
      long revision = revisionGetter.applyAsLong(current);
      Result<T> latest = result;
      if (latest == null || latest.revision() != revision) {
        latest = new Result<>(revision, function.apply(current));
        result = latest;
      }
      return latest.value();
    }
  }
}
