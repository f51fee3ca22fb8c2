package io.phasegate.internal.client.cache;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Visits every state of three sets of two builds on three replicas, starting with an open range
 * whose sequencer is replica 0. Any message can be late, lost or duplicated, and a writer can give
 * up on the sequencer at any time. Up to {@code exclusiveWriteCount} then try an exclusive write.
 *
 * <p>An entry holds the whole sequence of sets that it includes. Writers see only what the real
 * entry records: the last order of each build, and the unconfirmed announcements. Two steps are
 * atomic: the reservation on a majority, and the check that the range is open, which is made at the
 * earliest possible time.
 */
final class SequenceRangeModel {
  /** The rules that a test can omit. */
  enum Rule {
    LISTS_UNCONFIRMED_ANNOUNCEMENTS,
    REQUIRES_OPEN_MAJORITY,
    REFUSES_DUPLICATES,
    ENDS_UNANSWERED_SET_ABOVE_RANGE,
    MERGES_PENDING_WRITES
  }

  private static final int[] BUILDS = {1, 2, 2};
  private static final int WRITER_COUNT = BUILDS.length;
  private static final int RANGE_END = 10;
  private static final int MAX_EXCLUSIVE_WRITE_COUNT = Integer.getInteger("exclusiveWriteCount", 1);
  private static final int[][] MAJORITIES = {{0, 1}, {0, 2}, {1, 2}};

  private record Write(int writer, int order) {}

  /** {@code unconfirmedWriters} has a bit for each writer. */
  private record Entry(int order, List<Write> writes, int unconfirmedWriters) {}

  private record Replica(int promisedOrder, Entry entry) {}

  private enum Stage {
    IDLE,
    ANNOUNCED,
    SEQUENCED,
    EXCLUSIVE,
    ACKNOWLEDGED
  }

  /**
   * One set.
   *
   * @param predecessors a bit for each set that was acknowledged when this one began
   * @param offer what the sequencer's reply, which may be lost, lets it send
   * @param acceptors a bit for each replica that has applied {@code sent}
   */
  private record SetCall(
      Stage stage,
      int predecessors,
      boolean foundRangeOpen,
      @Nullable Entry offer,
      @Nullable Entry sent,
      int acceptors) {
    SetCall advance(Stage next, @Nullable Entry entry, int newAcceptors) {
      return new SetCall(next, predecessors, false, null, entry, newAcceptors);
    }
  }

  /** {@code sequenced} is the sequencer's state, and {@code chosen} the highest chosen entry. */
  private record State(List<Replica> replicas, List<SetCall> calls, Entry sequenced, Entry chosen) {
    State withCall(int writer, SetCall call) {
      return new State(replicas, replaceElement(calls, writer, call), sequenced, chosen);
    }

    State withReplica(int index, Replica replica) {
      return new State(replaceElement(replicas, index, replica), calls, sequenced, chosen);
    }

    State withSequenced(Entry entry) {
      return new State(replicas, calls, entry, chosen);
    }
  }

  private final Set<Rule> rules;
  private final boolean sharesAnnouncer;
  private final Set<BigInteger> visitedStates = new HashSet<>();
  private final Map<Object, Integer> idsByComponent = new HashMap<>();
  private @Nullable String violation;

  /** {@code sharesAnnouncer} puts the two sets of the second build in one process. */
  SequenceRangeModel(Set<Rule> rules, boolean sharesAnnouncer) {
    this.sharesAnnouncer = sharesAnnouncer;
    this.rules = rules;
  }

  int getStateCount() {
    return visitedStates.size();
  }

  Optional<String> findViolation() {
    Entry first = new Entry(0, List.of(), 0);
    Replica replica = new Replica(0, first);
    SetCall idle = new SetCall(Stage.IDLE, 0, false, null, null, 0);
    Deque<State> unexplored = new ArrayDeque<>();
    unexplored.add(
        new State(List.of(replica, replica, replica), List.of(idle, idle, idle), first, first));
    while (violation == null && !unexplored.isEmpty()) {
      State state = unexplored.pop();
      checkChosenEntry(state);
      for (int writer = 0; writer < WRITER_COUNT; writer++) {
        visitSteps(
            state,
            writer,
            next -> {
              if (visitedStates.add(encodeState(next))) {
                unexplored.push(next);
              }
            });
      }
    }
    return Optional.ofNullable(violation);
  }

