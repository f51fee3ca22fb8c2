package io.phasegate.internal.store.driver;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.AdvanceWatermarksResponse;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FenceDeliveriesResponse;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LoadRowsResponse;
import io.phasegate.protocol.StoreKind;
import java.util.concurrent.CompletableFuture;

/** The client side of the built-in table. */
public final class TableDriver extends ReplicatedStoreDriver implements TableStore {
  private final CompletionBatcher completions;

  public TableDriver(Environment environment, ChannelPool channelPool, StoreConfig config) {
    this(environment, channelPool, createStandaloneCluster(StoreKind.TABLE, config));
  }

  public TableDriver(Environment environment, ChannelPool channelPool, ClusterConfig cluster) {
    super(environment, channelPool, cluster, StoreKind.TABLE);
    completions =
        new CompletionBatcher(
            environment,
            request -> call(request.getShard(), TableMethods.COMPLETE_PENDING_WORK, request));
  }

  @Override
  public CompletableFuture<GetRowResponse> getRow(GetRowRequest request) {
    return call(getShard(request.getKey()), TableMethods.GET_ROW, request);
  }

  @Override
  public CompletableFuture<GetRowResponse> reserveRow(GetRowRequest request) {
    return call(getShard(request.getKey()), TableMethods.RESERVE_ROW, request);
  }

  @Override
  public void releaseRow(GetRowRequest request) {
    call(getShard(request.getKey()), TableMethods.RELEASE_ROW, request);
  }

  @Override
  public CompletableFuture<CommitResponse> commit(CommitRequest request) {
    return callDeduplicated(request.getShard(), TableMethods.COMMIT, request);
  }

  @Override
  public CompletableFuture<FenceDeliveriesResponse> fenceDeliveries(
      FenceDeliveriesRequest request) {
    return call(request.getShard(), TableMethods.FENCE_DELIVERIES, request);
  }

  @Override
  public CompletableFuture<AdvanceWatermarksResponse> advanceWatermarks(
      AdvanceWatermarksRequest request) {
    return call(request.getShard(), TableMethods.ADVANCE_WATERMARKS, request);
  }

  @Override
  public CompletableFuture<ListPendingWorkResponse> listPendingWork(
      ListPendingWorkRequest request) {
    return call(request.getShard(), TableMethods.LIST_PENDING_WORK, request);
  }

  @Override
  public CompletableFuture<ListOutboxResponse> listOutbox(ListOutboxRequest request) {
    return call(request.getShard(), TableMethods.LIST_OUTBOX, request);
  }

  @Override
  public CompletableFuture<Empty> completePendingWork(CompletePendingWorkRequest request) {
    return completions.submitRequest(request);
  }

  @Override
  public CompletableFuture<LoadRowsResponse> loadRows(LoadRowsRequest request) {
    return callDeduplicated(request.getShard(), TableMethods.LOAD_ROWS, request);
  }

  @Override
  public CompletableFuture<ListRowsResponse> listRows(ListRowsRequest request) {
    return call(request.getShard(), TableMethods.LIST_ROWS, request);
  }
}
