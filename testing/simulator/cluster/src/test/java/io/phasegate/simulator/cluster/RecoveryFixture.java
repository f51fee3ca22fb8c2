package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.MessageBatch;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.RaftMethods;
import io.phasegate.internal.consensus.protocol.TrustDiskRequest;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.RecoveryState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import io.phasegate.rpc.Transport;
import io.phasegate.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Returns the nodes of the coordinator, the table or the queue to an older disk. */
abstract class RecoveryFixture extends QueueFixture {
  static final int KEY_COUNT = 20;

  /** The revisions and message IDs that clients have seen, including the lost ones. */
  private final Set<String> seenIds = new HashSet<>();

  private final Transport operator = simulation.startProcess("console").createTransport();
  private long lastAmount;

  RecoveryFixture(long seed) {
    super(seed);
  }

  RecoveryFixture(long seed, ClusterOptions options) {
    super(seed, options);
  }

  /** Returns a copy of the disk of the third node of {@code group}, such as "table". */
  SimulatedDisk createImage(String group) {
    simulation.runFor(Duration.ofSeconds(1));
    return cluster.getNode(group + "-3").getDisk().createImage();
  }

  Map<String, SimulatedDisk> createAllImages(String group) {
    simulation.runFor(Duration.ofSeconds(1));
    Map<String, SimulatedDisk> images = new TreeMap<>();
    cluster.getNodes().stream()
        .filter(node -> node.getId().startsWith(group))
        .forEach(node -> images.put(node.getId(), node.getDisk().createImage()));
    return images;
  }

  void markRestored(Map<String, SimulatedDisk> images) {
    images.forEach(
        (nodeId, image) ->
            RaftHost.markRestored(image, cluster.getConfig().dataDirectory().resolve(nodeId)));
  }

  /** Like {@link #trustImage}, but the third node starts on a copied directory. */
  void restoreCopy(String group, SimulatedDisk image) {
    SimulatedDisk copy = image.createImage();
    markRestored(Map.of(group + "-3", copy));
    trustImage(group, copy);
  }

  AdminResult sendFinishRestore() {
    return cluster.executeCommand(
        AdminCommand.newBuilder().setFinishRestore(Empty.getDefaultInstance()));
  }

  /** Ends the restore of only the table or the queue. */
  void finishRestore() {
    sendFinishRestore();
    awaitRecovery();
  }

  /** Empties two disks of {@code group}, and trusts {@code image} as the third. */
  void trustImage(String group, SimulatedDisk image) {
    cluster.getNode(group + "-1").restart(new SimulatedDisk());
    cluster.getNode(group + "-2").restart(new SimulatedDisk());
    cluster.getNode(group + "-3").restart(image.createImage());
    simulation.runFor(Duration.ofSeconds(3));
    for (int number = 3; number > 0; number--) {
      trustDiskIfWaiting(group + "-" + number);
    }
  }

  void trustDiskIfWaiting(String nodeId) {
    if (cluster.getNode(nodeId).findUnreadyReason().orElse("").contains("trust-disk")) {
      trustDisk(nodeId, /* startsEmpty= */ false);
    }
  }

