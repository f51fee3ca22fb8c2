package io.phasegate.internal.coordinator.recovery;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.WritePosition;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a shard whose replicas were all restored from one that was restarted. It logs the polled
 * positions, because a restore often restarts the coordinator too. Confined to the coordinator's
 * loop.
 */
final class WritePositions {
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  private final LeaderTerm term;
  private final Map<String, WritePosition> positions = new TreeMap<>();

  WritePositions(LeaderTerm term) {
    this.term = term;
  }

  /** Logs the changed positions at each interval, until the term ends. */
  void logPeriodically() {
    Map<String, WritePosition> changed = new TreeMap<>(positions);
    changed
        .entrySet()
        .removeIf(
            entry -> entry.getValue().equals(term.getState().getWritePosition(entry.getKey())));
    if (!changed.isEmpty()) {
      logPositions(changed);
    }
    term.schedule(LOG_INTERVAL, this::logPeriodically);
  }

  /**
   * Returns whether a shard lacks writes that it had at its recorded position. A busy shard soon
   * passes that sequence again, but its new writer has then started below it.
   */
  boolean hasLostWrites(String shardKey, WritePosition current) {
    WritePosition earlier = getPosition(shardKey);
    if (Generations.getSequenceGeneration(current.getSequence())
        > Generations.getSequenceGeneration(earlier.getSequence())) {
      // A recovery that a restored coordinator has forgotten covers any loss.
      return false;
    }
    boolean hasOtherWriter =
        earlier.getWriterId() != 0 && earlier.getWriterId() != current.getWriterId();
    return (hasOtherWriter ? current.getWriterStartSequence() : current.getSequence())
        < earlier.getSequence();
  }

  void recordPosition(String shardKey, WritePosition current) {
    WritePosition earlier = getPosition(shardKey);
    // A restarted shard has forgotten the writer of its latest write.
    if (current.getWriterId() == 0 && current.getSequence() == earlier.getSequence()) {
      return;
    }
    positions.put(shardKey, current);
    // A backup of stopped nodes lacks every write of a later writer.
    if (current.getWriterId() != earlier.getWriterId()) {
      logPositions(Map.of(shardKey, current));
    }
  }

  private WritePosition getPosition(String shardKey) {
    return positions.getOrDefault(shardKey, term.getState().getWritePosition(shardKey));
  }

  private void logPositions(Map<String, WritePosition> changed) {
    term.appendCommand(
        LogCommand.newBuilder().setObservedFenceEpoch(0).putAllWritePositions(changed));
  }
}
