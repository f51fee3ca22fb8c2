package io.phasegate.core.store;

import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.util.concurrent.CompletableFuture;

/** Reads the rows of a table by key. */
@FunctionalInterface
public interface RowReader {
  CompletableFuture<GetRowResponse> getRow(GetRowRequest request);

  /**
   * Reads a row that the caller is about to write. A store may delay the read until the row's
   * earlier writes have ended, and delay later ones until a commit, {@link #releaseRow} or a
   * timeout. This only avoids conflicts: the write still needs its condition.
   */
  default CompletableFuture<GetRowResponse> reserveRow(GetRowRequest request) {
    return getRow(request);
  }

  /**
   * Ends the reservation that {@code request} made, if no commit will follow. May have no effect.
   */
  default void releaseRow(GetRowRequest request) {}
}
