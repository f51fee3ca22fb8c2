package io.phasegate.internal.store.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.spi.Sharding;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.internal.store.replicated.ShardLogic;
import io.phasegate.internal.store.replicated.ShardOperations;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.protocol.PackedLoad;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListPendingWorkResponse;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RowWrite;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Binds the table's RPC methods to its operations. */
final class TableLogic implements ShardLogic {
  private final int shardCount;
  private final RowReservations reservations;

  TableLogic(Environment environment, int shardCount) {
    this.reservations = new RowReservations(environment);
    this.shardCount = shardCount;
  }

  @Override
  public void addOperations(ShardOperations operations) {
    RowWrites writes = new RowWrites(shardCount);
    operations.addSpeculativeRead(
        TableMethods.GET_ROW,
        request -> Sharding.getShard(request.getKey(), shardCount),
        RowReads::getRow);
    operations.addBackgroundRead(
        TableMethods.LIST_ROWS, ListRowsRequest::getShard, RowReads::prepareListing);
    operations.addHandler(
        TableMethods.RESERVE_ROW,
        request -> {
          int shard = Sharding.getShard(request.getKey(), shardCount);
          operations.checkWriteCapacity(shard, request.getHeader());
          return reservations.reserveRow(
              request,
              () ->
                  request.getSharedReservation()
                      ? operations.runUnconfirmedRead(shard, request, this::predictRow)
                      : operations.runRead(shard, request, RowReads::getRow));
        });
    operations.addHandler(
        TableMethods.RELEASE_ROW,
        request -> {
          reservations.releaseRow(request);
          return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    operations.addDeduplicatedWrite(
        TableMethods.COMMIT, CommitRequest::getShard, writes::commit, reservations::runCommit);
    operations.addPackedWrite(
        TableMethods.LOAD_ROWS,
        LoadRowsRequest::getShard,
        request -> RowLoads.packRequest(request, shardCount),
        PackedLoad.parser(),
        RowLoads::applyLoad);
    operations.addWrite(
        TableMethods.FENCE_DELIVERIES, FenceDeliveriesRequest::getShard, Inbox::fenceDeliveries);
    operations.addWrite(
        TableMethods.ADVANCE_WATERMARKS,
        AdvanceWatermarksRequest::getShard,
        MarkerRemoval::advanceWatermarks);
    operations.addRead(TableMethods.LIST_OUTBOX, ListOutboxRequest::getShard, Outbox::listEntries);
    operations.addRead(
        TableMethods.LIST_PENDING_WORK,
        ListPendingWorkRequest::getShard,
        TableLogic::listPendingWork);
    operations.addWrite(
        TableMethods.COMPLETE_PENDING_WORK,
        CompletePendingWorkRequest::getShard,
        TableLogic::completePendingWork);
  }

  @Override
  public boolean addsData(Message request) {
    return request instanceof LoadRowsRequest
        || (request instanceof CommitRequest commit
            && (commit.getOutboxMessagesCount() > 0
                || commit.getWritesList().stream().anyMatch(RowWrite::hasPut)));
  }

  @Override
  public String describeLocator(ShardTransaction transaction, String format, ByteString locator) {
    return TableKeys.describeLocator(locator);
  }

  /**
   * A relay needs an outbox entry in the write version, which a staged one gets only at the swap.
   */
  @Override
  public Optional<LocatorRange> findUnstageableRange() {
    return Optional.of(TableKeys.createOutboxRange());
  }

  @Override
  public void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request) {
    PendingInvalidations.add(transaction, request.getInvalidationsList());
    if (!request.hasReplacement()) {
      TableKeys.findOutboxSequence(request.getLocator())
          .ifPresent(
              sequence ->
                  Outbox.removeEntries(transaction, request.getFormat(), List.of(sequence)));
    }
  }

  private GetRowResponse predictRow(ShardTransaction transaction, GetRowRequest request) {
    return RowPredictions.predictRow(
        transaction, request, reservations.listSubmittedWrites(request));
  }

  private static ListPendingWorkResponse listPendingWork(
      ShardTransaction transaction, ListPendingWorkRequest request) {
    return ListPendingWorkResponse.newBuilder()
        .addAllInvalidations(PendingInvalidations.list(transaction, request))
        .setNextInvalidationId(transaction.getCommandSequence())
        .addAllOutboxFormats(Outbox.getEntryCounts(transaction).listNames())
        .addAllInboxSources(Inbox.getMarkerCounts(transaction).listNames())
        .build();
  }

  private static Empty completePendingWork(
      ShardTransaction transaction, CompletePendingWorkRequest request) {
    PendingInvalidations.remove(transaction, request.getInvalidationIdsList());
    Outbox.removeEntries(transaction, request.getOutboxFormat(), request.getOutboxSequencesList());
    return Empty.getDefaultInstance();
  }
}