  /** The hash codes of the records collide too often, and the records take too much memory. */
  private BigInteger encodeState(State state) {
    ByteBuffer ids = ByteBuffer.allocate(8 * Integer.BYTES);
    Stream.of(state.replicas, state.calls, List.of(state.sequenced, state.chosen))
        .flatMap(List::stream)
        .forEach(
            component ->
                ids.putInt(
                    idsByComponent.computeIfAbsent(
                        component, unused -> idsByComponent.size() * 0x9E3779B1)));
    return new BigInteger(ids.array());
  }

  private void visitSteps(State state, int writer, Consumer<State> visitor) {
    SetCall call = state.calls.get(writer);
    if (call.stage == Stage.IDLE) {
      // The two sets of the second build differ only in which begins first.
      if (writer != 2 || state.calls.get(1).stage != Stage.IDLE) {
        visitor.accept(startCall(state, writer));
      }
      return;
    }
    orderAnnouncement(state, writer).ifPresent(visitor);
    if (call.offer != null
        && (call.foundRangeOpen || !rules.contains(Rule.REQUIRES_OPEN_MAJORITY))) {
      visitor.accept(state.withCall(writer, call.advance(Stage.SEQUENCED, call.offer, 0)));
    }
    for (int index = 0; call.sent != null && index < state.replicas.size(); index++) {
      visitor.accept(deliverWrite(state, writer, call.sent, index));
    }
    if (Integer.bitCount(call.acceptors) >= 2) {
      visitor.accept(state.withCall(writer, call.advance(Stage.ACKNOWLEDGED, null, 0)));
    }
    if (call.stage == Stage.ANNOUNCED || call.stage == Stage.SEQUENCED) {
      for (int[] majority : MAJORITIES) {
        if (findNextOrder(state) <= RANGE_END + MAX_EXCLUSIVE_WRITE_COUNT) {
          visitor.accept(startExclusiveWrite(state, writer, majority));
        }
      }
      if (isSuccessor(
              state.chosen, writer, call.sent == null ? findNextOrder(state) : call.sent.order)
          && (call.sent != null
              || state.chosen.order > RANGE_END
              || !rules.contains(Rule.ENDS_UNANSWERED_SET_ABOVE_RANGE))) {
        visitor.accept(state.withCall(writer, call.advance(Stage.ACKNOWLEDGED, null, 0)));
      }
    }
  }

  private static State startCall(State state, int writer) {
    int predecessors = 0;
    for (int other = 0; other < WRITER_COUNT; other++) {
      predecessors |= state.calls.get(other).stage == Stage.ACKNOWLEDGED ? 1 << other : 0;
    }
    return state.withCall(
        writer, new SetCall(Stage.ANNOUNCED, predecessors, isRangeOpen(state), null, null, 0));
  }

  private static boolean isRangeOpen(State state) {
    return state.replicas.stream().filter(replica -> replica.promisedOrder == 0).count() >= 2;
  }

  private Optional<State> orderAnnouncement(State state, int writer) {
    Entry last = state.sequenced;
    long copyCount = last.writes.stream().filter(write -> write.writer == writer).count();
    if (state.replicas.get(0).promisedOrder != 0
        || copyCount > (rules.contains(Rule.REFUSES_DUPLICATES) ? 0 : 1)) {
      return Optional.empty();
    }
    Write write = new Write(writer, last.order + 1);
    State next =
        state.withSequenced(
            new Entry(
                write.order,
                appendElement(last.writes, write),
                last.unconfirmedWriters | 1 << writer));
    SetCall call = state.calls.get(writer);
    if (call.stage == Stage.ACKNOWLEDGED && isRangeOpen(state)) {
      violation = "the acknowledged set of writer=" + writer + " gets a sequence in state=" + state;
    }
    if (call.stage != Stage.ANNOUNCED || copyCount > 0) {
      return Optional.of(next);
    }
    Entry base = rules.contains(Rule.MERGES_PENDING_WRITES) ? last : state.replicas.get(0).entry;
    Entry offer =
        new Entry(
            write.order,
            appendElement(base.writes, write),
            rules.contains(Rule.LISTS_UNCONFIRMED_ANNOUNCEMENTS) ? last.unconfirmedWriters : 0);
    return Optional.of(
        next.withCall(
            writer,
            new SetCall(call.stage, call.predecessors, call.foundRangeOpen, offer, null, 0)));
  }

