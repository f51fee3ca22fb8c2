package io.phasegate.internal.store.replicated;

import static io.phasegate.internal.store.replicated.StagingFixture.FORMAT;
import static io.phasegate.internal.store.replicated.StagingFixture.convertEnvelope;
import static io.phasegate.internal.store.replicated.StagingFixture.createLocator;
import static io.phasegate.internal.store.replicated.StagingFixture.createStableState;
import static io.phasegate.internal.store.replicated.StagingFixture.createSwitchedState;
import static io.phasegate.internal.store.replicated.StagingFixture.createTarget;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.internal.store.replicated.storage.BufferedStorage;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.RocksEngine;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.StagingTarget;
import io.phasegate.rpc.SystemEnvironment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random histories of writes, delayed batches, rollbacks and swaps with a sorted map. */
class StagingModelTest {
  private static final SystemEnvironment ENVIRONMENT = new SystemEnvironment();

  private static final int LOCATOR_COUNT = 300;

  private final NavigableMap<ByteString, ScannedRecord> expected = new TreeMap<>(LocatorSpan.ORDER);
  private final List<ConvertRequest> delayedBatches = new ArrayList<>();
  private SplittableRandom random;
  private StagingFixture shard;
  private StagingTarget target = createTarget(1, 1);
  private FormatState formatState;
  private int swappedCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModel(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    StoreConfig store =
        new StoreConfig(
            StoreConfig.BUILT_IN, 1, 1, List.of(), JsonNodeFactory.instance.objectNode());
    try (StorageEngine engine =
            seed % 4 == 0 ? new RocksEngine(store, ENVIRONMENT) : MemoryStorage::new;
        KeyValueStorage storage =
            new BufferedStorage(engine.openStorage(new SystemDisk(), directory.resolve("shard")))) {
      shard = new StagingFixture(storage);
      raiseFence(createStableState(1));
      for (int step = 1; step <= 2000; step++) {
        applyRandomOperation();
        assertMatchesModel();
        if (step % 200 == 0) {
          shard.restart();
        }
      }
      assertThat(swappedCount).isPositive();
      expected
          .keySet()
          .forEach(
              locator -> shard.changeRecords(records -> records.deleteIfPresent(FORMAT, locator)));
      raiseFence(createStableState(target.getSourceVersion() + 1));
      assertThat(shard.countKeys(Keys.RECORD) + shard.countKeys(Keys.PAGE)).isZero();
    }
  }

  private void applyRandomOperation() {
    switch (random.nextInt(24)) {
      case 0, 1, 2, 3 -> writeNeighbours();
      case 4 -> loadAbsentRecords();
      case 5 -> deleteManyRecords();
      case 6, 7, 8, 9 -> prepareStagedBatch();
      case 10, 11 -> prepareConversion();
      case 12 -> shard.beginStaging(target);
      case 13 -> changeConverters();
      case 14 -> advanceChange();
      default -> {
        if (!delayedBatches.isEmpty()) {
          applyBatch(delayedBatches.remove(random.nextInt(delayedBatches.size())));
        }
      }
    }
  }

  private void changeConverters() {
    if (random.nextInt(4) == 0) {
      shard.setStaging(SetStagingRequest.newBuilder());
    } else if (random.nextInt(4) == 0 && StagingRules.isBeforeSwitch(formatState)) {
      target = createTarget(target.getSourceVersion(), random.nextInt(1, 3));
    }
  }

  private void advanceChange() {
    int version = target.getSourceVersion();
    if (StagingRules.isBeforeSwitch(formatState)) {
      raiseFence(createSwitchedState(target));
    } else if (!formatState.getSealed()) {
      raiseFence(
          random.nextInt(3) == 0
              ? createSwitchedState(target).setWriteVersion(version)
              : createSwitchedState(target).setSealed(true));
    } else if (!shard.countVersions().containsRecordCounts(version)) {
      raiseFence(createStableState(version + 1));
      target = createTarget(version + 1, 1);
    } else {
      shard.stageAllRecords(target);
      assertMatchesModel();
      applyBatch(
          shard.prepareBatch(
              target,
              RecordSelection.UNFROZEN_RECORDS,
              LocatorRange.getDefaultInstance(),
              Integer.MAX_VALUE));
    }
  }

  private void raiseFence(FormatState.Builder state) {
    formatState = state.build();
    shard.raiseFence(state);
  }

