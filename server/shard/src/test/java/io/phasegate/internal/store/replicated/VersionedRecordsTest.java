package io.phasegate.internal.store.replicated;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.store.replicated.storage.BufferedStorage;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.internal.store.replicated.storage.KeyValueStorage;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.internal.store.replicated.storage.RocksEngine;
import io.phasegate.internal.store.replicated.storage.StorageEngine;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.store.conformance.StoreFixtures;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random histories of writes, bulk loads and delayed conversions with a sorted map. */
class VersionedRecordsTest {
  private static final SystemEnvironment ENVIRONMENT = new SystemEnvironment();

  private static final String FORMAT = "cart";
  private static final int LOCATOR_COUNT = 300;
  private static final List<Integer> VERSIONS = List.of(1, 2, 3);
  private static final RequestHeader HEADER = RequestHeader.newBuilder().setEpoch(2).build();

  private final NavigableMap<ByteString, ScannedRecord> expected = new TreeMap<>(LocatorSpan.ORDER);
  private final List<ConvertRequest> delayedConversions = new ArrayList<>();
  private SplittableRandom random;
  private ShardState state;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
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
      openShard(storage);
      for (int step = 1; step <= 1500; step++) {
        runCommand(this::applyRandomOperation);
        assertMatchesModel(new ShardTransaction(state, 0));
        if (step % 200 == 0) {
          storage.flush();
          state = new ShardState(storage);
        }
      }
    }
  }

  @Test
  void storesPagesAlthoughRecordsChangedSinceScan() {
    random = new SplittableRandom(1);
    openShard(new MemoryStorage(new SimulatedDisk(), Path.of("/shard")));
    Envelope oldEnvelope = createEnvelope(1, "1".repeat(500));
    Envelope newEnvelope = createEnvelope(2, "2".repeat(500));
    loadPages(oldEnvelope, 100);
    ScanRequest scan = createScan(2, 1 << 20);
    ScanResponse page = scanRecords(scan);
    runCommand(
        transaction ->
            transaction.getRecords().replace(FORMAT, page.getRecords(40), 9, newEnvelope));

    runCommand(
        transaction ->
            assertThat(
                    Conversions.applyConversion(
                            transaction,
                            Conversions.packRequest(
                                StoreFixtures.createConversion(
                                    scan, page, envelope -> newEnvelope)))
                        .getConvertedCount())
                .isEqualTo(99));

    byte[] prefix = Keys.createKey(Keys.RECORD);
    try (Cursor recordKeys = state.getStorage().openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      assertThat(recordKeys.advance()).isTrue();
      assertThat(recordKeys.getKey()).endsWith(createLocator(40).toByteArray());
      assertThat(recordKeys.advance()).isFalse();
    }
  }

  @Test
  void scansFewerRecordKeysPerBatchInRollback() {
    openShard(new MemoryStorage(new SimulatedDisk(), Path.of("/shard")));
    Envelope envelope = createEnvelope(2, "2".repeat(200));
    changeRecords(
        1000, (records, index) -> records.insert(FORMAT, createLocator(index), 1, envelope));

    assertThat(scanRecords(createScan(3, 192 << 10)).getRecordsCount()).isBetween(800, 900);
    assertThat(scanRecords(createScan(1, 192 << 10)).getRecordsCount()).isBetween(200, 300);
  }

  /** The rewritten records make the rollback change from a cursor to lookups of the tombstones. */
  @Test
  void deletionAfterRollbackExposesNoPageCopy() {
    openShard(new MemoryStorage(new SimulatedDisk(), Path.of("/shard")));
    Envelope oldEnvelope = createEnvelope(1, "1".repeat(500));
    Envelope newEnvelope = createEnvelope(2, "2".repeat(500));
    loadPages(oldEnvelope, 1000);
    List<ScannedRecord> loaded = scanRecords(createScan(2, 1 << 20)).getRecordsList();
    changeRecords(
        1000,
        (records, index) ->
            records.replace(
                FORMAT, loaded.get(index), 2, index % 20 == 0 ? newEnvelope : oldEnvelope));
    ScanRequest scan = createScan(1, 1 << 20);
    ScanResponse batch = scanRecords(scan);
    runCommand(
        transaction ->
            Conversions.applyConversion(
                transaction,
                Conversions.packRequest(
                    StoreFixtures.createConversion(scan, batch, envelope -> oldEnvelope))));
    assertThat(scanRecords(scan).getRecordsList()).isEmpty();

    runCommand(
        transaction ->
            batch
                .getRecordsList()
                .forEach(
                    record ->
                        transaction.getRecords().deleteIfPresent(FORMAT, record.getLocator())));

    assertThat(scanRecords(createScan(2, 1 << 20)).getRecordsCount()).isEqualTo(950);
  }

  private void changeRecords(int recordCount, ObjIntConsumer<VersionedRecords> change) {
    runCommand(
        transaction ->
            IntStream.range(0, recordCount)
                .forEach(index -> change.accept(transaction.getRecords(), index)));
  }

  private void loadPages(Envelope envelope, int recordCount) {
    runCommand(
        transaction ->
            transaction
                .getRecords()
                .insertAll(
                    FORMAT,
                    PageCodec.packRecords(
                            IntStream.range(0, recordCount)
                                .mapToObj(
                                    index ->
                                        VersionedRecords.createRecord(
                                            createLocator(index), 1, envelope))
                                .toList())
                        .get(0)));
  }

  private static ScanRequest createScan(int targetVersion, int maxBytes) {
    return ScanRequest.newBuilder()
        .setHeader(HEADER)
        .setFormat(FORMAT)
        .setTargetVersion(targetVersion)
        .setMaxBytes(maxBytes)
        .addAllReadableVersions(VERSIONS)
        .build();
  }

  private ScanResponse scanRecords(ScanRequest scan) {
    return BackfillOperations.prepareScan(new ShardTransaction(state, 0), scan).get();
  }

  private void openShard(KeyValueStorage storage) {
    state = new ShardState(storage);
    FleetState fence =
        FleetState.newBuilder()
            .setEpoch(1)
            .putFormats(FORMAT, FormatState.newBuilder().addAllLiveVersions(VERSIONS).build())
            .build();
    runCommand(
        transaction ->
            ControlOperations.raiseFence(
                transaction, RaiseFenceRequest.newBuilder().setState(fence).build()));
  }

  private void runCommand(Consumer<ShardTransaction> command) {
    ShardTransaction transaction = new ShardTransaction(state, 0);
    command.accept(transaction);
    transaction.commit(transaction.getCommandSequence(), 1);
  }

  private void applyRandomOperation(ShardTransaction transaction) {
    switch (random.nextInt(13)) {
      case 0, 1 -> writeNeighbours(transaction, random.nextInt(1, 4), 0.6);
      case 2 -> writeNeighbours(transaction, random.nextInt(40), 0);
      case 3 -> loadAbsentRecords(transaction);
      case 4, 5, 6 -> delayedConversions.add(prepareConversion(transaction));
      case 7 -> deleteManyRecords(transaction);
      default -> {
        if (!delayedConversions.isEmpty()) {
          convertRecords(
              transaction, delayedConversions.remove(random.nextInt(delayedConversions.size())));
        }
      }
    }
  }

  private void writeNeighbours(ShardTransaction transaction, int count, double putProbability) {
    VersionedRecords records = transaction.getRecords();
    int startIndex = random.nextInt(LOCATOR_COUNT);
    for (int index = startIndex; index < startIndex + count; index++) {
      ByteString locator = createLocator(index);
      if (random.nextDouble() < putProbability) {
        ScannedRecord next = createRecord(transaction, locator, random.nextInt(1, 4));
        records
            .find(FORMAT, locator)
            .ifPresentOrElse(
                current -> records.replace(FORMAT, current, next.getRevision(), next.getEnvelope()),
                () -> records.insert(FORMAT, locator, next.getRevision(), next.getEnvelope()));
        expected.put(locator, next);
      } else {
        records.deleteIfPresent(FORMAT, locator);
        expected.remove(locator);
      }
      assertThat(records.find(FORMAT, locator).orElse(null)).isEqualTo(expected.get(locator));
    }
  }

  private void deleteManyRecords(ShardTransaction transaction) {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    Set<ByteString> locators =
        random
            .ints(random.nextInt(1, 100), startIndex, startIndex + 30)
            .mapToObj(VersionedRecordsTest::createLocator)
            .collect(Collectors.toSet());
    assertThat(transaction.getRecords().deleteAll(FORMAT, locators))
        .containsExactlyInAnyOrderElementsOf(
            locators.stream().filter(expected::containsKey).toList());
    locators.forEach(expected::remove);
  }

  private void loadAbsentRecords(ShardTransaction transaction) {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    int version = random.nextInt(1, 4);
    List<ScannedRecord> records =
        IntStream.range(startIndex, startIndex + 60)
            .mapToObj(VersionedRecordsTest::createLocator)
            .map(locator -> createRecord(transaction, locator, version))
            .toList();
    int previousCount = expected.size();
    records.forEach(record -> expected.putIfAbsent(record.getLocator(), record));
    assertThat(
            BulkLoads.insertAbsentRecords(
                transaction,
                HEADER,
                FORMAT,
                BulkLoads.packRecords(
                    records.stream()
                        .map(record -> record.toBuilder().clearRevision().build())
                        .toList())))
        .isEqualTo(expected.size() - previousCount);
  }

  private ConvertRequest prepareConversion(ShardTransaction transaction) {
    ScanRequest scan =
        ScanRequest.newBuilder()
            .setFormat(FORMAT)
            .setRange(createRange())
            .setTargetVersion(random.nextInt(1, 4))
            .setMinResidualVersion(random.nextInt(3))
            .setMaxBytes(random.nextInt(60_000))
            .addAllReadableVersions(VERSIONS)
            .build();
    ScanResponse page = BackfillOperations.prepareScan(transaction, scan).get();
    ConvertRequest.Builder request =
        StoreFixtures.createConversion(
                scan, page, envelope -> createRandomEnvelope(scan.getTargetVersion()))
            .toBuilder()
            .setHeader(HEADER);
    if (page.getRecordsCount() > 0 && random.nextInt(10) == 0) {
      request.removeRecords(random.nextInt(page.getRecordsCount()));
    }
    return request.build();
  }

  private void convertRecords(ShardTransaction transaction, ConvertRequest request) {
    int expectedCount = 0;
    for (ConvertedRecord record : request.getRecordsList()) {
      ScannedRecord current = expected.get(record.getLocator());
      if (current != null
          && current.getRevision() == record.getExpectedRevision()
          && current.getEnvelope().getVersion() == record.getExpectedVersion()) {
        expected.put(
            record.getLocator(), current.toBuilder().setEnvelope(record.getEnvelope()).build());
        expectedCount++;
      }
    }
    assertThat(
            Conversions.applyConversion(transaction, Conversions.packRequest(request))
                .getConvertedCount())
        .isEqualTo(expectedCount);
  }

  private void assertMatchesModel(ShardTransaction transaction) {
    LocatorRange range = createRange();
    try (RecordCursor cursor = transaction.getRecords().openCursor(FORMAT, range)) {
      assertThat(cursor.readBatch(Integer.MAX_VALUE))
          .isEqualTo(List.copyOf(expected.subMap(range.getStart(), range.getEnd()).values()));
    }
    assertThat(transaction.getRecords().find(FORMAT, range.getStart()).orElse(null))
        .isEqualTo(expected.get(range.getStart()));
    VersionCounts counts =
        BackfillOperations.countVersions(
            transaction, CountVersionsRequest.newBuilder().setFormat(FORMAT).build());
    assertThat(counts.getRecordCountsMap())
        .isEqualTo(
            expected.values().stream()
                .collect(
                    Collectors.groupingBy(
                        record -> record.getEnvelope().getVersion(), Collectors.counting())));
    assertThat(counts.getResidualCountsOrDefault(1, 0))
        .isEqualTo(
            expected.values().stream()
                .mapToLong(record -> record.getEnvelope().getResidualsCount())
                .sum());
  }

  private LocatorRange createRange() {
    int startIndex = random.nextInt(LOCATOR_COUNT);
    return LocatorRange.newBuilder()
        .setStart(createLocator(startIndex))
        .setEnd(createLocator(startIndex + random.nextInt(LOCATOR_COUNT)))
        .build();
  }

  private ScannedRecord createRecord(
      ShardTransaction transaction, ByteString locator, int version) {
    return VersionedRecords.createRecord(
        locator, transaction.getCommandSequence(), createRandomEnvelope(version));
  }

  private Envelope createRandomEnvelope(int version) {
    String payload = Long.toString(random.nextLong()).repeat(random.nextInt(80));
    return random.nextInt(20) == 0
        ? createEnvelope(version, payload, 1)
        : createEnvelope(version, payload);
  }

  private static ByteString createLocator(int index) {
    return ByteString.copyFrom(Keys.encodeLong(index));
  }
}