  private State deliverWrite(State state, int writer, Entry entry, int index) {
    State next = state;
    if (index == 0 && entry.order <= RANGE_END) {
      Entry last = state.sequenced;
      next =
          state.withSequenced(
              new Entry(last.order, last.writes, last.unconfirmedWriters & ~(1 << writer)));
    }
    Replica replica = state.replicas.get(index);
    if (entry.order < replica.promisedOrder) {
      return next;
    }
    SetCall call = state.calls.get(writer);
    int acceptors = call.acceptors | 1 << index;
    next =
        next.withCall(writer, call.advance(call.stage, entry, acceptors))
            .withReplica(
                index,
                new Replica(
                    entry.order > RANGE_END ? entry.order : 0,
                    entry.order > replica.entry.order ? entry : replica.entry));
    if (Integer.bitCount(acceptors) < 2) {
      return next;
    }
    Entry lower = entry.order < state.chosen.order ? entry : state.chosen;
    Entry higher = entry.order < state.chosen.order ? state.chosen : entry;
    if (higher.writes.size() < lower.writes.size()
        || !higher.writes.subList(0, lower.writes.size()).equals(lower.writes)) {
      violation = "chosen entry=" + higher + " does not extend entry=" + lower;
    }
    return new State(next.replicas, next.calls, next.sequenced, higher);
  }

  private static int findNextOrder(State state) {
    return 1
        + Math.max(
            RANGE_END,
            state.replicas.stream().mapToInt(Replica::promisedOrder).max().orElseThrow());
  }

  private State startExclusiveWrite(State state, int writer, int[] majority) {
    int order = findNextOrder(state);
    State next = state;
    Entry previous = state.replicas.get(majority[0]).entry;
    for (int index : majority) {
      Entry stored = state.replicas.get(index).entry;
      previous = stored.order > previous.order ? stored : previous;
      next = next.withReplica(index, new Replica(order, stored));
    }
    SetCall call = state.calls.get(writer);
    List<Write> writes =
        isSuccessor(previous, writer, call.sent == null ? order : call.sent.order)
            ? previous.writes
            : appendElement(previous.writes, new Write(writer, order));
    return next.withCall(
        writer,
        call.advance(Stage.EXCLUSIVE, new Entry(order, writes, previous.unconfirmedWriters), 0));
  }

  private boolean isSuccessor(Entry entry, int writer, int minOrder) {
    return hasBit(entry.unconfirmedWriters, writer)
        || (sharesAnnouncer && writer == 1 && hasBit(entry.unconfirmedWriters, 2))
        || entry.writes.stream()
            .anyMatch(write -> BUILDS[write.writer] == BUILDS[writer] && write.order >= minOrder);
  }

  private void checkChosenEntry(State state) {
    List<Integer> writers = state.chosen.writes.stream().map(Write::writer).toList();
    for (int index = 0; index < writers.size(); index++) {
      int predecessors = state.calls.get(writers.get(index)).predecessors;
      int writer = writers.get(index);
      if (writers.subList(index + 1, writers.size()).stream()
          .anyMatch(later -> later == writer || hasBit(predecessors, later))) {
        violation = "a set takes effect twice, or after one that followed it, in state=" + state;
      }
    }
    for (int writer = 0; writer < WRITER_COUNT; writer++) {
      SetCall call = state.calls.get(writer);
      int build = BUILDS[writer];
      // A set may also take effect just before an overlapping or later one of its build.
      if (call.stage == Stage.ACKNOWLEDGED
          && writers.stream()
              .noneMatch(other -> BUILDS[other] == build && !hasBit(call.predecessors, other))) {
        violation = "the set of writer=" + writer + " is lost in state=" + state;
      }
    }
  }

  private static boolean hasBit(int bits, int index) {
    return (bits & 1 << index) != 0;
  }

  private static <E> List<E> appendElement(List<E> list, E element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }

  private static <E> List<E> replaceElement(List<E> list, int index, E element) {
    List<E> copy = new ArrayList<>(list);
    copy.set(index, element);
    return List.copyOf(copy);
  }
}
