package io.phasegate.internal.store.replicated;

import static io.phasegate.internal.store.replicated.StagingFixture.FORMAT;
import static io.phasegate.internal.store.replicated.StagingFixture.convertEnvelope;
import static io.phasegate.internal.store.replicated.StagingFixture.createLocator;
import static io.phasegate.internal.store.replicated.StagingFixture.createStableState;
import static io.phasegate.internal.store.replicated.StagingFixture.createSwitchedState;
import static io.phasegate.internal.store.replicated.StagingFixture.createTarget;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.Generations;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.simulator.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The rules of a staged copy on one shard, whose first half is in pages and second half in keys.
 */
class StagedCopyTest {
  private static final int RECORD_COUNT = 200;
  private static final int ALL_BYTES = 1 << 20;
  private static final Envelope ORIGINAL = createEnvelope(1, "original".repeat(40));
  private static final StagingTarget TARGET = createTarget(1, 1);
  private static final StagingTarget CORRECTED_TARGET = createTarget(1, 2);

  private final SimulatedDisk disk = new SimulatedDisk();
  private final MemoryStorage storage = new MemoryStorage(disk, Path.of("/shard"));
  private final StagingFixture shard = new StagingFixture(storage);

  @BeforeEach
  void loadRecordsAndBeginStaging() {
    shard.raiseFence(createStableState(1));
    shard.changeRecords(
        records ->
            records.insertAll(
                FORMAT,
                PageCodec.packRecords(
                        IntStream.range(0, RECORD_COUNT / 2)
                            .mapToObj(StagedCopyTest::createOriginal)
                            .toList())
                    .get(0)));
    shard.changeRecords(
        records ->
            IntStream.range(RECORD_COUNT / 2, RECORD_COUNT)
                .forEach(index -> records.insert(FORMAT, createLocator(index), 1, ORIGINAL)));
    shard.beginStaging(TARGET);
  }

  @Test
  void readsOriginalsUntilSealAndThenDeletesThem() {
    List<ScannedRecord> originals = shard.readRecords();
    shard.stageAllRecords(TARGET);
    shard.raiseFence(createSwitchedState(TARGET));
    assertThat(shard.readRecords()).isEqualTo(originals);
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(1, 200L));

    sealVersion(TARGET);