  void trustDisk(String nodeId, boolean startsEmpty) {
    simulation.awaitResult(
        operator
            .openChannel(cluster.getNode(nodeId).getAddress())
            .call(
                RaftMethods.TRUST_DISK,
                TrustDiskRequest.newBuilder()
                    .setOperator("ana")
                    .setReason("lost")
                    .setStartsEmpty(startsEmpty)
                    .build(),
                Duration.ofSeconds(5)));
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** Runs until every node serves, and every session has had time for a heartbeat. */
  void awaitRecovery() {
    waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    waitUntil(() -> listRecoveryStates().stream().noneMatch(RecoveryState::getSuspended));
    simulation.runFor(Duration.ofSeconds(15));
  }

  void recoverFromImage(String group, SimulatedDisk image) {
    trustImage(group, image);
    awaitRecovery();
  }

  List<RecoveryState> listRecoveryStates() {
    List<RecoveryState> states = new ArrayList<>();
    for (FencedStore store :
        List.of(cluster.getStores().getTable(), cluster.getStores().getQueue())) {
      for (int shard = 0; shard < store.getShardCount(); shard++) {
        states.add(simulation.awaitResult(store.getRecoveryState(shard)));
      }
    }
    return states;
  }

  /** Checks that writes to cached rows get unused revisions, and that no cached read is stale. */
  void checkCachedRows(Worker<?> worker) {
    ReadThroughCache<Amount> cache = worker.client.getReadThroughCache(AMOUNT, "");
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "row-" + index;
      assertThat(simulation.awaitResult(cache.getAsync(key)).getOrThrow())
          .as("cached read of key=%s", key)
          .isEqualTo(simulation.awaitResult(worker.balances.getAsync(key)).getOrThrow());
      Amount amount = new Amount(++lastAmount);
      long revision = simulation.awaitResult(worker.balances.putAsync(key, amount)).getOrThrow();
      assertThat(seenIds.add(cluster.getStores().getTable().getShard(key) + "/" + revision))
          .as("revision=%d of key=%s is unused", revision, key)
          .isTrue();
      assertThat(simulation.awaitResult(cache.getAsync(key)).getOrThrow()).contains(amount);
      simulation.runFor(Duration.ofMillis(20));
      assertThat(simulation.awaitResult(cache.lookUpAsync(key)).cacheHit()).isTrue();
    }
  }

  /** Checks that new messages get unused IDs, and that they and their follow-ups apply once. */
  void checkMessages(Worker<Payment> worker) {
    String account = "account-" + ++lastAmount;
    for (int index = 0; index < KEY_COUNT; index++) {
      MessageBatch<Payment> batch =
          worker.payments.createBatch(
              List.of(new Payment(account + "-" + index, 1, "")), Duration.ZERO);
      simulation.awaitResult(batch.sendAsync()).getOrThrow();
      assertThat(seenIds.addAll(batch.getMessageIds())).as("the message ID is unused").isTrue();
    }
    QueueConsumer payments =
        worker.payments.consumeAsync(
            OPTIONS,
            message ->
                message.runOnceAsync(
                    message.getValue().account(),
                    transaction -> {
                      transaction.enqueue(worker.receipts, message.getValue());
                      return worker.addToBalance(transaction, message.getValue().account(), 1);
                    }));
    QueueConsumer receipts =
        worker.receipts.consumeAsync(
            OPTIONS,
            message ->
                message.runOnceAsync(
                    message.getValue().account(),
                    transaction ->
                        worker.addToBalance(transaction, message.getValue().account(), 100)));
    // Long enough for the inbox watermarks to pass these messages.
    simulation.runFor(Duration.ofSeconds(20));
    simulation.awaitResult(payments.closeAsync());
    simulation.awaitResult(receipts.closeAsync());
    assertThat(IntStream.range(0, KEY_COUNT).mapToLong(i -> worker.getBalance(account + "-" + i)))
        .as("balances after one payment of 1 and its follow-up of 100")
        .containsOnly(101L);
  }

  /** Stores payment rows in the current write version. */
  void putPaymentRows(Worker<Payment> worker) {
    for (int index = 0; index < KEY_COUNT; index++) {
      simulation
          .awaitResult(worker.client.getTable(DUAL_BUILD).putAsync("payment-" + index, PAYMENT))
          .getOrThrow();
    }
  }

  /** Sends a version 1 row with the header of {@code epoch}, as a paused process would. */
  void commitOldVersion(long epoch) {
    simulation.awaitResult(
        cluster
            .getStores()
            .getTable()
            .commit(
                CommitRequest.newBuilder()
                    .setHeader(RequestHeader.newBuilder().setEpoch(epoch))
                    .setShard(cluster.getStores().getTable().getShard("stale"))
                    .addWrites(
                        RowWrite.newBuilder()
                            .setFormat(FORMAT)
                            .setKey("stale")
                            .setPut(Envelope.newBuilder().setVersion(1)))
                    .build()));
  }

  long getFenceEpoch() {
    return listRecoveryStates().get(0).getFence().getEpoch();
  }

  Phase getPhase() {
    return cluster.getChangeStatus(FORMAT).getChange().getPhase();
  }

  void runUpgrade() {
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    waitUntil(() -> getPhase() == Phase.STABLE);
  }

  void resumeChange() {
    cluster.executeCommand(
        AdminCommand.newBuilder().setResume(ResumeChange.newBuilder().setFormat(FORMAT)));
  }
}
