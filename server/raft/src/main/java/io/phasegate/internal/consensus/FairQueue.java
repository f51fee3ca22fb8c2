package io.phasegate.internal.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * A FIFO queue that, while it has a backlog, gives each service an equal share of the bytes that
 * leave it, and each session an equal share of its service's. One session's items stay in order.
 * Not thread-safe.
 */
final class FairQueue<T> {
  /** The bytes that a flow sends in one turn. A larger item makes it skip turns. */
  private static final int QUANTUM_BYTES = 4096;

  private final long backlogBytes;
  private final ToIntFunction<T> sizeOf;
  private final Deque<T> arrivals = new ArrayDeque<>();
  private final Flow<T> backlog;
  private long arrivalBytes;
  private int size;

  /** Creates a queue whose items form a backlog once they exceed {@code backlogBytes}. */
  FairQueue(long backlogBytes, Function<T, CommandOrigin> originOf, ToIntFunction<T> sizeOf) {
    this.backlogBytes = backlogBytes;
    this.sizeOf = sizeOf;
    this.backlog =
        new RoundRobin<>(
            item -> originOf.apply(item).serviceId(),
            sizeOf,
            () -> new RoundRobin<>(item -> originOf.apply(item).sessionId(), sizeOf, Fifo::new));
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(T item) {
    size++;
    arrivals.add(item);
    arrivalBytes += sizeOf.applyAsInt(item);
    if (arrivalBytes > backlogBytes || !backlog.isEmpty()) {
      arrivals.forEach(backlog::add);
      arrivals.clear();
      arrivalBytes = 0;
    }
  }

  T remove() {
    T item = arrivals.isEmpty() ? backlog.remove() : arrivals.remove();
    arrivalBytes = arrivals.isEmpty() ? 0 : arrivalBytes - sizeOf.applyAsInt(item);
    size--;
    return item;
  }

  /** Removes the items for which {@code isOld} holds. It must hold for all earlier ones too. */
  List<T> removeOldest(Predicate<T> isOld) {
    List<T> removed = new ArrayList<>();
    backlog.removeOldest(isOld, removed);
    size -= removed.size();
    while (!arrivals.isEmpty() && isOld.test(arrivals.element())) {
      removed.add(remove());
    }
    return removed;
  }

  private interface Flow<T> {
    boolean isEmpty();

    void add(T item);

    T remove();

    void removeOldest(Predicate<T> isOld, List<T> removed);
  }

  private static final class Fifo<T> implements Flow<T> {
    private final Deque<T> items = new ArrayDeque<>();

    @Override
    public boolean isEmpty() {
      return items.isEmpty();
    }

    @Override
    public void add(T item) {
      items.add(item);
    }

    @Override
    public T remove() {
      return items.remove();
    }

    @Override
    public void removeOldest(Predicate<T> isOld, List<T> removed) {
      while (!items.isEmpty() && isOld.test(items.element())) {
        removed.add(items.remove());
      }
    }
  }

  /** A deficit round robin over the non-empty flows. */
  private static final class RoundRobin<T> implements Flow<T> {
    private static final class Turn<T> {
      final long key;
      final Flow<T> flow;
      long creditBytes = QUANTUM_BYTES;

      Turn(long key, Flow<T> flow) {
        this.key = key;
        this.flow = flow;
      }
    }

    private final ToLongFunction<T> keyOf;
    private final ToIntFunction<T> sizeOf;
    private final Supplier<Flow<T>> flowFactory;
    private final Map<Long, Turn<T>> turnsByKey = new HashMap<>();
    private final Deque<Turn<T>> turns = new ArrayDeque<>();

    RoundRobin(ToLongFunction<T> keyOf, ToIntFunction<T> sizeOf, Supplier<Flow<T>> flowFactory) {
      this.keyOf = keyOf;
      this.sizeOf = sizeOf;
      this.flowFactory = flowFactory;
    }

    @Override
    public boolean isEmpty() {
      return turns.isEmpty();
    }

    @Override
    public void add(T item) {
      Turn<T> turn =
          turnsByKey.computeIfAbsent(
              keyOf.applyAsLong(item), key -> new Turn<>(key, flowFactory.get()));
      if (turn.flow.isEmpty()) {
        turns.add(turn);
      }
      turn.flow.add(item);
    }

    @Override
    public T remove() {
      while (turns.element().creditBytes <= 0) {
        turns.element().creditBytes += QUANTUM_BYTES;
        turns.add(turns.remove());
      }
      Turn<T> turn = turns.element();
      T item = turn.flow.remove();
      turn.creditBytes -= sizeOf.applyAsInt(item);
      if (turn.flow.isEmpty()) {
        turnsByKey.remove(turns.remove().key);
      }
      return item;
    }

    @Override
    public void removeOldest(Predicate<T> isOld, List<T> removed) {
      turns.forEach(turn -> turn.flow.removeOldest(isOld, removed));
      turns.removeIf(turn -> turn.flow.isEmpty());
      turnsByKey.values().removeIf(turn -> turn.flow.isEmpty());
    }
  }
}
