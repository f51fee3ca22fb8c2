package io.phasegate.core.store;

import io.phasegate.protocol.Empty;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A store whose own schema changes with a format's versions. Both calls are safe to repeat. */
public interface SchemaStore extends FencedStore {
  /**
   * Does for one format what {@link #confirmProposal} does for all: makes the schema ready for
   * {@code liveVersions}, or fails with the reason.
   */
  CompletableFuture<Empty> prepareVersions(String format, List<Integer> liveVersions);

  /** Removes what only the removed versions of {@code format} used. No step waits for this. */
  CompletableFuture<Empty> cleanUpVersions(String format);
}
