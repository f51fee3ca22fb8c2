package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.StoreMethods;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.internal.store.replicated.protocol.PackedConversion;
import io.phasegate.internal.store.replicated.storage.BufferedStorage;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.StagedPage;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Converts and stages synthetic records in scratch storage. Otherwise the first batches of a change
 * would load, link and interpret the conversion code on the shards' loops
 * (journal/table-isolation.md).
 */
final class ConversionWarmUp {
  /** Above the number of calls after which the JVM first compiles a method. */
  static final int BATCH_COUNT = 300;

  static final int RECORD_COUNT = 64;
  static final int STAGED_COPY_COUNT = BATCH_COUNT / RECORD_COUNT + 1;

  private static final String FORMAT = "warm-up";
  private static final List<Integer> VERSIONS = List.of(1, 2);

  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[256]);

  private final ShardStateMachine shard;
  private long lastIndex;

  ConversionWarmUp(
      KeyValueStorage scratchStorage, Map<Integer, ShardStateMachine.CommandHandler> handlers) {
    this.shard = new ShardStateMachine(new BufferedStorage(scratchStorage), handlers);
  }

  /** Returns the number of records that it converted or staged. */
  int convertBatches() {

    List<ScannedRecord> initialRecords =
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(
                index ->
                    VersionedRecords.createRecord(
                        ByteString.copyFrom(Keys.encodeLong(index)), 1, createEnvelope(1)))
            .toList();
    changeRecords(
        records -> records.insertAll(FORMAT, PageCodec.packRecords(initialRecords).get(0)));
    return IntStream.rangeClosed(1, BATCH_COUNT)
            .map(epoch -> convertBatch(epoch, 1 + epoch % 2))
            .sum()
        + IntStream.range(0, STAGED_COPY_COUNT).map(unused -> stageRecords()).sum();
  }

  /**
   * Replaces the staged copy, with one batch for each record. Requires that version 1 is the write
   * version.
   */
  private int stageRecords() {
    applyCommand(
        StoreMethods.SET_STAGING, SetStagingRequest.newBuilder().setFormat(FORMAT).build());
    StagingTarget target =
        StagingTarget.newBuilder()
            .setSourceVersion(1)
            .addConverters(VersionLayout.newBuilder().setVersion(2))
            .build();
    applyCommand(
        StoreMethods.SET_STAGING,
        SetStagingRequest.newBuilder().setFormat(FORMAT).setTarget(target).build());
    RequestHeader header = RequestHeader.newBuilder().setEpoch(BATCH_COUNT).build();
    int stagedCount = 0;
    for (int index = 0; index < RECORD_COUNT; index++) {
      ScanResponse scan =
          scanRecords(
              ScanRequest.newBuilder()
                  .setHeader(header)
                  .setSelection(RecordSelection.UNSTAGED_RECORDS)
                  .setAcceptsStoredGroups(true)
                  .setRange(
                      LocatorRanges.createRange(
                          ByteString.EMPTY, ByteString.copyFrom(Keys.encodeLong(index + 1))))
                  .setMaxBytes(Integer.MAX_VALUE));
      ScannedRecord staged =
          StoredGroups.listRecords(scan).get(0).toBuilder().setEnvelope(createEnvelope(2)).build();
      stagedCount +=
          applyBatch(
              ConvertRequest.newBuilder()
                  .setHeader(header)
                  .setFormat(FORMAT)
                  .setScanToken(scan.getScanToken())
                  .setStagingTarget(target)
                  .addStagedPages(
                      StagedPage.newBuilder()
                          .setLastLocator(staged.getLocator())
                          .setRecordCount(1)
                          .setFrame(PageFormat.encodeRecords(List.of(staged)))));
    }
    return stagedCount;
  }

  private int convertBatch(long epoch, int version) {
    FleetState.Builder fence =
        FleetState.newBuilder()
            .setEpoch(epoch)
            .putFormats(
                FORMAT,
                FormatState.newBuilder()
                    .setWriteVersion(version)
                    .addAllLiveVersions(VERSIONS)
                    .build());
    applyCommand(StoreMethods.RAISE_FENCE, RaiseFenceRequest.newBuilder().setState(fence).build());

    RequestHeader header = RequestHeader.newBuilder().setEpoch(epoch).build();
    runRead(
        StoreMethods.COUNT_VERSIONS,
        CountVersionsRequest.newBuilder().setFormat(FORMAT).build(),
        BackfillOperations::countVersions);
    runRead(
        StoreMethods.SPLIT_RANGE,
        SplitRangeRequest.newBuilder().setFormat(FORMAT).setMaxRangeCount(2).build(),
        (transaction, request) -> BackfillOperations.prepareSplit(transaction, request).get());
    ScanResponse scan =
        scanRecords(
            ScanRequest.newBuilder()
                .setHeader(header)
                .setTargetVersion(version)
                .setMaxBytes(Integer.MAX_VALUE));

    Envelope converted = createEnvelope(version);
    ScannedRecord updated = scan.getRecords(RECORD_COUNT / 2);
    changeRecords(
        records -> records.replace(FORMAT, updated, updated.getRevision() + 1, converted));

    ConvertRequest.Builder request =
        ConvertRequest.newBuilder()
            .setHeader(header)
            .setFormat(FORMAT)
            .setScanToken(scan.getScanToken());
    for (ScannedRecord record : scan.getRecordsList()) {
      request.addRecords(
          ConvertedRecord.newBuilder()
              .setEnvelope(converted)
              .setLocator(record.getLocator())
              .setExpectedRevision(record.getRevision())
              .setExpectedVersion(record.getEnvelope().getVersion()));
    }
    return applyBatch(request);
  }

  private ScanResponse scanRecords(ScanRequest.Builder scan) {
    return runRead(
        StoreMethods.SCAN_RECORDS,
        scan.setFormat(FORMAT).addAllReadableVersions(VERSIONS).build(),
        (transaction, request) -> BackfillOperations.prepareScan(transaction, request).get());
  }

  private int applyBatch(ConvertRequest.Builder request) {
    PackedConversion command =
        Conversions.packRequest(receiveRequest(StoreMethods.CONVERT_RECORDS, request.build()));
    if (AttachedPages.hasStagedPages(command)) {
      // Nothing reads the staged pages, so their attachment needs no file.
      command = AttachedPages.detachPages(command, 1).command();
      shard.setAttachments(List.of(Attachment.newBuilder().setId(1).build()));
    }
    return ((ConvertResponse) applyCommand(StoreMethods.CONVERT_RECORDS, command))
        .getConvertedCount();
  }

  private <Q extends Message, R extends MessageLite> R runRead(
      RpcMethod<Q, R> method, Q request, BiFunction<ShardTransaction, Q, R> operation) {
    R response = operation.apply(shard.beginTransaction(0), receiveRequest(method, request));
    return Messages.parseMessage(method.responseParser(), response.toByteString());
  }

  private MessageLite applyCommand(RpcMethod<?, ?> method, MessageLite request) {
    ByteString command =
        ShardCommands.encodeCommand(method.id(), ShardCommands.wrapPackedRequest(request), 0);
    List<MessageLite> responses = new ArrayList<>();
    shard.applyEntry(++lastIndex, List.of(command), result -> responses.add(result.join()));
    return responses.get(0);
  }

  private void changeRecords(Consumer<VersionedRecords> change) {
    ShardTransaction transaction = shard.beginTransaction(0);
    change.accept(transaction.getRecords());
    transaction.commit(++lastIndex, 1);
  }

  /** Parses a copy of {@code request} and finds its header, as its RPC handler would. */
  private static <Q extends Message> Q receiveRequest(RpcMethod<Q, ?> method, Q request) {
    Q received = Messages.parseMessage(method.requestParser(), request.toByteString());
    var unused = RequestHeaders.findHeader(received);
    return received;
  }

  private static Envelope createEnvelope(int version) {
    return Envelope.newBuilder().setVersion(version).setPayload(PAYLOAD).build();
  }
}
