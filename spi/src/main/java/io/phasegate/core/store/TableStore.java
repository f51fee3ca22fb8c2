package io.phasegate.core.store;

import io.phasegate.internal.spi.Sharding;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import java.util.concurrent.CompletableFuture;

/**
 * A sharded key-value table with an inbox, an outbox and pending cache invalidations.
 *
 * <p>Reads are linearizable, and writes are durable before they succeed. A request with a header is
 * fenced. A read fails with UNREADABLE_VERSION instead of returning a record whose version the
 * request does not list as readable. Rows, stored results and outbox messages are all counted,
 * scanned and converted as records of their formats.
 */
public interface TableStore extends FencedStore, RowReader {
  /** Returns the shard that holds {@code key} in every format. */
  default int getShard(String key) {
    return Sharding.getShard(key, getShardCount());
  }

  /**
   * Applies all parts of the request, or none. The marker is checked before the rows' conditions.
   * One call takes effect at most once; a failure without an unknown outcome had no effect.
   */
  CompletableFuture<CommitResponse> commit(CommitRequest request);

  /**
   * Returns whether a put must have {@code older_forms}, because the store keeps the columns of
   * older versions up to date.
   */
  default boolean needsOlderForms(String format) {
    return false;
  }

  /**
   * Durably stops the earlier deliveries of a message from committing in a shard, and returns the
   * steps that have committed there.
   */
  CompletableFuture<FenceDeliveriesResponse> fenceDeliveries(FenceDeliveriesRequest request);

  /**
   * Adds the messages that the watermarks declare settled to those already known, and removes their
   * markers and stored results. Watermarks may arrive in any order.
   */
  CompletableFuture<AdvanceWatermarksResponse> advanceWatermarks(AdvanceWatermarksRequest request);

  /** Lists a shard's pending invalidations, and where it has outbox entries and markers. */
  CompletableFuture<ListPendingWorkResponse> listPendingWork(ListPendingWorkRequest request);

  /** Lists the oldest outbox entries of one format. */
  CompletableFuture<ListOutboxResponse> listOutbox(ListOutboxRequest request);

  /** Removes pending invalidations and outbox entries. Absent ones are ignored. */
  CompletableFuture<Empty> completePendingWork(CompletePendingWorkRequest request);

  /**
   * Inserts the rows that are absent, with no cache invalidation. Fastest when no stored key lies
   * between the request's lowest and highest key.
   */
  CompletableFuture<LoadRowsResponse> loadRows(LoadRowsRequest request);

  /** Returns one page of a shard's rows. Pages do not share a snapshot. */
  CompletableFuture<ListRowsResponse> listRows(ListRowsRequest request);
}
