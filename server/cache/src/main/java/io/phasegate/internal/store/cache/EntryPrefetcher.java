package io.phasegate.internal.store.cache;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.protocol.EntryCommand;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Loads the entries of a batch into the processor's cache. A lookup is a chain of about eight cache
 * misses, and a segment's lock keeps the processor from starting the next command's chain. These
 * loops take no lock, so the chains overlap. Nothing that they read affects a result. One instance
 * serves a thread's batches. Not thread-safe.
 */
final class EntryPrefetcher {
  private static final int MIN_COMMAND_COUNT = 3;

  /** Slower commands, as in a JVM that still interprets them, do not wait for memory. */
  private static final long MAX_COMMAND_NANOS = 50_000;

  private static final int CACHE_LINE_BYTES = 64;

  /** The header, the key and an envelope of about 250 bytes. */
  private static final int PREFETCHED_BYTES = 384;

  private final long[] keyHashes = new long[CacheStore.MAX_COMMAND_COUNT];
  private final boolean[] usesReservation = new boolean[CacheStore.MAX_COMMAND_COUNT];
  private final long[] addresses = new long[CacheStore.MAX_COMMAND_COUNT];

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long loadedSum;

  private boolean wasLastBatchSlow;

  void recordBatch(int commandCount, long durationNanos) {
    if (commandCount >= MIN_COMMAND_COUNT) {
      wasLastBatchSlow = durationNanos > commandCount * MAX_COMMAND_NANOS;
    }
  }

  void prefetchEntries(CommandReader command, ReplicaMemory memory) {
    int commandCount = command.commandCount;
    if (commandCount < MIN_COMMAND_COUNT || wasLastBatchSlow) {
      return;
    }
    try {
      for (int index = 0; index < commandCount; index++) {
        command.readUntilKey(index);
        keyHashes[index] = EntryKey.of(command.format, command.key).hash();
        usesReservation[index] =
            command.kind == EntryCommand.Kind.RESERVE || command.kind == EntryCommand.Kind.SET;
      }
    } catch (PhasegateException malformed) {
      // The command's reply reports it.
      return;
    }
    memory.getChunkPool().runWithoutFreeing(() -> loadEntries(memory, commandCount));
  }

  /** Each loop takes one step of every chain, so that many fit the processor's reorder buffer. */
  private void loadEntries(ReplicaMemory memory, int commandCount) {
    Segment[] segments = new Segment[commandCount];
    @Nullable ByteBuffer[] buffers = new ByteBuffer[commandCount];
    long sum = 0;
    for (int index = 0; index < commandCount; index++) {
      segments[index] = memory.getSegment(keyHashes[index]);
    }
    for (int index = 0; index < commandCount; index++) {
      sum += segments[index].log.getEntryCount();
    }
    for (int index = 0; index < commandCount; index++) {
      addresses[index] = segments[index].log.prefetchAddress(keyHashes[index]);
    }
    for (int index = 0; index < commandCount; index++) {
      buffers[index] = segments[index].log.prefetchBuffer(addresses[index]);
    }
    for (int index = 0; index < commandCount; index++) {
      if (usesReservation[index]) {
        sum += segments[index].reservations.prefetchSlot(keyHashes[index]);
      }
    }
    for (int offset = 0; offset <= PREFETCHED_BYTES; offset += CACHE_LINE_BYTES) {
      for (int index = 0; index < commandCount; index++) {
        ByteBuffer buffer = buffers[index];
        if (buffer != null) {
          sum +=
              buffer.get(
                  Math.min(EntryLog.getOffset(addresses[index]) + offset, buffer.capacity() - 1));
        }
      }
    }
    loadedSum = sum;
  }
}
