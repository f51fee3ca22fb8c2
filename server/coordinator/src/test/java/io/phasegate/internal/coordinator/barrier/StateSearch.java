package io.phasegate.internal.coordinator.barrier;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches all states of a model breadth first, so the first violation has a shortest trace. A
 * state is an array of fields from 0 to 15. States are compared exactly, not by hash.
 */
abstract class StateSearch {
  private static final int FIELDS_PER_WORD = 16;

  private long[] packedStates = new long[1 << 16];
  private int[] parents = new int[1 << 10];
  private int[] hashTable = new int[1 << 10];
  private int fieldCount;
  private int wordCount;
  private int stateCount;
  private int stateIndex;
  private byte @Nullable [] traceTarget;
  private String traceAction = "";

  /** The state whose successors are being listed. */
  byte[] state = new byte[0];

  /** Calls {@link #addAction} for each action that {@link #state} enables. */
  abstract void listActions();

  /** Returns a description of the promise that {@link #state} breaks, or null. */
  abstract @Nullable String findViolation();

  final int allocateFields(int count) {
    fieldCount += count;
    return fieldCount - count;
  }

  final byte[] createState() {
    return new byte[fieldCount];
  }

  final void addAction(String name, int index, Consumer<byte[]> effect) {
    byte[] next = state.clone();
    effect.accept(next);
    if (traceTarget != null) {
      if (Arrays.equals(next, traceTarget)) {
        traceAction = index < 0 ? name : name + "(" + index + ")";
      }
    } else if (!Arrays.equals(next, state)) {
      addState(next);
    }
  }

  /** Returns the first violation with its trace, or empty if every reachable state is safe. */
  final Optional<String> checkStates(byte[] initial) {
    wordCount = (fieldCount + FIELDS_PER_WORD - 1) / FIELDS_PER_WORD;
    addState(initial);
    for (; stateIndex < stateCount; stateIndex++) {
      state = unpackState(stateIndex);
      String violation = findViolation();
      if (violation != null) {
        return Optional.of(violation + " after " + formatTrace());
      }
      listActions();
    }
    return Optional.empty();
  }

  final int getStateCount() {
    return stateCount;
  }

  private void addState(byte[] fields) {
    int start = stateCount * wordCount;
    if (start + wordCount > packedStates.length) {
      packedStates = Arrays.copyOf(packedStates, start + start / 2);
    }
    Arrays.fill(packedStates, start, start + wordCount, 0);
    for (int field = 0; field < fieldCount; field++) {
      if ((fields[field] & ~15) != 0) {
        throw new IllegalStateException("field=" + field + " has value=" + fields[field]);
      }
      packedStates[start + field / FIELDS_PER_WORD] |=
          (long) fields[field] << (field % FIELDS_PER_WORD * 4);
    }
    if (!insertIndex(stateCount)) {
      return;
    }
    parents[stateCount++] = stateIndex;
    if (stateCount * 2 > hashTable.length) {
      hashTable = new int[hashTable.length * 2];
      parents = Arrays.copyOf(parents, hashTable.length / 2 + 1);
      for (int index = 0; index < stateCount; index++) {
        insertIndex(index);
      }
    }
  }

  /** Returns false if the hash table already has an equal state. */
  private boolean insertIndex(int index) {
    int start = index * wordCount;
    int end = start + wordCount;
    long hash = 0;
    for (int word = start; word < end; word++) {
      hash = (hash ^ packedStates[word]) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 29;
    }
    for (int bucket = (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32); ; bucket++) {
      bucket &= hashTable.length - 1;
      int other = (hashTable[bucket] - 1) * wordCount;
      if (other < 0) {
        hashTable[bucket] = index + 1;
        return true;
      }
      if (Arrays.equals(packedStates, start, end, packedStates, other, other + wordCount)) {
        return false;
      }
    }
  }

  private byte[] unpackState(int index) {
    byte[] fields = createState();
    for (int field = 0; field < fieldCount; field++) {
      long word = packedStates[index * wordCount + field / FIELDS_PER_WORD];
      fields[field] = (byte) ((word >>> (field % FIELDS_PER_WORD * 4)) & 15);
    }
    return fields;
  }

  private String formatTrace() {
    List<String> actions = new ArrayList<>();
    for (int index = stateIndex; index != 0; index = parents[index]) {
      traceTarget = unpackState(index);
      state = unpackState(parents[index]);
      listActions();
      actions.add(0, traceAction);
    }
    return String.join(", ", actions);
  }
}
