package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the backfill needs from the coordinator's leader. Called on the leader's event loop. */
public interface BackfillHost {
  /** Appends {@code command} to the log. The future completes after {@link BackfillState#apply}. */
  CompletableFuture<?> submitCommand(BackfillCommand command);

  long getClusterId();

  long getCommittedEpoch();

  /** Receives every count that the backfill obtains. */
  void handleCounts(String format, StoreKind store, int shard, VersionCounts counts);

  /** Pauses the format's change until its quarantine is empty, or an operator resumes it. */
  void haltChange(String format, String reason);

  /** Returns the nodes that hold {@code shard}, or none for an external store. */
  List<String> listNodeIds(StoreKind store, int shard);
}
