package io.phasegate.internal.store.replicated;

import com.google.protobuf.ByteString;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.ConverterIdentity;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecordPage;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.VersionLayout;
import io.phasegate.store.conformance.StoreFixtures;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One replica's storage, on which a test runs commands without a log. */
final class StagingFixture {
  static final String FORMAT = StoreFixtures.FORMAT;
  private static final int RECORDS_PER_PAGE = 16;

  private final KeyValueStorage storage;
  private ShardState state;

  /** Whether the worker receives and returns pages in their stored form. */
  boolean usesStoredGroups;

  StagingFixture(KeyValueStorage storage) {
    this.storage = storage;
    this.state = new ShardState(storage);
  }

  static ByteString createLocator(int index) {
    return ByteString.copyFrom(Keys.encodeLong(index));
  }

  /** Returns the conversion of {@code sourceVersion} to the next version. */
  static StagingTarget createTarget(int sourceVersion, int converterRevision) {
    return StagingTarget.newBuilder()
        .setSourceVersion(sourceVersion)
        .addConverters(
            VersionLayout.newBuilder()
                .setVersion(sourceVersion + 1)
                .setConverter(
                    ConverterIdentity.newBuilder()
                        .setSourceVersion(sourceVersion)
                        .setUpRevision(converterRevision)))
        .build();
  }

  /** Returns a result that differs for each converter revision. */
  static Envelope convertEnvelope(Envelope envelope, StagingTarget target) {
    return StoreFixtures.createEnvelope(
        target.getSourceVersion() + 1,
        target.getConverters(0).getConverter().getUpRevision()
            + envelope.getPayload().toStringUtf8());
  }

  static FormatState.Builder createStableState(int version) {
    return FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version);
  }

  static FormatState.Builder createSwitchedState(StagingTarget target) {
    return createStableState(target.getSourceVersion())
        .addLiveVersions(target.getSourceVersion() + 1)
        .setWriteVersion(target.getSourceVersion() + 1)
        .addAllRegisteredVersions(target.getConvertersList());
  }

  void restart() {
    storage.flush();
    state = new ShardState(storage);
  }

  ShardTransaction beginTransaction() {
    return new ShardTransaction(state, 0);
  }

  <T> T callCommand(Function<ShardTransaction, T> command) {
    ShardTransaction transaction = beginTransaction();
    T result = command.apply(transaction);
    transaction.commit(transaction.getCommandSequence(), 1);
    return result;
  }

  void changeRecords(Consumer<VersionedRecords> change) {
    callCommand(
        transaction -> {
          change.accept(transaction.getRecords());
          return transaction;
        });
  }

  RequestHeader createHeader() {
    return StoreFixtures.createHeader(state.getControl().getFence().getEpoch());
  }

  void raiseFence(FormatState.Builder format) {
    FleetState.Builder fence =
        FleetState.newBuilder()
            .setEpoch(createHeader().getEpoch() + 1)
            .putFormats(FORMAT, format.build());
    callCommand(
        transaction ->
            ControlOperations.raiseFence(
                transaction, RaiseFenceRequest.newBuilder().setState(fence).build()));
  }

  void beginStaging(StagingTarget target) {
    setStaging(SetStagingRequest.newBuilder().setTarget(target));
  }

  void setStaging(SetStagingRequest.Builder request) {
    callCommand(
        transaction ->
            StagingOperations.setStaging(transaction, request.setFormat(FORMAT).build()));
  }

  /**
   * Returns the request of a worker that has converted one scan with the converters of {@code
   * target}.
   */
  ConvertRequest prepareBatch(
      StagingTarget target, RecordSelection selection, LocatorRange range, int maxBytes) {
    ScanRequest scan =
        ScanRequest.newBuilder()
            .setHeader(createHeader())
            .setFormat(FORMAT)
            .setRange(range)
            .setSelection(selection)
            .setAcceptsStoredGroups(usesStoredGroups)
            .setTargetVersion(target.getSourceVersion() + 1)
            .setMaxBytes(maxBytes)
            .addAllReadableVersions(
                IntStream.rangeClosed(1, target.getSourceVersion() + 1).boxed().toList())
            .build();
    ScanResponse stored = BackfillOperations.prepareScan(beginTransaction(), scan).get();
    ScanResponse response =
        stored.toBuilder().clearRecords().addAllRecords(StoredGroups.listRecords(stored)).build();
    ConvertRequest request =
        StoreFixtures.createConversion(
            scan, response, envelope -> convertEnvelope(envelope, target));
    return selection == RecordSelection.UNSTAGED_RECORDS
        ? request.toBuilder().setStagingTarget(target).build()
        : request;
  }

  ConvertRequest prepareStagedBatch(StagingTarget target, int maxBytes) {
    return prepareBatch(
        target, RecordSelection.UNSTAGED_RECORDS, LocatorRange.getDefaultInstance(), maxBytes);
  }

  /** Returns {@code batch} with its staged records serialized, as a worker sends it. */
  static ConvertRequest serializeBatch(ConvertRequest batch) {
    RecordPage.Builder page = RecordPage.newBuilder();
    for (ConvertedRecord record : batch.getRecordsList()) {
      ScannedRecord.Builder staged =
          page.addRecordsBuilder()
              .setLocator(record.getLocator())
              .setRevision(record.getExpectedRevision());
      if (record.hasEnvelope()) {
        staged.setEnvelope(record.getEnvelope());
      }
    }
    ConvertRequest.Builder request = batch.toBuilder().clearRecords();
    boolean isStoredScan =
        ScanToken.findSummary(request.build()).filter(scan -> !scan.hasRecordCount()).isPresent();
    if (!isStoredScan || !page.getRecordsList().stream().allMatch(ScannedRecord::hasEnvelope)) {
      return request.setStagedRecords(page.build().toByteString()).build();
    }
    for (int index = 0; index < page.getRecordsCount(); index += RECORDS_PER_PAGE) {
      List<ScannedRecord> records =
          page.getRecordsList().stream().skip(index).limit(RECORDS_PER_PAGE).toList();
      request
          .addStagedPagesBuilder()
          .setLastLocator(records.get(records.size() - 1).getLocator())
          .setRecordCount(records.size())
          .setFrame(PageFormat.encodeRecords(records));
    }
    return request.build();
  }

  int applyBatch(ConvertRequest batch) {
    ConvertRequest request = batch.hasStagingTarget() ? serializeBatch(batch) : batch;
    return callCommand(
            transaction ->
                Conversions.applyConversion(transaction, Conversions.packRequest(request)))
        .getConvertedCount();
  }

  void stageAllRecords(StagingTarget target) {
    while (countVersions().getStaging().getUnstagedRecordCount() > 0) {
      applyBatch(prepareStagedBatch(target, 20_000));
    }
  }

  VersionCounts countVersions() {
    return BackfillOperations.countVersions(
        beginTransaction(), CountVersionsRequest.newBuilder().setFormat(FORMAT).build());
  }

  RecordCursor openCursor() {
    return beginTransaction().getRecords().openCursor(FORMAT, LocatorRange.getDefaultInstance());
  }

  List<ScannedRecord> readRecords() {
    try (RecordCursor cursor = openCursor()) {
      return cursor.readBatch(Integer.MAX_VALUE);
    }
  }

  /** Returns the number of storage keys that have the kind {@code kind}. */
  int countKeys(char kind) {
    byte[] prefix = Keys.createKey(kind);
    int keyCount = 0;
    try (Cursor cursor = storage.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        keyCount++;
      }
    }
    return keyCount;
  }
}
