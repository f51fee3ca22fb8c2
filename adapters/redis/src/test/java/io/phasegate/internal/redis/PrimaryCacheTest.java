package io.phasegate.internal.redis;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.FenceRules;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.harness.servers.FreePorts;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.harness.servers.ReplicatedRedis;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.CachePrimaries.ServerStatus;
import io.phasegate.internal.spi.CachePrimaries.Topology;
import io.phasegate.internal.spi.PrimaryLease;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.PrimaryGrant;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.store.conformance.CacheConformance;
import io.phasegate.store.conformance.StoreFixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A primary and its replica behind an endpoint. Each test makes the coordinator's decisions. */
class PrimaryCacheTest extends CacheConformance {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  private final SystemEnvironment environment = new SystemEnvironment();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>(List.of(environment));
  private ReplicatedRedis servers;
  private PrimaryCache store;
  private PrimaryGrant grant = PrimaryGrant.getDefaultInstance();
  private volatile boolean isTableReachable = true;
  private long startNumber;

  @BeforeEach
  void startCache() throws Exception {
    assumeTrue(
        RedisServer.findExecutable().isPresent() || "true".equals(System.getenv("CI")),
        RedisServer.INSTALL_HINT);
    servers =
        new ReplicatedRedis(directory, ProcessBuilder::start, ReplicatedRedis.Discovery.ENDPOINT);
    resources.push(servers);
    store = openCache(servers.getOptions());
    grantPrimary(/* keepsEntries= */ false);
    installGrant(/* epoch= */ 0);
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Override
  protected CacheStore getStore() {
    return store;
  }

  @Override
  protected FleetState createFence(long epoch, int writeVersion, Integer... liveVersions) {
    FleetState.Builder state = createState(epoch, writeVersion, liveVersions).toBuilder();
    state.getCacheReplicaMapBuilder().putPrimaryGrants(0, grant);
    return state.build();
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw PhasegateException.from(e);
    }
  }

  /** The promoted replica has every entry, token and fence of its primary. */
  @Override
  protected void restartReplica() {
    assertDoesNotThrow(
        () -> {
          servers.attachReplica();
          servers.promoteReplica();
        });
    grantPrimary(/* keepsEntries= */ false);
    installGrant(/* epoch= */ 2);
  }

  @Override
  protected void advanceTime(Duration duration) {
    Futures.createDelay(environment, duration).join();
  }