  private void writeNeighbours() {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    long revision = shard.beginTransaction().getCommandSequence();
    shard.changeRecords(
        records -> {
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            ByteString locator = createLocator(startIndex + random.nextInt(3));
            if (random.nextInt(3) == 0) {
              records.deleteIfPresent(FORMAT, locator);
              expected.remove(locator);
            } else {
              Envelope envelope = createRandomEnvelope();
              records
                  .find(FORMAT, locator)
                  .ifPresentOrElse(
                      current -> records.replace(FORMAT, current, revision, envelope),
                      () -> records.insert(FORMAT, locator, revision, envelope));
              expected.put(locator, VersionedRecords.createRecord(locator, revision, envelope));
            }
            assertThat(records.find(FORMAT, locator).orElse(null)).isEqualTo(expected.get(locator));
          }
        });
  }

  private void loadAbsentRecords() {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    long revision = shard.beginTransaction().getCommandSequence();
    List<ScannedRecord> records =
        IntStream.range(startIndex, startIndex + 60)
            .mapToObj(
                index ->
                    VersionedRecords.createRecord(createLocator(index), 0, createRandomEnvelope()))
            .toList();
    records.forEach(
        record ->
            expected.putIfAbsent(
                record.getLocator(), record.toBuilder().setRevision(revision).build()));
    shard.callCommand(
        transaction ->
            BulkLoads.insertAbsentRecords(
                transaction, shard.createHeader(), FORMAT, BulkLoads.packRecords(records)));
  }

  private void deleteManyRecords() {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    Set<ByteString> locators =
        random
            .ints(random.nextInt(1, 60), startIndex, startIndex + 30)
            .mapToObj(StagingFixture::createLocator)
            .collect(Collectors.toSet());
    shard.changeRecords(
        records ->
            assertThat(records.deleteAll(FORMAT, locators))
                .containsExactlyInAnyOrderElementsOf(
                    locators.stream().filter(expected::containsKey).toList()));
    locators.forEach(expected::remove);
  }

  private void prepareStagedBatch() {
    ConvertRequest.Builder batch = prepareBatch(RecordSelection.UNSTAGED_RECORDS).toBuilder();
    if (batch.getRecordsCount() > 0 && random.nextInt(3) == 0) {
      batch.getRecordsBuilder(random.nextInt(batch.getRecordsCount())).clearEnvelope();
    }
    if (!batch.getScanToken().isEmpty()) {
      delayedBatches.add(batch.build());
    }
  }

  private void prepareConversion() {
    if (!StagingRules.isBeforeSwitch(formatState)) {
      delayedBatches.add(
          prepareBatch(
              random.nextInt(4) == 0
                  ? RecordSelection.ALL_RECORDS
                  : RecordSelection.UNFROZEN_RECORDS));
    }
  }

  private ConvertRequest prepareBatch(RecordSelection selection) {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    LocatorRange range =
        LocatorRanges.createRange(
            random.nextBoolean() ? ByteString.EMPTY : createLocator(startIndex),
            random.nextBoolean()
                ? ByteString.EMPTY
                : createLocator(startIndex + random.nextInt(100)));
    shard.usesStoredGroups = random.nextInt(3) > 0;
    return shard.prepareBatch(target, selection, range, random.nextInt(60_000));
  }

  private void applyBatch(ConvertRequest batch) {
    if (batch.hasStagingTarget()) {
      try {
        boolean hadCopy = shard.countVersions().hasStaging();
        shard.applyBatch(batch);
        assertThat(formatState.getSealed() || shard.countVersions().hasStaging() == hadCopy)
            .as("the records of a correct worker add up to the frozen count")
            .isTrue();
      } catch (PhasegateException e) {
        assertThat(batch.getStagingTarget())
            .isNotEqualTo(shard.countVersions().getStaging().getTarget());
      }
    } else if (batch.getRecordsList().stream()
        .allMatch(record -> record.getEnvelope().getVersion() == formatState.getWriteVersion())) {
      int expectedCount = 0;
      for (ConvertedRecord record : batch.getRecordsList()) {
        ScannedRecord current = expected.get(record.getLocator());
        if (current != null
            && current.getRevision() == record.getExpectedRevision()
            && current.getEnvelope().getVersion() == record.getExpectedVersion()) {
          expected.put(
              record.getLocator(), current.toBuilder().setEnvelope(record.getEnvelope()).build());
          expectedCount++;
        }
      }
      assertThat(shard.applyBatch(batch.toBuilder().setHeader(shard.createHeader()).build()))
          .isEqualTo(expectedCount);
    }
  }

  /** After a seal, a record of the sealed version with no residual may be its pinned conversion. */
  private void assertMatchesModel() {
    List<ScannedRecord> stored = shard.readRecords();
    for (ScannedRecord record : stored) {
      Envelope original = expected.getOrDefault(record.getLocator(), record).getEnvelope();
      if (formatState.getSealed()
          && original.getVersion() == target.getSourceVersion()
          && original.getResidualsCount() == 0
          && record.getEnvelope().getVersion() != original.getVersion()) {
        expected.compute(
            record.getLocator(),
            (locator, previous) ->
                previous.toBuilder().setEnvelope(convertEnvelope(original, target)).build());
        swappedCount++;
      }
    }
    assertThat(stored).isEqualTo(List.copyOf(expected.values()));
    ByteString locator = createLocator(random.nextInt(LOCATOR_COUNT));
    assertThat(shard.beginTransaction().getRecords().find(FORMAT, locator).orElse(null))
        .isEqualTo(expected.get(locator));
    assertThat(shard.countVersions().getRecordCountsMap())
        .isEqualTo(
            stored.stream()
                .collect(
                    Collectors.groupingBy(
                        record -> record.getEnvelope().getVersion(), Collectors.counting())));
  }

  private Envelope createRandomEnvelope() {
    String payload = Long.toString(random.nextLong()).repeat(random.nextInt(40));
    return random.nextInt(20) == 0
        ? createEnvelope(formatState.getWriteVersion(), payload, 1)
        : createEnvelope(formatState.getWriteVersion(), payload);
  }
}