    assertConverted(TARGET);
    assertThat(shard.countKeys(Keys.RECORD)).isZero();
  }

  @Test
  void pausedWorkerRestoresNoDeletedOrUpdatedRecord() {
    ConvertRequest delayed = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    Envelope earlyUpdate = createEnvelope(1, "before the switch");
    Envelope lateUpdate = createEnvelope(2, "after the switch");
    shard.changeRecords(records -> records.deleteIfPresent(FORMAT, createLocator(1)));
    shard.changeRecords(
        records -> records.deleteAll(FORMAT, Set.of(createLocator(60), createLocator(160))));
    updateRecord(2, earlyUpdate);
    shard.raiseFence(createSwitchedState(TARGET));
    updateRecord(150, lateUpdate);
    shard.restart();
    shard.applyBatch(delayed);

    sealVersion(TARGET);

    assertThat(shard.readRecords())
        .hasSize(197)
        .contains(
            VersionedRecords.createRecord(createLocator(2), 2, earlyUpdate),
            VersionedRecords.createRecord(createLocator(150), 2, lateUpdate))
        .extracting(ScannedRecord::getLocator)
        .doesNotContain(createLocator(1), createLocator(60), createLocator(160));
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(1, 1L, 2, 196L));
  }

  @Test
  void conversionInPlaceOfFrozenRecordsSurvivesSwap() {
    shard.stageAllRecords(TARGET);
    shard.raiseFence(createSwitchedState(TARGET));
    LocatorRange range = LocatorRanges.createRange(ByteString.EMPTY, createLocator(50));
    assertThat(
            shard.applyBatch(
                shard.prepareBatch(TARGET, RecordSelection.ALL_RECORDS, range, ALL_BYTES)))
        .isEqualTo(50);
    ConvertRequest delayed =
        shard.prepareBatch(
            TARGET, RecordSelection.ALL_RECORDS, LocatorRange.getDefaultInstance(), ALL_BYTES);

    sealVersion(TARGET);

    assertThat(shard.applyBatch(delayed.toBuilder().setHeader(shard.createHeader()).build()))
        .isZero();
    assertConverted(TARGET);
  }

  @Test
  void refreshStagesOnlyRecordsThatAreUnchangedSinceItsScan() {
    shard.stageAllRecords(TARGET);
    Envelope update = createEnvelope(1, "update");
    IntStream.range(0, 4).forEach(index -> updateRecord(index, update));
    ConvertRequest refresh = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    Envelope laterUpdate = createEnvelope(1, "later update");
    shard.changeRecords(
        records ->
            records.replace(
                FORMAT, records.find(FORMAT, createLocator(1)).orElseThrow(), 3, laterUpdate));
    shard.changeRecords(records -> records.deleteIfPresent(FORMAT, createLocator(2)));

    assertThat(shard.applyBatch(refresh)).isEqualTo(2);
    assertThat(shard.applyBatch(refresh)).isZero();
    shard.changeRecords(records -> records.deleteIfPresent(FORMAT, createLocator(3)));
    sealVersion(TARGET);

    assertThat(shard.readRecords())
        .startsWith(
            VersionedRecords.createRecord(createLocator(0), 2, convertEnvelope(update, TARGET)),
            VersionedRecords.createRecord(createLocator(1), 3, laterUpdate),
            VersionedRecords.createRecord(createLocator(4), 1, convertEnvelope(ORIGINAL, TARGET)));
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(1, 1L, 2, 197L));
  }

  @Test
  void conversionInPlaceFindsRecordsThatDelayedRefreshHasFrozen() {
    shard.stageAllRecords(TARGET);
    IntStream.range(0, 30).forEach(index -> updateRecord(index, ORIGINAL));
    ConvertRequest refresh = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    shard.raiseFence(createSwitchedState(TARGET));
    ConvertRequest inPlace =
        shard.prepareBatch(
            TARGET, RecordSelection.UNFROZEN_RECORDS, LocatorRange.getDefaultInstance(), ALL_BYTES);

    assertThat(shard.applyBatch(refresh)).isEqualTo(30);
    assertThat(shard.applyBatch(inPlace)).isEqualTo(30);
    sealVersion(TARGET);

    assertThat(shard.readRecords()).hasSize(RECORD_COUNT);
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(2, 200L));
  }

  @Test
  void ignoresRepeatedAndOverlappingBatches() {
    ConvertRequest small = shard.prepareStagedBatch(TARGET, 10_000);
    ConvertRequest large = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    assertThat(shard.applyBatch(small)).isPositive();
    assertThat(shard.applyBatch(small)).isZero();
    assertThat(shard.applyBatch(large)).isZero();
    shard.stageAllRecords(TARGET);
    assertThat(shard.countVersions().getStagedRecordCount()).isEqualTo(RECORD_COUNT);

    sealVersion(TARGET);

    assertThat(shard.applyBatch(large)).isZero();
    assertConverted(TARGET);
  }

  @Test
  void ignoresBatchOfDiscardedCopyWithSameConverters() {
    ConvertRequest delayed = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    shard.setStaging(SetStagingRequest.newBuilder());
    shard.changeRecords(records -> records.deleteIfPresent(FORMAT, createLocator(1)));
    shard.beginStaging(TARGET);

    assertThat(shard.applyBatch(delayed)).isZero();
  }

  @Test
  void ignoresScanFromBeforeRecovery() {
    ConvertRequest delayed = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    FleetState fence =
        shard.beginTransaction().getFence().toBuilder()
            .setEpoch(Generations.getFirstEpoch(1))
            .build();
    shard.callCommand(
        transaction ->
            RecoveryOperations.resumeShard(
                transaction, ResumeShardRequest.newBuilder().setFence(fence).build()));

    assertThat(shard.applyBatch(delayed)).isZero();
    assertThat(shard.applyBatch(shard.prepareStagedBatch(TARGET, ALL_BYTES)))
        .isEqualTo(RECORD_COUNT);
  }

  @Test
  void refusesWorkerWithOtherConverters() {
    assertThatThrownBy(
            () -> shard.applyBatch(shard.prepareStagedBatch(CORRECTED_TARGET, ALL_BYTES)))
        .isInstanceOf(PhasegateException.class)
        .hasMessageContaining("converters of format=cart differ");
  }

  @Test
  void refusesBatchThatOmitsScannedRecord() {
    ConvertRequest incomplete =
        shard.prepareStagedBatch(TARGET, ALL_BYTES).toBuilder().removeRecords(7).build();

    assertThatThrownBy(() -> shard.applyBatch(incomplete))
        .hasMessageContaining("all records of one scan");
  }

  @Test
  void discardsCopyFromWhichWorkerOmittedStoredRecord() {
    shard.usesStoredGroups = true;
    List<ScannedRecord> originals = shard.readRecords();
    ConvertRequest incomplete =
        shard.prepareStagedBatch(TARGET, ALL_BYTES).toBuilder().removeRecords(7).build();
    sealVersion(TARGET);

    shard.applyBatch(incomplete);

    assertThat(shard.countVersions().hasStaging()).isFalse();
    assertThat(shard.readRecords()).isEqualTo(originals);
  }

  @Test
  void countsRecordsRemovedBeforeAndAfterStoredScanOnce() {
    shard.usesStoredGroups = true;
    shard.changeRecords(
        records -> records.deleteAll(FORMAT, Set.of(createLocator(3), createLocator(103))));
    ConvertRequest batch = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    shard.changeRecords(
        records -> records.deleteAll(FORMAT, Set.of(createLocator(4), createLocator(104))));

    shard.applyBatch(batch);
    sealVersion(TARGET);

    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(2, 196L));
    assertThat(shard.readRecords()).hasSize(196);
  }

  @Test
  void endsScanAtLimitOfRemovedLocators() {
    int removedCount = 2 * StagingScan.MAX_REMOVED_LOCATOR_BYTES / Long.BYTES;
    List<ByteString> locators =
        IntStream.range(RECORD_COUNT, RECORD_COUNT + removedCount)
            .mapToObj(StagingFixture::createLocator)
            .toList();
    shard.setStaging(SetStagingRequest.newBuilder());
    shard.changeRecords(
        records -> locators.forEach(locator -> records.append(FORMAT, locator, 1, ORIGINAL)));
    shard.beginStaging(TARGET);
    shard.changeRecords(records -> records.deleteAll(FORMAT, Set.copyOf(locators)));
    shard.usesStoredGroups = true;

    assertThat(shard.applyBatch(shard.prepareStagedBatch(TARGET, ALL_BYTES)))
        .isEqualTo(RECORD_COUNT);
    assertThat(shard.countVersions().getStaging().getUnstagedRecordCount()).isPositive();
    shard.stageAllRecords(TARGET);
    sealVersion(TARGET);
    assertConverted(TARGET);
  }

  @Test
  void countsEachScanOfCopyThatEarlierReleaseBegan() {
    shard.setStaging(SetStagingRequest.newBuilder());
    shard.callCommand(
        transaction -> {
          transaction.setLayoutVersion(5);
          return StagingOperations.setStaging(
              transaction,
              SetStagingRequest.newBuilder().setFormat(FORMAT).setTarget(TARGET).build());
        });
    shard.usesStoredGroups = true;

    refusesBatchThatOmitsScannedRecord();
    shard.stageAllRecords(TARGET);
    sealVersion(TARGET);
    assertConverted(TARGET);
  }

  @Test
  void refusesInvalidStagedPages() {
    shard.usesStoredGroups = true;
    LocatorRange range = LocatorRanges.createRange(createLocator(10), createLocator(50));
    ConvertRequest valid =
        StagingFixture.serializeBatch(
            shard.prepareBatch(TARGET, RecordSelection.UNSTAGED_RECORDS, range, ALL_BYTES));
    ByteString frame = valid.getStagedPages(0).getFrame();
    List<Consumer<ConvertRequest.Builder>> defects =
        List.of(
            request -> request.getStagedPagesBuilder(0).setLastLocator(createLocator(9)),
            request -> request.getStagedPagesBuilder(1).setLastLocator(createLocator(25)),
            request -> request.getStagedPagesBuilder(2).setLastLocator(createLocator(50)),
            request -> request.getStagedPagesBuilder(0).clearFrame(),
            request -> request.getStagedPagesBuilder(0).setFrame(frame.substring(1)),
            request -> request.getStagedPagesBuilder(0).setFrame(frame.substring(0, 12)),
            request -> request.getStagedPagesBuilder(0).setFrame(frame.concat(frame)));

    for (Consumer<ConvertRequest.Builder> defect : defects) {
      ConvertRequest.Builder request = valid.toBuilder();
      defect.accept(request);
      assertThatThrownBy(() -> Conversions.packRequest(request.build()))
          .hasMessageStartingWith("INVALID_ARGUMENT");
    }
    assertThat(Conversions.packRequest(valid).getStaging().getRanges(0).getRecordCount())
        .isEqualTo(40);
  }

  @Test
  void refusesInvalidStagedRecords() {
    LocatorRange range = LocatorRanges.createRange(createLocator(10), createLocator(20));
    ConvertRequest batch =
        shard.prepareBatch(TARGET, RecordSelection.UNSTAGED_RECORDS, range, ALL_BYTES);
    List<Consumer<ConvertRequest.Builder>> defects =
        List.of(
            request -> request.getRecordsBuilder(0).setLocator(createLocator(9)),
            request -> request.getRecordsBuilder(9).setLocator(createLocator(20)),
            request -> request.getRecordsBuilder(5).setLocator(createLocator(14)),
            request -> request.getRecordsBuilder(5).setEnvelope(ORIGINAL),
            request -> request.getRecordsBuilder(5).setEnvelope(createEnvelope(2, "payload", 1)),
            request -> request.getStagingTargetBuilder().clearConverters(),
            request -> request.clearScanToken());
    List<ConvertRequest> requests = new ArrayList<>();
    for (Consumer<ConvertRequest.Builder> defect : defects) {
      ConvertRequest.Builder request = batch.toBuilder();
      defect.accept(request);
      requests.add(StagingFixture.serializeBatch(request.build()));
    }
    ConvertRequest valid = StagingFixture.serializeBatch(batch);
    for (int length = 0; length < valid.getStagedRecords().size(); length++) {
      requests.add(
          valid.toBuilder()
              .setStagedRecords(valid.getStagedRecords().substring(0, length))
              .build());
    }

    assertThat(requests)
        .allSatisfy(
            request ->
                assertThatThrownBy(() -> Conversions.packRequest(request))
                    .hasMessageStartingWith("INVALID_ARGUMENT"));
    assertThat(shard.applyBatch(batch)).isEqualTo(10);
  }

  @Test
  void switchToOtherConvertersDiscardsCopyAndIgnoresDelayedRequests() {
    int originalPageCount = shard.countKeys(Keys.PAGE);
    shard.stageAllRecords(TARGET);
    shard.raiseFence(createSwitchedState(CORRECTED_TARGET));
    assertThat(shard.countVersions().hasStaging()).isFalse();
    assertThat(shard.countKeys(Keys.PAGE)).isEqualTo(originalPageCount);

    shard.beginStaging(CORRECTED_TARGET);
    shard.stageAllRecords(CORRECTED_TARGET);
    shard.beginStaging(TARGET);
    shard.setStaging(SetStagingRequest.newBuilder());
    sealVersion(CORRECTED_TARGET);

    assertConverted(CORRECTED_TARGET);
  }

  @Test
  void switchToThirdVersionDiscardsCopy() {
    shard.stageAllRecords(TARGET);
    shard.raiseFence(createSwitchedState(TARGET).addLiveVersions(3));
    assertThat(shard.countVersions().hasStaging()).isTrue();

    shard.raiseFence(
        createSwitchedState(TARGET).addLiveVersions(3).setWriteVersion(3).setSealed(true));

    assertThat(shard.countVersions().hasStaging()).isFalse();
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(1, 200L));
  }

  @Test
  void sealedShardSwapsOnlyAfterItsLastRecordIsStaged() {
    ConvertRequest.Builder partial = shard.prepareStagedBatch(TARGET, ALL_BYTES).toBuilder();
    partial.getRecordsBuilder(7).clearEnvelope();
    assertThat(shard.applyBatch(partial.build())).isEqualTo(RECORD_COUNT - 1);
    sealVersion(TARGET);
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(1, 200L));

    assertThat(shard.applyBatch(shard.prepareStagedBatch(TARGET, ALL_BYTES))).isEqualTo(1);

    assertConverted(TARGET);
  }

  @Test
  void cursorOpenedBeforeSwapReturnsOriginals() {
    shard.stageAllRecords(TARGET);
    shard.changeRecords(records -> records.deleteIfPresent(FORMAT, createLocator(1)));
    List<ScannedRecord> expected = shard.readRecords();
    try (RecordCursor cursor = shard.openCursor()) {
      sealVersion(TARGET);

      assertThat(cursor.readBatch(ALL_BYTES)).isEqualTo(expected);
    }
  }

  @Test
  void snapshotCarriesStagedCopyAndTombstones() {
    shard.applyBatch(shard.prepareStagedBatch(TARGET, 30_000));
    ConvertRequest delayed = shard.prepareStagedBatch(TARGET, ALL_BYTES);
    shard.changeRecords(
        records -> records.deleteAll(FORMAT, Set.of(createLocator(0), createLocator(199))));
    storage.createSnapshot(Path.of("/snapshot"));
    MemoryStorage otherStorage = new MemoryStorage(disk, Path.of("/other"));
    otherStorage.restoreSnapshot(Path.of("/snapshot"));
    StagingFixture other = new StagingFixture(otherStorage);

    for (StagingFixture replica : List.of(shard, other)) {
      replica.applyBatch(delayed);
      replica.raiseFence(createSwitchedState(TARGET).setSealed(true));
    }

    assertThat(other.readRecords()).hasSize(198).isEqualTo(shard.readRecords());
    assertThat(other.countVersions().getRecordCountsMap()).isEqualTo(Map.of(2, 198L));
  }

  @Test
  void swapOfEmptyFrozenGroupLeavesNoKey() {
    shard.stageAllRecords(TARGET);
    shard
        .readRecords()
        .forEach(record -> shard.changeRecords(records -> records.delete(FORMAT, record)));

    sealVersion(TARGET);

    assertThat(shard.countKeys(Keys.RECORD) + shard.countKeys(Keys.PAGE)).isZero();
  }

  @Test
  void convertsInPlaceIfFailuresFragmentStagedRanges() {
    shard.setStaging(SetStagingRequest.newBuilder());
    shard.changeRecords(
        records ->
            IntStream.range(RECORD_COUNT, 8_000)
                .forEach(
                    index ->
                        records.insert(
                            FORMAT, createLocator(index), 1, createEnvelope(1, "short"))));
    shard.beginStaging(TARGET);
    ConvertRequest.Builder batch = shard.prepareStagedBatch(TARGET, ALL_BYTES).toBuilder();
    IntStream.range(0, 4_000).forEach(index -> batch.getRecordsBuilder(2 * index).clearEnvelope());

    shard.applyBatch(batch.build());

    assertThat(shard.countVersions().hasStaging()).isFalse();
    assertThat(shard.readRecords()).hasSize(8_000);
  }

  private void sealVersion(StagingTarget target) {
    shard.raiseFence(createSwitchedState(target).setSealed(true));
  }

  private void updateRecord(int index, Envelope envelope) {
    shard.changeRecords(records -> records.replace(FORMAT, createOriginal(index), 2, envelope));
  }

  private void assertConverted(StagingTarget target) {
    assertThat(shard.readRecords())
        .isEqualTo(
            IntStream.range(0, RECORD_COUNT)
                .mapToObj(
                    index ->
                        VersionedRecords.createRecord(
                            createLocator(index), 1, convertEnvelope(ORIGINAL, target)))
                .toList());
    assertThat(shard.countVersions().getRecordCountsMap()).isEqualTo(Map.of(2, 200L));
  }

  private static ScannedRecord createOriginal(int index) {
    return VersionedRecords.createRecord(createLocator(index), 1, ORIGINAL);
  }
}
