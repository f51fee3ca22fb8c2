package io.phasegate.internal.store.cache;

import io.phasegate.protocol.EntryCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The most recently used sequencers of a segment's keys. Not thread-safe. */
final class Sequencers {
  private static final int MAX_SEQUENCER_COUNT = 32;

  private final List<Sequencer> sequencers = new ArrayList<>();

  /** Returns the sequencer of the range of {@code command}. */
  @Nullable Sequencer findSequencer(long keyHash, EntryCommand command) {
    for (int index = sequencers.size() - 1; index >= 0; index--) {
      if (sequencers.get(index).hasRange(keyHash, command)) {
        return sequencers.get(index);
      }
    }
    return null;
  }

  void addSequencer(Sequencer sequencer) {
    sequencers.forEach(other -> other.closeIfObsolete(sequencer));
    if (sequencers.size() == MAX_SEQUENCER_COUNT) {
      sequencers.remove(
          Collections.min(sequencers, Comparator.comparingLong(Sequencer::getLastUseNanos)));
    }
    sequencers.add(sequencer);
  }
}
