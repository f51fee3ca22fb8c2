package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.consensus.RaftOptions;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReadAttachmentRequest;
import io.phasegate.internal.consensus.protocol.StoreAttachmentRequest;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.runtime.DiskFile;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecordSelection;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.DeliveredCall;
import io.phasegate.simulator.SimulatedDisk;
import io.phasegate.simulator.Simulation;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the files that hold a table's staged pages. */
class AttachmentTest {
  record ItemV1(int id, String text) {}

  record ItemV2(int id, String description) {}

  enum Stage {
    ATTACHMENT_SENT,
    ATTACHMENT_SYNCED,
    ENTRY_SENT,
    MIGRATED,
    SEAL_SENT,
    CONTRACTED
  }

  enum Fault {
    POWER_LOSS,
    FAILED_SYNC,
    FULL_DISK,
    CORRUPT_FILES,
    DELETED_FILES,
    DISKS_REPLACED_IN_TURN,
    PAUSED_WORKER
  }

  private static final String FORMAT = "item";
  private static final int ROW_COUNT = 100;
  private static final int TEXT_BYTES = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration COLLECTION_TIME = Duration.ofSeconds(25);
  private static final Format<ItemV1> OLD_BUILD =
      Format.define(FORMAT, 1, JsonCodec.of(ItemV1.class));
  private static final Format<ItemV2> DUAL_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(ItemV2.class),
          item -> new ItemV2(item.id(), item.text()),
          item -> new ItemV1(item.id(), item.description()));
  private static final Format<ItemV2> NEW_BUILD =
      Format.define(FORMAT, 2, JsonCodec.of(ItemV2.class));

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          new ClusterOptions(
                  3, kind -> 3, 0, Duration.ofSeconds(2), RaftOptions.DEFAULT, (nodeId, term) -> {})
              .withMinStagedRecordCount(1),
          StoreKind.TABLE);
  private final List<SimulatedNode> nodes =
      IntStream.rangeClosed(1, 3).mapToObj(number -> cluster.getNode("table-" + number)).toList();
  private final Set<Stage> reachedStages = EnumSet.noneOf(Stage.class);
  private final List<DeliveredCall> calls = new ArrayList<>();
  private SimulatedApplication worker;

  @BeforeEach
  void writeRowsAndStartWorker() {
    SimulatedApplication old = startApplication("old", OLD_BUILD);
    Table<ItemV1> table = old.client().getTable(OLD_BUILD);
    for (int id = 0; id < ROW_COUNT; id++) {
      simulation
          .awaitResult(table.putAsync("key-" + id, new ItemV1(id, createText(id))))
          .getOrThrow();
    }
    simulation.awaitResult(old.client().closeAsync());
    worker = startApplication("worker", DUAL_BUILD);
    simulation.getNetwork().addCallObserver(this::observeCall);
  }

  static Stream<Arguments> listStagesAndFaults() {
    return Arrays.stream(Stage.values())
        .flatMap(stage -> Arrays.stream(Fault.values()).map(fault -> Arguments.of(stage, fault)));
  }

  @ParameterizedTest
  @MethodSource("listStagesAndFaults")
  void keepsEveryRow(Stage stage, Fault fault) {
    runUntilStage(stage);
    injectFault(fault);
    if (stage.compareTo(Stage.SEAL_SENT) < 0) {
      cluster.contractChange(FORMAT);
    }
    assertRowsSurviveRestarts();
  }

  @Test
  void sendsPagesOutsideLogAndBeforeTheirEntry() {
    runUntilStage(Stage.MIGRATED);

    assertThat(
            listRequests(StoreAttachmentRequest.class)
                .mapToInt(request -> request.getData().size())
                .sum())
        .isGreaterThan(2 * ROW_COUNT * TEXT_BYTES);
    assertThat(
            listRequests(PeerMessage.class)
                .flatMap(message -> message.getAppendRequest().getEntriesList().stream())
                .filter(entry -> entry.getAttachmentsCount() > 0))
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(entry.getSerializedSize())
                    .isLessThan(entry.getAttachments(0).getLength() / 4));
    assertThat(listRequests(ReadAttachmentRequest.class)).isEmpty();
  }

  @Test
  void followerThatMissedAttachmentsFetchesThemBeforeItCatchesUp() {
    nodes.get(2).getProcess().kill();
    runUntilStage(Stage.CONTRACTED);
    nodes.get(2).restart();
    simulation.runUntil(nodes.get(2)::isReady, TIMEOUT);
    assertThat(listRequests(ReadAttachmentRequest.class)).isNotEmpty();
    assertThat(listRequests(ChunkRequest.class)).isEmpty();

    nodes.subList(0, 2).forEach(this::replaceDisk);
    assertRowsSurviveRestarts();
  }

  @Test
  void followerReportsFailedFetchAndKeepsNoFileOfIt() {
    SimulatedNode follower = nodes.get(2);
    follower.getProcess().kill();
    runUntilStage(Stage.CONTRACTED);
    follower.getDisk().setFull(file -> file.toString().endsWith(".attachments"));
    follower.restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(follower.findUnreadyReason().orElse("")).contains("attachment write failed");
    assertThat(listFiles(follower)).isEmpty();
    follower.getDisk().setFull(false);
    simulation.runUntil(follower::isReady, TIMEOUT);
  }

  @Test
  void followerRepeatsWriteThatFailedWithUnexpectedException() {
    SimulatedNode follower = nodes.get(2);
    follower.getProcess().kill();
    runUntilStage(Stage.CONTRACTED);
    follower
        .getDisk()
        .setFull(
            file -> {
              if (file.toString().endsWith(".attachments")) {
                throw new IllegalStateException("injected");
              }
              return false;
            });
    follower.restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(follower.findUnreadyReason().orElse("")).contains("write failed: injected");
    follower.getDisk().setFull(false);
    simulation.runUntil(follower::isReady, TIMEOUT);
  }

  @Test
  void deletesFilesOfDiscardedCopyAndRestartsWithoutThem() {
    runUntilStage(Stage.MIGRATED);
    simulation.runFor(COLLECTION_TIME);
    assertThat(nodes).allSatisfy(node -> assertThat(listFiles(node)).isNotEmpty());
    rollBackAndAssertFilesDeleted();

    cutPower();
    simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isReady), TIMEOUT);
    assertThat(listRequests(ChunkRequest.class)).isEmpty();
    runUntilStage(Stage.CONTRACTED);
    assertRowsSurviveRestarts();
  }

  @Test
  void followerTakesSnapshotIfFileIsDeletedEverywhere() {
    nodes.get(2).getProcess().kill();
    runUntilStage(Stage.MIGRATED);
    rollBackAndAssertFilesDeleted();

    nodes.get(2).restart();
    simulation.runUntil(nodes.get(2)::isReady, TIMEOUT);
    assertThat(listRequests(ChunkRequest.class)).isNotEmpty();
    runUntilStage(Stage.CONTRACTED);
    nodes.forEach(this::replaceDisk);
    assertRowsSurviveRestarts();
  }

  @Test
  void deletesFileThatNoEntryNames() {
    runUntilStage(Stage.ATTACHMENT_SYNCED);
    worker.process().kill();
    cutPower();
    assertThat(nodes).anySatisfy(node -> assertThat(listFiles(node)).isNotEmpty());

    simulation.runFor(COLLECTION_TIME);
    assertThat(nodes).allSatisfy(node -> assertThat(listFiles(node)).isEmpty());
  }

  @Test
  void convertsInPlaceIfOneReplicaLacksDiskSpace() {
    nodes.get(1).getDisk().setUsableBytes(1 << 30);
    runUntilStage(Stage.ATTACHMENT_SENT);
    simulation.runUntil(
        () ->
            listRequests(ScanRequest.class)
                .anyMatch(scan -> scan.getSelection() == RecordSelection.UNFROZEN_RECORDS),
        TIMEOUT);
    worker.process().pause();
    assertThat(cluster.getChangeStatus(FORMAT).getBackfill().getLowDiskShardCount()).isPositive();
    worker.process().resume();

    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(listFiles(nodes.get(1))).isEmpty();
    cluster.contractChange(FORMAT);
    assertRowsSurviveRestarts();
    assertThat(nodes).allSatisfy(node -> assertThat(listFiles(node)).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesLastDiskSpaceOfMajorityToApplications(int ampleNodeIndex) {
    nodes.forEach(node -> node.getDisk().setUsableBytes(3L << 29));
    nodes.get(ampleNodeIndex).getDisk().setUsableBytes(Long.MAX_VALUE);
    simulation.runFor(Duration.ofSeconds(2));
    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.MIGRATING);
    assertThat(cluster.getChangeStatus(FORMAT).toString())
        .contains("applications need the remaining disk space");
    Table<ItemV2> table = worker.client().getTable(DUAL_BUILD);
    simulation.awaitResult(table.putAsync("key-0", new ItemV2(0, createText(0)))).getOrThrow();

    nodes.forEach(node -> node.getDisk().setUsableBytes(Long.MAX_VALUE));
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
  }

  @Test
  void completesACopyWhoseRemainderFitsALowDisk() {
    nodes.get(1).getDisk().setUsableBytes(7L << 30);

    runUntilStage(Stage.MIGRATED);

    assertThat(cluster.getChangeStatus(FORMAT).getBackfill().getStagedRecordCount())
        .isEqualTo(ROW_COUNT);
  }

  private void injectFault(Fault fault) {
    SimulatedNode node =
        nodes.stream()
            .max(Comparator.comparingInt(candidate -> listFiles(candidate).size()))
            .orElseThrow();
    switch (fault) {
      case POWER_LOSS -> cutPower();
      case FAILED_SYNC -> {
        node.getDisk().setSyncFailing(true);
        simulation.runFor(Duration.ofSeconds(2));
        node.getDisk().setSyncFailing(false);
        cutPower();
      }
      case FULL_DISK -> {
        nodes.forEach(each -> each.getDisk().setFull(true));
        simulation.runFor(Duration.ofSeconds(10));
        nodes.forEach(each -> each.getDisk().setFull(false));
      }
      case CORRUPT_FILES -> {
        simulation.runUntil(() -> !listFiles(node).isEmpty(), TIMEOUT);
        for (Path path : listFiles(node)) {
          DiskFile file = node.getDisk().openFile(path);
          file.write(file.getSize() / 2, ByteBuffer.allocate(Long.BYTES));
          file.sync();
        }
      }
      case DELETED_FILES -> {
        simulation.runUntil(() -> !listFiles(node).isEmpty(), TIMEOUT);
        listFiles(node).forEach(node.getDisk()::deleteRecursively);
        node.restart();
      }
      case DISKS_REPLACED_IN_TURN -> nodes.forEach(this::replaceDisk);
      case PAUSED_WORKER -> {
        worker.process().pause();
        startApplication("successor", DUAL_BUILD);
        simulation.runFor(COLLECTION_TIME);
        worker.process().resume();
      }
    }
  }

  private void observeCall(DeliveredCall call) {
    if (call.request() instanceof StoreAttachmentRequest) {
      reachedStages.add(Stage.ATTACHMENT_SENT);
      call.response().thenRun(() -> reachedStages.add(Stage.ATTACHMENT_SYNCED));
    } else if (call.request() instanceof PeerMessage message
        && message.getAppendRequest().getEntriesList().stream()
            .anyMatch(entry -> entry.getAttachmentsCount() > 0)) {
      reachedStages.add(Stage.ENTRY_SENT);
    } else if (call.request() instanceof RaiseFenceRequest request
        && request.getState().getFormatsOrThrow(FORMAT).getSealed()) {
      reachedStages.add(Stage.SEAL_SENT);
    }
    calls.add(call);
  }

  private void runUntilStage(Stage stage) {
    cluster.startChange(FORMAT, 2);
    if (stage.compareTo(Stage.MIGRATED) >= 0) {
      cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    }
    if (stage.compareTo(Stage.SEAL_SENT) >= 0) {
      cluster.contractChange(FORMAT);
    }
    if (stage == Stage.CONTRACTED) {
      cluster.runUntilPhase(FORMAT, Phase.STABLE);
    } else if (stage != Stage.MIGRATED) {
      simulation.runUntil(() -> reachedStages.contains(stage), TIMEOUT);
    }
  }

  private void rollBackAndAssertFilesDeleted() {
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    simulation.runFor(COLLECTION_TIME);
    assertThat(nodes).allSatisfy(node -> assertThat(listFiles(node)).isEmpty());
  }

  /** Reads after the collector has run, and after each restart, which changes the leaders. */
  private void assertRowsSurviveRestarts() {
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
    simulation.runFor(COLLECTION_TIME);
    Table<ItemV2> table = startApplication("reader", NEW_BUILD).client().getTable(NEW_BUILD);
    assertConvertedRows(table);
    for (SimulatedNode node : nodes) {
      simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isReady), TIMEOUT);
      node.restart();
      assertConvertedRows(table);
    }
    simulation.runUntil(() -> nodes.stream().allMatch(SimulatedNode::isReady), TIMEOUT);
  }

  private void assertConvertedRows(Table<ItemV2> table) {
    for (int id = 0; id < ROW_COUNT; id++) {
      assertThat(simulation.awaitResult(table.getAsync("key-" + id)).getOrThrow())
          .contains(new ItemV2(id, createText(id)));
    }
  }

  private void cutPower() {
    for (SimulatedNode node : nodes) {
      node.getProcess().kill();
      node.getDisk().losePower(simulation.getRandom());
    }
    nodes.forEach(SimulatedNode::restart);
  }

  private void replaceDisk(SimulatedNode node) {
    node.restart(new SimulatedDisk());
    simulation.runUntil(node::isReady, TIMEOUT);
  }

  private SimulatedApplication startApplication(String host, Format<?> format) {
    return cluster.startApplication(
        host, builder -> builder.buildName(host).format(format).backfill(true));
  }

  private <Q> Stream<Q> listRequests(Class<Q> type) {
    return calls.stream().map(DeliveredCall::request).filter(type::isInstance).map(type::cast);
  }

  private static List<Path> listFiles(SimulatedNode node) {
    return listDescendants(node.getDisk(), Path.of("/"))
        .filter(path -> path.getParent().toString().endsWith(".attachments"))
        .toList();
  }

  private static Stream<Path> listDescendants(SimulatedDisk disk, Path directory) {
    return disk.listNames(directory).stream()
        .map(directory::resolve)
        .flatMap(path -> Stream.concat(Stream.of(path), listDescendants(disk, path)));
  }

  private static String createText(int id) {
    byte[] bytes = new byte[TEXT_BYTES];
    new SplittableRandom(id).nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
