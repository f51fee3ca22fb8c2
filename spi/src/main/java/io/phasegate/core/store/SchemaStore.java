package io.phasegate.core.store;

import io.phasegate.protocol.AdvanceColumnsRequest;
import io.phasegate.protocol.AdvanceColumnsResponse;
import io.phasegate.protocol.Empty;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A store whose own schema changes with a format's versions. Every call is safe to repeat. */
public interface SchemaStore extends FencedStore {
  /**
   * Does for one format what {@link #confirmProposal} does for all: makes the schema ready for
   * {@code liveVersions}, or fails with the reason.
   */
  CompletableFuture<Empty> prepareVersions(String format, List<Integer> liveVersions);

  /** Removes what only the removed versions of {@code format} used. No step waits for this. */
  CompletableFuture<Empty> cleanUpVersions(String format);

  /**
   * Returns whether a SQL table has a row. {@link #countVersions} omits them: they have no version.
   */
  default CompletableFuture<Boolean> hasSqlRows(String format) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Takes the next step that makes the columns of a SQL table match the store's fence: some DDL, or
   * about a second of a backfill. The store keeps the progress. Concurrent calls are safe.
   */
  CompletableFuture<AdvanceColumnsResponse> advanceColumns(AdvanceColumnsRequest request);

  /**
   * Returns, with a stamp of its current state, each of the cached {@code formats} whose rows may
   * have changed without an invalidation since its last {@link #recordTableStamp}.
   */
  default CompletableFuture<Map<String, String>> findAlteredTables(List<String> formats) {
    return CompletableFuture.completedFuture(Map.of());
  }

  /** Records that no process reads an entry of {@code format} from before {@code stamp}. */
  default CompletableFuture<Empty> recordTableStamp(String format, String stamp) {
    return CompletableFuture.completedFuture(Empty.getDefaultInstance());
  }
}
