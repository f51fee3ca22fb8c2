package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.table.Table;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Rows of a format that loses a field in each conversion, in a cluster that stages them. */
abstract class StagingFixture {
  record ItemV1(long id, String onlyV1) {}

  record ItemV2(long id, String onlyV2) {}

  record ItemV3(long id) {}

  static final String FORMAT = "item";
  static final int ROW_COUNT = 100;
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final Format<ItemV1> OLD_BUILD = Format.define(FORMAT, 1, JsonCodec.of(ItemV1.class));
  static final Format<ItemV2> DUAL_BUILD = createDualBuild(item -> "derived");
  static final Format<ItemV2> NEW_BUILD = Format.define(FORMAT, 2, JsonCodec.of(ItemV2.class));
  static final Format<ItemV3> CHAINED_BUILD =
      DUAL_BUILD.addVersion(
          3,
          JsonCodec.of(ItemV3.class),
          item -> new ItemV3(item.id()),
          item -> new ItemV2(item.id(), ""));

  final Simulation simulation = new Simulation(1);

  final SimulatedCluster cluster;
  final List<ConvertRequest> conversionsInPlace = new ArrayList<>();
  private int applicationCount;
  Application<ItemV1> old;

  final class Application<T> {
    final SimulatedProcess process;
    final Phasegate client;
    final Table<T> table;
    final Queue<T> queue;

    Application(Format<T> format, boolean isWorker) {
      String host = "application-" + ++applicationCount;
      SimulatedApplication application =
          cluster.startApplication(
              host, builder -> builder.buildName(host).format(format).backfill(isWorker));
      process = application.process();
      client = application.client();
      table = client.getTable(format);
      queue = client.getQueue(format, "items");
    }

    void putRow(int id, T value) {
      simulation.awaitResult(table.putAsync("key-" + id, value)).getOrThrow();
    }

    void deleteRow(int id) {
      simulation.awaitResult(table.deleteAsync("key-" + id)).getOrThrow();
    }

    Optional<T> getRow(int id) {
      return simulation.awaitResult(table.getAsync("key-" + id)).getOrThrow();
    }

    Map<Integer, T> readRows() {
      Map<Integer, T> rows = new HashMap<>();
      IntStream.range(0, ROW_COUNT).forEach(id -> getRow(id).ifPresent(row -> rows.put(id, row)));
      return rows;
    }

    void stop() {
      simulation.awaitResult(client.closeAsync());
      process.kill();
    }
  }

  /** The log is short, so that a replica that was down needs a snapshot. */
  StagingFixture(int addedNodeCount) {
    cluster =
        new SimulatedCluster(
            simulation,
            new ClusterOptions(
                    3,
                    kind -> 3,
                    0,
                    Duration.ofSeconds(2),
                    new RaftOptions(2048, 2, RaftOptions.DEFAULT.restartRule()),
                    (nodeId, term) -> {})
                .withMinStagedRecordCount(1)
                .withAddedNodes(
                    kind -> kind == StoreKind.TABLE ? addedNodeCount : 0,
                    CoordinatorConfig.DEFAULT_REPAIR_DELAY),
            StoreKind.TABLE,
            StoreKind.QUEUE);
  }

  @BeforeEach
  void writeRows() {
    old = new Application<>(OLD_BUILD, true);
    IntStream.range(0, ROW_COUNT).forEach(id -> old.putRow(id, new ItemV1(id, "original")));
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof ConvertRequest request && !request.hasStagingTarget()) {
                conversionsInPlace.add(request);
              }
            });
  }

  /** Returns the keys of the rows that a check of {@code capability} reads. */
  List<String> scanForCheck(FormatCapability capability, String build) {
    FencedStore table = cluster.getStores().getTable();
    List<String> keys = new ArrayList<>();
    for (int shard = 0; shard < table.getShardCount(); shard++) {
      ScanRequest.Builder request =
          ScanRequest.newBuilder()
              .setHeader(RequestHeader.newBuilder().setEpoch(Integer.MAX_VALUE).setSessionId(1))
              .setShard(shard)
              .setFormat(FORMAT)
              .setTargetVersion(2)
              .addReadableVersions(1)
              .setMaxBytes(500)
              .setCheckedTarget(
                  StagingRules.findTarget(1, 2, capability.getVersionsList())
                      .orElseThrow()
                      .toBuilder()
                      .addBuilds(build));
      do {
        ScanResponse response = simulation.awaitResult(table.scanRecords(request.build()));
        response.getRecordsList().forEach(record -> keys.add(record.getLocator().toStringUtf8()));
        request.getRangeBuilder().setStart(response.getNextStart());
      } while (!request.getRange().getStart().isEmpty());
    }
    return keys;
  }

  static Format<ItemV2> createDualBuild(Function<ItemV1, String> derivation) {
    return OLD_BUILD.addVersion(
        2,
        JsonCodec.of(ItemV2.class),
        item -> new ItemV2(Math.toIntExact(item.id()), derivation.apply(item)),
        item -> new ItemV1(item.id(), ""));
  }

  static Map<Integer, ItemV2> createConvertedRows(String derivedValue) {
    Map<Integer, ItemV2> rows = new HashMap<>();
    IntStream.range(0, ROW_COUNT).forEach(id -> rows.put(id, new ItemV2(id, derivedValue)));
    return rows;
  }

  /** Runs the change until it is MIGRATED with every row staged, and returns its worker. */
  Application<ItemV2> migrateRows() {
    old.stop();
    Application<ItemV2> current = new Application<>(DUAL_BUILD, true);
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(countRecords(1)).isEqualTo(ROW_COUNT);
    return current;
  }

  void finishChange(Application<?> worker) {
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    worker.stop();
  }

  void runUntilSealIsSent() {
    AtomicBoolean isSent = new AtomicBoolean();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof RaiseFenceRequest request
                  && request.getState().getFormatsOrThrow(FORMAT).getSealed()) {
                isSent.set(true);
              }
            });
    simulation.runUntil(isSent::get, TIMEOUT);
  }

  void assertStagedSoon(long recordCount) {
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getChangeStatus(FORMAT).getBackfill().getStagedRecordCount())
        .isEqualTo(recordCount);
  }

  Change getLatestChange() {
    return cluster.getChangeStatus(FORMAT).getChange();
  }

  FormatState getFormatState() {
    return simulation
        .awaitResult(cluster.getStores().getTable().getRecoveryState(0))
        .getFence()
        .getFormatsOrThrow(FORMAT);
  }

  /** Counts neither a repeated request nor the removal of residuals. */
  long countConversionsInPlace() {
    return conversionsInPlace.stream()
        .flatMap(request -> request.getRecordsList().stream())
        .filter(record -> record.getExpectedVersion() != record.getEnvelope().getVersion())
        .distinct()
        .count();
  }

  long countRecords(int version) {
    return sumCounts(counts -> counts.getRecordCountsOrDefault(version, 0));
  }

  long sumCounts(ToLongFunction<VersionCounts> selector) {
    FencedStore table = cluster.getStores().getTable();
    return IntStream.range(0, table.getShardCount())
        .mapToObj(
            shard ->
                table.countVersions(
                    CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build()))
        .map(simulation::awaitResult)
        .mapToLong(selector)
        .sum();
  }
}