  @Test
  void keepsEntryThroughHandover() throws Exception {
    writeReplicatedEntry();
    servers.handOver();
    servers.attachReplica();

    Topology topology = awaitResult(store.discoverTopology(0, grant));
    assertThat(topology.primary().previousReplicationId()).isEqualTo(grant.getReplicationId());
    assertThat(topology.otherServers())
        .containsExactly(
            new ServerStatus(
                topology.otherServers().get(0).address(),
                grant.getRunId(),
                /* isPrimary= */ false,
                topology.primary().replicationId(),
                grant.getReplicationId()));
    grantPrimary(/* keepsEntries= */ true);
    installGrant(/* epoch= */ 2);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);
  }

  @Test
  void provesHandoverOfPrimaryThatBeganAsReplica() throws Exception {
    writeReplicatedEntry();
    servers.handOver();
    servers.attachReplica();
    grantPrimary(/* keepsEntries= */ true);
    installGrant(/* epoch= */ 2);

    servers.handOver();
    servers.attachReplica();

    assertThat(awaitResult(store.discoverTopology(0, grant)).otherServers()).hasSize(1);
  }

  @Test
  void provesNoHandoverAfterPrimaryLoadedSnapshotOfItsReplica() throws Exception {
    RedisServer former = servers.getPrimary();
    RedisServer successor = servers.getReplica();
    writeReplicatedEntry();
    // The replica's link then stays up, but leads to a paused server.
    RedisServer relay =
        new RedisServer(
            directory.resolve("relay"),
            "--replicaof",
            "127.0.0.1",
            Integer.toString(former.getPort()),
            "--repl-diskless-sync-delay",
            "0");
    resources.push(relay);
    waitUntil(() -> relay.readInfoField("master_link_status").equals("up"));
    successor.sendCommand("REPLICAOF 127.0.0.1 " + relay.getPort());
    waitUntil(
        () ->
            relay.readInfoField("slave0").contains("state=online")
                && successor.readInfoField("master_link_status").equals("up"));
    relay.sendSignal("STOP");
    awaitResult(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)));

    former.sendCommand("REPLICAOF 127.0.0.1 " + successor.getPort());
    waitUntil(() -> former.readInfoField("master_link_status").equals("up"));
    servers.promoteReplica();
    waitUntil(
        () ->
            former.readInfoField("master_replid").equals(successor.readInfoField("master_replid")));

    assertThat(hasEntry()).as("the successor has the invalidated entry").isTrue();
    assertThat(former.readInfoField("master_replid2")).isEqualTo(grant.getReplicationId());
    assertThat(awaitResult(store.discoverTopology(0, grant)).otherServers()).isEmpty();
  }

  @Test
  void invalidatesKeptEntryBeforeItsGrantIsInstalled() throws Exception {
    writeReplicatedEntry();
    servers.handOver();
    grantPrimary(/* keepsEntries= */ true);

    EntryBatchResponse response =
        awaitResult(
            store.runBatch(
                EntryBatch.newBuilder()
                    .addCommands(createCommand(EntryCommand.Kind.READ))
                    .addCommands(createCommand(EntryCommand.Kind.INVALIDATE))
                    .build()));

    assertThat(response.getRepliesList())
        .extracting(EntryReply::hasFailure)
        .containsExactly(true, false);
    installGrant(/* epoch= */ 2);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
  }

  @Test
  void refusesCallsAfterFailbackThatRestoredInvalidatedEntry() throws Exception {
    writeReplicatedEntry();
    servers.interruptReplication();
    awaitResult(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)));
    servers.promoteReplica();
    servers.attachReplica();
    servers.promoteReplica();

    assertThat(servers.getPrimary().readInfoField("run_id")).isEqualTo(grant.getRunId());
    assertThat(hasEntry()).isTrue();
    assertThat(assertFailure(sendRead(2, 1), ErrorCode.UNAVAILABLE).getMessage())
        .contains("DEPOSED");
    assertFailure(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)), ErrorCode.UNAVAILABLE);
    assertFailure(store.checkGrantedServer(0, grant), ErrorCode.UNAVAILABLE);
  }

  @Test
  void refusesReplyOfDeposedPrimaryOnceLeaseHasEnded() throws Exception {
    writeReplicatedEntry();
    isTableReachable = false;
    servers.promoteReplica();
    advanceTime(PrimaryLease.EXPIRY_WAIT);

    assertThat(assertFailure(sendRead(2, 1), ErrorCode.UNAVAILABLE).getMessage()).contains("lease");
  }

  @Test
  void doesNotInstallEarlierGrantOverLaterOne() {
    grantPrimary(/* keepsEntries= */ false);
    FleetState formerFence = createFence(grant.getGrantEpoch(), 1, 1);
    PrimaryCache formerCache = openCache(servers.getOptions());
    formerCache.adoptState(formerFence);
    PausedInstallation formerLeader = PausedInstallation.start(formerCache);
    grantPrimary(/* keepsEntries= */ false);
    installGrant(grant.getGrantEpoch());

    assertFailure(formerLeader.resume(formerFence, startNumber), ErrorCode.UNAVAILABLE);

    assertFailure(sendRead(formerFence.getEpoch(), 1), ErrorCode.STALE_EPOCH);
  }

  @Test
  void waitsForFirstStateFromSlowTable() {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    FleetState fence = createFence(2, 1, 1);
    PrimaryCache command = openCache(servers.getOptions());
    command
        .getLease()
        .setLeaseStore(
            1,
            request ->
                Futures.createDelay(environment, PrimaryLease.DURATION.multipliedBy(3).dividedBy(4))
                    .thenRun(() -> FenceRules.checkEpoch(fence, request.getHeader())));

    // The table refuses the empty state and then accepts its fence, which outlasts a lease.
    VersionCounts counts =
        awaitResult(
            command.countVersions(
                CountVersionsRequest.newBuilder().setFormat(StoreFixtures.FORMAT).build()));

    assertThat(counts.getRecordCountsMap()).containsExactly(Map.entry(1, 1L));
  }

  @Test
  void removesEntriesOfEarlierGrant() throws Exception {
    writeReplicatedEntry();
    assertThat(hasEntry()).isTrue();
    restartReplica();

    waitUntil(() -> !hasEntry());
  }

  @Test
  void restartsUnfinishedSweepAfterHandover() throws Exception {
    writeReplicatedEntry();
    RedisServer former = servers.getPrimary();
    waitUntil(
        () -> former.sendCommand("HEXISTS phasegate:v1:control incarnation_cursor").equals(":1"));
    String prefix = FunctionCall.getKeyPrefix(StoreFixtures.FORMAT);
    for (String key : List.of("key", "a", "b", "c", "d", "e", "f", "g")) {
      former.sendCommand("HSET " + prefix + key + " incarnation earlier");
    }
    // The last bucket of any hash table.
    former.sendCommand("HSET phasegate:v1:control incarnation_cursor " + Integer.MAX_VALUE);
    servers.handOver();

    grantPrimary(/* keepsEntries= */ true);
    installGrant(/* epoch= */ 2);

    waitUntil(() -> servers.getPrimary().sendCommand("KEYS " + prefix + "*").equals("*0"));
  }

  @Test
  void evictsTableBackedEntriesUnderVolatileLru() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    RedisServer primary = servers.getPrimary();
    primary.sendCommand("CONFIG SET maxmemory-policy volatile-lru");
    primary.sendCommand(
        "CONFIG SET maxmemory "
            + (Long.parseLong(primary.readInfoField("used_memory")) + (4 << 20)));
    EntryBatch read =
        EntryBatch.newBuilder().addCommands(createCommand(EntryCommand.Kind.READ)).build();
    FillToken token = awaitResult(store.runBatch(read)).getToken();

    for (int index = 0; index < 1_000; index++) {
      awaitResult(
          sendCommand(
              createCommand(EntryCommand.Kind.FILL)
                  .setKey(ByteString.copyFromUtf8("row:" + index))
                  .setRevision(1)
                  .addTokens(token)
                  .setEnvelope(createEnvelope(1, "1".repeat(10_000)))));
    }

    assertThat(Long.parseLong(primary.readInfoField("evicted_keys"))).isPositive();
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);
  }

  @Test
  void refusesPrimaryOfOtherCluster() {
    FleetState.Builder state = createFence(2, 1, 1).toBuilder();
    state.getClusterBuilder().setId(7);
    awaitResult(store.raiseFence(RaiseFenceRequest.newBuilder().setState(state).build()));
    PrimaryCache other = openCache(servers.getOptions());
    state.clearCacheReplicaMap().getClusterBuilder().setId(8);
    other.adoptState(state.build());

    assertFailure(
        other.discoverTopology(0, PrimaryGrant.getDefaultInstance()), ErrorCode.CLUSTER_MISMATCH);
  }

  @Test
  void refusesClusterModeReplicaAndPrimaryOfEarlierGroup() throws Exception {
    // The default bus port, 10,000 above the server's, can be out of range.
    RedisServer clustered =
        new RedisServer(
            directory.resolve("clustered"),
            "--cluster-enabled",
            "yes",
            "--cluster-port",
            Integer.toString(FreePorts.allocatePort()));
    resources.push(clustered);
    PrimaryCache cache =
        openCache(
            servers.getOptions(),
            Map.of("uri", clustered.getUri()),
            Map.of("uri", servers.getReplica().getUri()),
            Map.of("uri", servers.getPrimary().getUri()));
    cache.adoptState(createFence(1, 1, 1));

    List<String> expectedReasons =
        List.of("cluster_enabled=1", "is a replica", "also the primary of group=1");
    for (int group = 1; group <= expectedReasons.size(); group++) {
      assertFailure(
          cache.discoverTopology(group, PrimaryGrant.getDefaultInstance()),
          ErrorCode.FAILED_PRECONDITION);
      assertThat(
              assertFailure(cache.checkHealth(group), ErrorCode.FAILED_PRECONDITION).getMessage())
          .contains(expectedReasons.get(group - 1));
    }
  }

  @Test
  void namesInvalidSetting() {
    assertThatThrownBy(() -> openCache())
        .hasMessageContaining("cache.options.primaries must be a list");
    assertThatThrownBy(
            () -> openCache(Map.of("uri", "redis://a", "sentinel", List.of("redis://b"))))
        .hasMessageContaining("primaries[0] must have the setting uri");
    assertThatThrownBy(
            () -> openCache(Map.of("uri", "redis://a", "sentinels", List.of("secret@b:1"))))
        .hasMessageContaining("primaries[0].sentinels[0]")
        .hasMessageNotContaining("secret");
  }

  private void writeReplicatedEntry() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    servers.attachReplica();
  }

  private boolean hasEntry() throws IOException {
    String key = FunctionCall.getKeyPrefix(StoreFixtures.FORMAT) + "key";
    return servers.getPrimary().sendCommand("EXISTS " + key).equals(":1");
  }

  /** The grants have epochs of their own, above those of the suite's fences. */
  private void grantPrimary(boolean keepsEntries) {
    ServerStatus primary = awaitResult(store.discoverTopology(0, grant)).primary();
    long epoch = grant.getGrantEpoch() + 100;
    grant =
        PrimaryGrant.newBuilder()
            .setMode(PrimaryGrant.Mode.ACTIVE)
            .setChangeEpoch(epoch)
            .setGrantEpoch(epoch)
            .setKeptGrantEpoch(keepsEntries ? grant.getGrantEpoch() : 0)
            .setAddress(primary.address())
            .setRunId(primary.runId())
            .setReplicationId(primary.replicationId())
            .build();
    store.adoptState(createFence(epoch, 1, 1));
  }

  private void installGrant(long epoch) {
    awaitResult(
        store.restoreFence(
            0,
            () ->
                CompletableFuture.completedFuture(
                    new ReplicaStart(createFence(epoch, 1, 1), ++startNumber))));
  }

  private void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(deadlineNanos - System.nanoTime()).as("remaining time").isPositive();
      advanceTime(Duration.ofMillis(10));
    }
  }

  private PrimaryCache openCache(Map<?, ?>... groups) {
    JsonNode options = new ObjectMapper().valueToTree(Map.of("primaries", groups));
    PrimaryCache cache =
        (PrimaryCache)
            new RedisProvider()
                .openStore(
                    StoreKind.CACHE,
                    new StoreConfig("redis", 1, 1, List.of(), options),
                    environment);
    resources.push(cache);
    cache
        .getLease()
        .setLeaseStore(
            1, request -> isTableReachable ? CompletableFuture.allOf() : new CompletableFuture<>());
    return cache;
  }
}
