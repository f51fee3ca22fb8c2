package io.phasegate.internal.redis;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.WriteOrder;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.store.conformance.CacheConformance;
import io.phasegate.store.conformance.StoreFixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RedisCacheTest extends CacheConformance {
  /** KEPT_RECORD_COUNT of replica.lua. */
  private static final int HISTORY_RECORD_COUNT = 32;

  private static final int MAX_HISTORY_RECORD_COUNT = 1_024;
  private static final ConditionFactory POLLING =
      await()
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(2))
          .atMost(Duration.ofMinutes(1));

  @TempDir Path directory;
  private final SystemEnvironment environment = new SystemEnvironment();
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(environment));
  private RedisServer server;
  private RedisServer peer;
  private CacheStore store;
  private long startNumber;

  @BeforeEach
  void startCache() throws Exception {
    assumeTrue(
        RedisServer.findExecutable().isPresent() || "true".equals(System.getenv("CI")),
        RedisServer.INSTALL_HINT);
    server = startServer();
    peer = startServer();
    RedisServer secondPeer = startServer();
    store = openCache(server.getUri(), peer.getUri(), secondPeer.getUri());
    // A copy fails while a peer has no fence, and only the next restoreFence repeats it.
    installFirstFence(0, server, /* expectedHealth= */ "which failed");
    installFirstFence(1, peer, /* expectedHealth= */ "which failed");
    installFirstFence(2, secondPeer, /* expectedHealth= */ "healthy");
  }

  /** Returns once the copy, the trim and the sweep have ended, so that no test races with them. */
  private void installFirstFence(int shard, RedisServer target, String expectedHealth) {
    restoreFence(shard, FleetState.getDefaultInstance());
    for (String field : List.of("eviction_count", "incarnation_cursor")) {
      waitUntilReplyEquals(target, "HEXISTS phasegate:v1:control " + field, ":1");
    }
    POLLING.untilAsserted(() -> assertThat(getHealth(shard)).contains(expectedHealth));
  }

  @AfterEach
  void closeResources() throws Exception {
    Collections.reverse(resources);
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Override
  protected CacheStore getStore() {
    return store;
  }

  @Override
  protected <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw PhasegateException.from(e);
    }
  }

  @Override
  protected void restartReplica() {
    restartFromSnapshot();
    restoreLostFence(createState(2, 1, 1));
  }

  @Override
  protected void advanceTime(Duration duration) {
    CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(duration.toMillis(), TimeUnit.MILLISECONDS))
        .join();
  }

  @Test
  void ignoresEntriesAndFenceOfOldSnapshot() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(1, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("SAVE")).isEqualTo("+OK");
    awaitResult(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)));
    raiseFence(2, 1, 1);
    server.restart();
    advanceTime(Duration.ofMillis(200));
    assertFailure(
        store.raiseFence(RaiseFenceRequest.newBuilder().setState(createState(1, 1, 1)).build()),
        ErrorCode.UNAVAILABLE);
    assertFailure(sendRead(1, 1), ErrorCode.UNAVAILABLE);
    restoreLostFence(createState(2, 1, 1));
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
  }

  @Test
  void keepsEntriesOfRetiredServerThatItsCoordinatorStillUses() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(1, "key", createEnvelope(1, "1")));
    long revision = awaitResult(sendRead(1, 1)).getRevision();
    List<String> servers = List.of(server.getUri());

    FormerServers.retireServers(servers, /* clusterId= */ 7, List.of(), environment);
    assertThat(awaitResult(sendRead(1, 1)).getRevision()).as("another cluster").isEqualTo(revision);
    assertThat(FormerServers.retireServers(servers, /* clusterId= */ 0, List.of(), environment))
        .isEmpty();
    assertFailure(sendRead(1, 1), ErrorCode.UNAVAILABLE);

    restoreFence(0, createState(2, 1, 1));
    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isNotZero().isEqualTo(revision);
  }

  @Test
  void doesNotRestoreFenceThatWasReadBeforeAnotherRestart() throws Exception {
    server.sendCommand("FLUSHALL");
    PausedInstallation installation = PausedInstallation.start(store);
    server.restart();
    advanceTime(Duration.ofMillis(200));
    assertFailure(installation.resume(createState(1, 1, 1), ++startNumber), ErrorCode.UNAVAILABLE);
    assertFailure(sendRead(1, 1), ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FLUSHALL", "DEL phasegate:v1:control"})
  void doesNotRestoreFenceThatWasReadBeforeLaterOneWasLost(String lossCommand) throws Exception {
    server.sendCommand(lossCommand);
    PausedInstallation formerLeader = PausedInstallation.start(openCache(server.getUri()));
    long formerStartNumber = ++startNumber;
    restoreFence(0, createState(2, 1, 1));
    server.sendCommand(lossCommand);
    PausedInstallation successor = PausedInstallation.start(store);

    formerLeader
        .resume(createState(1, 1, 1), formerStartNumber)
        .exceptionally(error -> null)
        .join();

    assertFailure(writeRecord(1, "key", createEnvelope(1, "1")), ErrorCode.UNAVAILABLE);
    awaitResult(successor.resume(createState(2, 1, 1), ++startNumber));
    assertFailure(writeRecord(1, "key", createEnvelope(1, "1")), ErrorCode.STALE_EPOCH);
  }

  @Test
  void installsFenceOfFirstAttemptAfterSecondHasBegun() throws Exception {
    server.sendCommand("FLUSHALL");
    PausedInstallation firstAttempt = PausedInstallation.start(store);
    PausedInstallation.start(store);

    awaitResult(firstAttempt.resume(createState(2, 1, 1), ++startNumber));

    assertFailure(sendRead(1, 1), ErrorCode.STALE_EPOCH);
  }

  /** The session has the run ID that a connection through a reconnecting proxy would keep. */
  @Test
  void refusesCallOfSessionThatOutlivedServerProcess() throws Exception {
    raiseFence(1, 1, 1);
    RedisURI uri = RedisURI.create(server.getUri());
    try (RedisClient client = RedisClient.create()) {
      String oldRunId =
          new ServerConnection(client, uri, environment, new ServerRegistry()).getRunId().join();
      restartFromSnapshot();
      ServerConnection connection =
          new ServerConnection(client, uri, environment, new ServerRegistry());
      FunctionCall call = new FunctionCall("inspect_entry").addKey(StoreFixtures.FORMAT, "key");
      FleetState fence = createState(1, 1, 1);
      assertThat(awaitResult(connection.callFunction(call, fence)).readText())
          .isEqualTo("UNFENCED");

      assertFailure(
          connection.callFunction(
              connection
                  .getSession()
                  .thenApply(
                      session -> new ServerConnection.Session(session.connection(), oldRunId)),
              call,
              fence),
          ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void convertsEntryOnceForItsGroup() {
    raiseFence(2, 1, 1, 2);
    EntryCommand.Builder write =
        createCommand(EntryCommand.Kind.SET)
            .setRevision(7)
            .setEnvelope(createEnvelope(1, "1"))
            .setOrder(WriteOrders.createOrder(0, startNumber, 1));
    IntStream.range(0, 3)
        .forEach(shard -> assertThat(sendToShard(shard, write).getApplied()).isTrue());
    raiseFence(3, 2, 1, 2);
    List<ConvertRequest> conversions = prepareConversions(3, 2);
    assertThat(conversions).hasSize(3);
    assertThat(countRecords()).containsExactly(Map.entry(1, 3L));

    assertThat(sendConversions(conversions.subList(0, 1))).isEqualTo(1);

    assertThat(countRecords()).containsExactly(Map.entry(2, 3L));
  }

  @Test
  void missesAfterControlHashIsEvicted() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(1, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("DEL phasegate:v1:control")).isEqualTo(":1");
    assertFailure(sendRead(1, 1), ErrorCode.UNAVAILABLE);
    restoreLostFence(createState(1, 1, 1));
    assertThat(awaitResult(sendRead(1, 1)).getRevision()).isZero();
  }

  @Test
  void readsAndReplacesEntryOfFirstRelease() throws Exception {
    raiseFence(1, 1, 1);
    Envelope envelope = createEnvelope(1, "1");
    awaitResult(writeRecord(1, "key", envelope));
    String entry = FunctionCall.getKeyPrefix(StoreFixtures.FORMAT) + "key";
    String entryFields =
        "incarnation 0000000000000001 revision 0000000000000005 order 7 write_counter 7";
    assertThat(server.sendCommand("HSET " + entry + " " + entryFields)).isEqualTo(":2");
    assertThat(server.sendCommand("HDEL " + entry + " write_order")).isEqualTo(":1");
    server.sendCommand("HSET phasegate:v1:control incarnation 0000000000000001");
    assertThat(server.sendCommand("HDEL phasegate:v1:control start_number highest_start_number"))
        .isEqualTo(":2");

    assertThat(awaitResult(sendRead(1, 1)).getEnvelope()).isEqualTo(envelope.toByteString());
    awaitResult(writeRecord(1, "key", envelope));
    assertThat(awaitResult(sendRead(1, 1)).getRevision()).isEqualTo(1);
  }

  @Test
  void raisesOrderOfUnwrittenKeyInWrittenSlotOnlyAfterFilterIsEvicted() throws Exception {
    raiseFence(1, 1, 1);
    WriteOrder startOrder = awaitResult(sendRead(1, 1)).getOrder();
    overflowHistoryOfSlot(/* epoch= */ 1);
    assertThat(awaitResult(sendRead(1, 1)).getOrder()).isEqualTo(startOrder);

    assertThat(server.sendCommand("DEL phasegate:v1:written")).isEqualTo(":1");
    awaitResult(writeRecord(1, "other", createEnvelope(1, "1")));

    assertThat(awaitResult(sendRead(1, 1)).getOrder().getSequence()).isPositive();
  }

  @Test
  void reportsDeleteUntilItLeavesHistoryOfItsSlot() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(
        sendCommand(
            createCommand(EntryCommand.Kind.DELETE)
                .setWriterVersion(0)
                .setOrder(WriteOrders.createOrder(0, startNumber, 1))));
    assertThat(awaitResult(sendRead(2, 1)).getDeleted()).isTrue();

    overflowHistoryOfSlot(/* epoch= */ 2);

    assertThat(awaitResult(sendRead(2, 1)).getDeleted()).isFalse();
  }

  @Test
  void storesEntryOfEvictedKeyAfterLaterWriteOfItsSlot() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("DEL phasegate:v1:entry:cart:key")).isEqualTo(":1");
    WriteOrder order =
        awaitResult(sendCommand(createCommand(EntryCommand.Kind.RESERVE))).getReservedOrder();
    overflowHistoryOfSlot(/* epoch= */ 2);
    EntryCommand.Builder write =
        createCommand(EntryCommand.Kind.SET)
            .setRevision(5)
            .setOrder(order)
            .setEnvelope(createEnvelope(1, "2"));

    assertThat(awaitResult(sendCommand(write)).getApplied()).isTrue();
    assertThat(server.sendCommand("PTTL phasegate:v1:entry:cart:key")).isEqualTo(":-1");

    server.sendCommand("DEL phasegate:v1:entry:cart:key");
    assertThat(awaitResult(sendCommand(write)).getApplied()).isFalse();
  }

  @Test
  void invalidatesAndRaisesFenceOnFullServer() throws Exception {
    raiseFence(1, 1, 1);
    awaitResult(writeRecord(1, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("CONFIG SET maxmemory 1")).isEqualTo("+OK");
    assertFailure(writeRecord(1, "other", createEnvelope(1, "1")), ErrorCode.OVERLOADED);
    awaitResult(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)));
    raiseFence(2, 1, 1);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
  }

  @Test
  void removesTableBackedEntriesWhoseKeysWereReplaced() throws Exception {
    raiseFence(2, 1, 1);
    FleetState.Builder state = createState(3, 1, 1).toBuilder().putPrefixKeyEpochs("[a]", 3);
    state.addCacheBindingsBuilder().setCacheFormat(FORMAT).setKeyPrefix("[a]");
    String currentKey = BoundKeys.createCacheKey(state.build(), "[a]", "row");
    fillEntries(List.of("[a]row", currentKey, "another"));
    awaitResult(writeRecord(2, "[a]set", createEnvelope(1, "1")));
    assertThat(countVersions(0).getRecomputableCountsMap()).containsEntry(1, 3L);

    awaitResult(store.raiseFence(createFenceRequest(0, state.build())));

    // Only the coordinator's next call starts a sweep again that has failed or found one running.
    String existenceQuery = "EXISTS phasegate:v1:entry:" + FORMAT + ":[a]row";
    for (int attemptCount = 0;
        attemptCount < 600 && !server.sendCommand(existenceQuery).equals(":0");
        attemptCount++) {
      restoreFence(0, state.build());
      advanceTime(Duration.ofMillis(100));
    }
    assertThat(server.sendCommand(existenceQuery)).isEqualTo(":0");
    assertThat(countVersions(0).getRecomputableCountsMap()).containsEntry(1, 2L);
    assertThat(countRecords()).containsEntry(1, 1L);
  }

  @Test
  void completesWriteForReaderOnFullServer() throws Exception {
    raiseFence(2, 1, 1);
    assertThat(server.sendCommand("CONFIG SET maxmemory 1")).isEqualTo("+OK");

    awaitResult(
        sendCommand(
            createCommand(EntryCommand.Kind.SET)
                .setIsRepetition(true)
                .setRevision(5)
                .setOrder(WriteOrders.createOrder(0, startNumber, 9))
                .setEnvelope(createEnvelope(1, "5"))));

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(5);
  }

  @Test
  void runsReadOfBatchWhoseWriteFullServerRefuses() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("CONFIG SET maxmemory 1")).isEqualTo("+OK");

    List<EntryReply> replies = sendWriteAndRead();

    assertThat(replies.get(0).getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(replies.get(1).getRevision()).isEqualTo(1);
  }

  @Test
  void refusesBatchAfterAnotherProcessRaisesFence() {
    raiseFence(2, 1, 1);
    assertThat(sendWriteAndRead().get(1).getRevision()).isEqualTo(5);

    awaitResult(openCache(server.getUri()).raiseFence(createFenceRequest(0, createState(3, 1, 1))));

    assertThat(sendWriteAndRead())
        .extracting(reply -> reply.getFailure().getCode())
        .containsExactly(ErrorCode.STALE_EPOCH, ErrorCode.STALE_EPOCH);
  }

  private List<EntryReply> sendWriteAndRead() {
    return awaitResult(
            store.runBatch(
                EntryBatch.newBuilder()
                    .addCommands(
                        createCommand(EntryCommand.Kind.SET)
                            .setRevision(5)
                            .setOrder(WriteOrders.createOrder(0, startNumber, 9))
                            .setEnvelope(createEnvelope(1, "5")))
                    .addCommands(createCommand(EntryCommand.Kind.READ))
                    .build()))
        .getRepliesList();
  }

  @Test
  void connectsToFullServerThatLacksScripts() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    assertThat(server.sendCommand("CONFIG SET maxmemory 1")).isEqualTo("+OK");
    store = openCache(server.getUri());

    for (int flushCount = 0; flushCount < 2; flushCount++) {
      assertThat(server.sendCommand("SCRIPT FLUSH")).isEqualTo("+OK");
      assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);
    }
  }

  @Test
  void replacesConnectionThatAnswersNothing() throws Exception {
    raiseFence(2, 1, 1);
    long lastClientId = Long.parseLong(server.sendCommand("CLIENT ID").substring(1));
    assertThat(server.sendCommand("CLIENT PAUSE 60000 WRITE")).isEqualTo("+OK");
    assertFailure(sendRead(2, 1), ErrorCode.TIMEOUT);
    assertThat(server.sendCommand("CLIENT UNPAUSE")).isEqualTo("+OK");

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();

    for (long clientId = 1; clientId <= lastClientId; clientId++) {
      assertThat(server.sendCommand("CLIENT KILL ID " + clientId)).isEqualTo(":0");
    }
  }

  @Test
  void reportsTimeoutForEveryCallOnStalledConnection() throws Exception {
    raiseFence(2, 1, 1);
    assertThat(server.sendCommand("CLIENT PAUSE 60000 WRITE")).isEqualTo("+OK");
    var firstRead = sendRead(2, 1);
    Thread.sleep(300);
    var secondRead = sendRead(2, 1);

    assertFailure(firstRead, ErrorCode.TIMEOUT);
    assertFailure(secondRead, ErrorCode.TIMEOUT);
    assertThat(server.sendCommand("CLIENT UNPAUSE")).isEqualTo("+OK");
  }

  @Test
  void worksWithDocumentedAclAndNamesMissingPermission() throws Exception {
    String aclCommand =
        Files.readAllLines(Path.of("../../docs/redis.md")).stream()
            .filter(line -> line.startsWith("ACL SETUSER"))
            .findFirst()
            .orElseThrow();
    assertThat(server.sendCommand(aclCommand)).isEqualTo("+OK");
    server.sendCommand("FLUSHALL");
    String uri = server.getUri().replace("//", "//phasegate:password@");
    store = openCache(uri);
    restoreFence(0, createState(2, 1, 1));

    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    assertThat(countVersions(0).getRecordCountsMap()).containsEntry(1, 1L);
    awaitResult(sendCommand(createCommand(EntryCommand.Kind.INVALIDATE)));
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
    awaitResult(store.announceSession(0, MemberIdentity.newBuilder().setSessionId(1).build()));
    assertThat(awaitResult(store.drainAnnouncedSessions(0))).hasSize(1);

    server.sendCommand("ACL SETUSER phasegate -pexpire");
    assertThatThrownBy(() -> openCache(uri)).hasMessageEndingWith("phasegate:*: pexpire");
  }

  /** In Danish, "aa" sorts after "z". */
  @Test
  void ordersWritesWhateverLocaleServerHas() throws Exception {
    Path localeDirectory = Files.createDirectory(directory.resolve("locale"));
    Process compiler =
        new ProcessBuilder(
                "localedef",
                "-i",
                "da_DK",
                "-f",
                "UTF-8",
                localeDirectory.resolve("da_DK.UTF-8").toString())
            .start();
    assumeTrue(
        compiler.waitFor() == 0 || Boolean.parseBoolean(System.getenv("CI")),
        "the package locales is not installed");
    assertThat(compiler.exitValue()).as("the exit code of localedef").isZero();
    server =
        new RedisServer(
            directory.resolve("danish"),
            builder -> {
              builder
                  .environment()
                  .putAll(Map.of("LOCPATH", localeDirectory.toString(), "LC_ALL", "da_DK.UTF-8"));
              return builder.start();
            },
            List.of());
    resources.add(server);
    assertThat(server.sendCommand("EVAL \"return 'aa' > 'ab'\" 0")).isEqualTo(":1");
    store = openCache(server.getUri());
    restoreFence(0, createState(2, 1, 1));

    for (int sequence = 0xa0; sequence < 0xb0; sequence++) {
      awaitResult(
          sendCommand(
              createCommand(EntryCommand.Kind.SET)
                  .setRevision(sequence)
                  .setOrder(WriteOrders.createOrder(0, startNumber, sequence))
                  .setEnvelope(createEnvelope(1, "1"))));
      assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(sequence);
    }
  }

  @Test
  void refusesConfigurationThatCouldRestoreInvalidatedEntry() throws Exception {
    String replicaUri =
        startServer("--replicaof", "127.0.0.1", server.getUri().replaceAll(".*:", "")).getUri();
    assertThatThrownBy(() -> openCache(replicaUri)).hasMessageContaining("replication");
    String uri = startServer().getUri();
    assertThatThrownBy(() -> openCache(uri, uri + "/1", uri + "/2"))
        .hasMessageContaining("listed twice");
    assertThatThrownBy(() -> openCache(uri, replicaUri)).hasMessageContaining("1 or 3");
    assertThatThrownBy(() -> openCache(uri.replace("redis://", "redis-sentinel://secret@")))
        .hasMessageContaining("Sentinel")
        .hasMessageNotContaining("secret");
    Address address = new Address("localhost", 1);
    assertThatThrownBy(
            () ->
                ServerRequirements.checkServer(
                    address,
                    ServerInfo.parseInfo("redis_version:7.2.0\nrun_id:a\ncluster_enabled:1")))
        .hasMessageContaining("cluster_enabled=1");
    assertThatThrownBy(
            () ->
                ServerRequirements.checkServer(
                    address, ServerInfo.parseInfo("redis_version:6.2.0\nrun_id:a")))
        .hasMessageContaining("version=6.2.0");
  }

  @Test
  void refusesReplicaThatWasPromotedWhileItsPrimaryServes() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    RedisServer promoted =
        startServer("--replicaof", "127.0.0.1", server.getUri().replaceAll(".*:", ""));
    assertThat(promoted.sendCommand("REPLICAOF NO ONE")).isEqualTo("+OK");

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);
    assertThatThrownBy(() -> openCache(promoted.getUri())).hasMessageContaining("promoted");
  }

  @Test
  void refusesProcessWhoseServersDifferFromThoseOfCoordinator() {
    raiseFence(2, 1, 1);
    FleetState.Builder state = createState(2, 1, 1).toBuilder();
    state.getClusterBuilder().setCacheServersDigest(store.getServersDigest());
    store.adoptState(state.build());
    awaitResult(sendRead(2, 1));

    state.getClusterBuilder().setCacheServersDigest(openCache(peer.getUri()).getServersDigest());
    store.adoptState(state.build());

    assertFailure(sendRead(2, 1), ErrorCode.CLUSTER_MISMATCH);
  }

  @Test
  void acceptsPrimaryDuringBackupAndAfterLoadingItsSnapshot() {
    String info =
        """
        redis_version:7.0.15
        run_id:a
        role:master
        connected_slaves:1
        slave0:ip=127.0.0.1,port=0,state=wait_bgsave,offset=0,lag=0
        second_repl_offset:1409
        total_net_repl_input_bytes:0
        """;

    assertThatCode(
            () ->
                ServerRequirements.checkFixedServer(
                    new Address("localhost", 1), ServerInfo.parseInfo(info)))
        .doesNotThrowAnyException();
  }

  @Test
  void keepsEntriesOfEarlierReleaseAndMakesItsEpochUnusable() throws Exception {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    server.sendCommand("HDEL phasegate:v1:control minimum_epoch");
    server.sendCommand("HSET phasegate:v1:control epoch 2");

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);

    assertThat(server.sendCommand("HINCRBY phasegate:v1:control epoch 0"))
        .contains("not an integer");
  }

  @Test
  void refusesServerThatIsListedTwiceAndWasDownAtStart() throws Exception {
    peer.kill();
    store = openCache(server.getUri(), peer.getUri(), peer.getUri() + "/1");
    peer.restart();
    advanceTime(Duration.ofMillis(200));

    awaitResult(store.checkLink(1));

    assertFailure(store.checkLink(2), ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void namesInvalidGroup() {
    String uri = server.getUri();
    assertThatThrownBy(this::openGroups).hasMessageContaining("exactly one setting");
    assertThatThrownBy(() -> openGroups(List.of(uri), List.of(uri, uri)))
        .hasMessageContaining("groups[1] must be a list of 1 or 3");
    assertThatThrownBy(() -> openGroups(List.of(uri), List.of(uri, uri, uri)))
        .hasMessageContaining("groups[1] has serverCount=3");
    assertThatThrownBy(() -> openGroups(List.of(uri), List.of("secret")))
        .hasMessageContaining("groups[1][0]")
        .hasMessageNotContaining("secret");
    assertThatThrownBy(() -> openGroups(List.of(uri), List.of(uri)))
        .hasMessageContaining("listed twice");
  }

  @Test
  void refusesFenceInvalidationAndReadOfAnotherCluster() {
    awaitResult(store.raiseFence(createFenceRequest(0, createClusterState(2, 7))));
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));
    CacheStore otherCache = openCache(server.getUri());

    assertFailure(
        otherCache.raiseFence(createFenceRequest(0, createClusterState(9, 8))),
        ErrorCode.CLUSTER_MISMATCH);
    assertFailure(otherCache.checkHealth(0), ErrorCode.CLUSTER_MISMATCH);
    EntryCommand.Builder invalidation = createCommand(EntryCommand.Kind.INVALIDATE);
    invalidation.getHeaderBuilder().setClusterId(8);
    assertFailure(sendCommand(invalidation), ErrorCode.CLUSTER_MISMATCH);
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(1);
  }

  @Test
  void refusesReadAfterAnotherClusterRestoresFenceOfSameEpoch() throws Exception {
    awaitResult(store.raiseFence(createFenceRequest(0, createClusterState(2, 7))));
    server.sendCommand("FLUSHALL");
    awaitResult(
        openCache(server.getUri())
            .restoreFence(
                0,
                () ->
                    CompletableFuture.completedFuture(
                        new ReplicaStart(createClusterState(2, 8), 1))));

    EntryCommand.Builder read = createCommand(EntryCommand.Kind.READ);
    read.getHeaderBuilder().setClusterId(7);
    assertFailure(sendCommand(read), ErrorCode.CLUSTER_MISMATCH);
  }

  @Test
  void refusesReadOfNewGenerationUntilEntriesAreDropped() {
    raiseFence(2, 1, 1);
    awaitResult(writeRecord(2, "key", createEnvelope(1, "1")));

    assertFailure(
        sendCommand(createCommand(EntryCommand.Kind.READ).setGeneration(1)), ErrorCode.UNAVAILABLE);
  }

  @Test
  void copiesEntryWithItsTtlOnlyOnceItHasWriteVersion() throws Exception {
    IntStream.range(0, 3)
        .forEach(
            shard ->
                awaitResult(store.raiseFence(createFenceRequest(shard, createState(2, 1, 1, 2)))));
    EntryCommand.Builder write =
        createCommand(EntryCommand.Kind.SET)
            .setRevision(5)
            .setTtlMillis(3_600_000)
            .setOrder(WriteOrders.createOrder(0, startNumber, 1))
            .setEnvelope(createEnvelope(1, "1"));
    FleetState switched = createState(3, 2, 1, 2);
    for (int shard = 1; shard < 3; shard++) {
      assertThat(sendToShard(shard, write).getApplied()).isTrue();
      awaitResult(store.raiseFence(createFenceRequest(shard, switched)));
    }
    server.sendCommand("FLUSHALL");

    waitUntilHealthContains(switched, "waits for the backfill");
    assertThat(countVersions(0).getRecordCountsMap()).isEmpty();
    Envelope converted = createEnvelope(2, "1");
    write.setKind(EntryCommand.Kind.CONVERT).setExpectedVersion(1).setEnvelope(converted);
    write.getHeaderBuilder().setEpoch(3);
    sendToShard(2, write);
    waitUntilHealthContains(switched, "healthy");

    assertThat(awaitResult(sendRead(3, 2)).getEnvelope()).isEqualTo(converted.toByteString());
    assertThat(Long.parseLong(server.sendCommand("PTTL phasegate:v1:entry:cart:key").substring(1)))
        .isBetween(1L, 3_600_000L);
  }

  @Test
  void copiesNoEntryThatStartedServerHasDeleted() throws Exception {
    FleetState state = createState(2, 1, 1);
    EntryCommand.Builder write =
        createCommand(EntryCommand.Kind.SET)
            .setRevision(5)
            .setOrder(WriteOrders.createOrder(0, startNumber, 1))
            .setEnvelope(createEnvelope(1, "1"));
    for (int shard = 1; shard < 3; shard++) {
      awaitResult(store.raiseFence(createFenceRequest(shard, state)));
      assertThat(sendToShard(shard, write).getApplied()).isTrue();
    }
    server.sendCommand("FLUSHALL");
    assertThat(peer.sendCommand("CLIENT PAUSE 60000 WRITE")).isEqualTo("+OK");
    restoreFence(0, state);
    EntryCommand.Builder delete =
        createCommand(EntryCommand.Kind.DELETE)
            .setWriterVersion(0)
            .setOrder(WriteOrders.createOrder(0, startNumber, 2));
    assertThat(sendToShard(0, delete).getApplied()).isTrue();
    peer.sendCommand("CLIENT UNPAUSE");

    waitUntilHealthContains(state, "healthy");

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
    assertThat(sendToShard(1, write.setRevision(6)).getApplied()).isFalse();
  }

  @Test
  void completesCopyAfterOnePeerMissedDelete() throws Exception {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    IntStream.range(0, 3).forEach(shard -> sendToShard(shard, createWrite(1)));
    // The peer has applied a later write of the key, which has expired.
    sendToShard(1, createWrite(2));
    peer.sendCommand("DEL phasegate:v1:entry:cart:key");

    server.sendCommand("FLUSHALL");
    waitUntilHealthContains(state, "healthy");

    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isZero();
  }

  @Test
  void repairsMissedEntryAndRevokesWriteThatOnlyItsServerHadApplied() throws Exception {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    waitUntilHealthContains(state, "healthy");
    IntStream.range(1, 3).forEach(shard -> sendToShard(shard, createWrite(1)));
    assertThat(sendToShard(0, createWrite(2)).getApplied()).isTrue();
    server.sendCommand("DEL phasegate:v1:entry:cart:key");

    waitForRepair(state, /* expectedRevision= */ 1);

    assertThat(sendToShard(1, createWrite(2)).getApplied()).isFalse();
    assertThat(sendToShard(1, createWrite(3)).getApplied()).isTrue();
  }

  @Test
  void repairsMissedEntryThatReachesSecondPeerAfterAPass() {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    waitUntilHealthContains(state, "healthy");
    sendToShard(1, createWrite(1));
    for (int pollCount = 0; pollCount < 40; pollCount++) {
      restoreFence(0, state);
      advanceTime(Duration.ofMillis(100));
    }

    sendToShard(2, createWrite(1));

    waitForRepair(state, /* expectedRevision= */ 1);
  }

  @Test
  void copiesEntryThatOnePeerHasJustMissed() throws Exception {
    missWriteOnPeer(/* laterKeyCount= */ HISTORY_RECORD_COUNT);

    assertThat(readRevisionAfterRestart()).isEqualTo(2);
  }

  @Test
  void copiesEntryThatOnePeerMissedBeforeManyOtherWrites() throws Exception {
    missWriteOnPeer(/* laterKeyCount= */ 10 * HISTORY_RECORD_COUNT);

    assertThat(readRevisionAfterRestart()).isEqualTo(2);
  }

  @Test
  void reportsBoundBelowMissedWriteSoThatTwoServersCanAnswer() throws Exception {
    missWriteOnPeer(/* laterKeyCount= */ 1);

    assertThat(sendToShard(1, createCommand(EntryCommand.Kind.READ)).getOrder())
        .isEqualTo(createWrite(1).getOrder());
  }

  @Test
  void provesMissedWriteAfterManyOtherWrites() throws Exception {
    missWriteOnPeer(/* laterKeyCount= */ 10 * HISTORY_RECORD_COUNT);

    assertThat(sendToShard(1, createCommand(EntryCommand.Kind.READ)).getOrder().getSequence())
        .isLessThan(2);
  }

  @Test
  void copiesNoEntryWhoseReplacementHasLeftHistory() throws Exception {
    raiseAllFences(createState(2, 1, 1));
    IntStream.range(0, 3).forEach(shard -> sendToShard(shard, createWrite(1)));
    IntStream.range(0, 2).forEach(shard -> sendToShard(shard, createWrite(2)));
    peer.sendCommand("DEL phasegate:v1:entry:cart:key");
    writeOtherKeysOfSlotToPeer(2 * HISTORY_RECORD_COUNT);
    waitForTrimOfPeer();

    assertThat(sendToShard(1, createWrite(1)).getApplied()).isFalse();
    assertThat(readRevisionAfterRestart()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"never written", "absent", "expires"})
  void provesMissedWriteAfterTrimWhileOneServerIsDown(String earlierEntry) throws Exception {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    IntStream.range(1, 3).forEach(shard -> waitUntilHealthContains(shard, state, "healthy"));
    if (!earlierEntry.equals("never written")) {
      sendToShard(1, createWrite(1).setTtlMillis(3_600_000));
    }
    if (earlierEntry.equals("absent")) {
      peer.sendCommand("DEL phasegate:v1:entry:cart:key");
    }
    IntStream.of(0, 2).forEach(shard -> sendToShard(shard, createWrite(2)));
    server.kill();
    // Without the filter, a key that was never written has the bound of its slot.
    peer.sendCommand("DEL phasegate:v1:written");

    for (int round = 0; round < 2; round++) {
      writeOtherKeysOfSlotToPeer(3 * HISTORY_RECORD_COUNT, /* firstSequence= */ 3 + 1000L * round);
      waitForTrimOfPeer();
    }

    peer.sendCommand("DEL phasegate:v1:entry:cart:key");
    assertThat(sendToShard(1, createCommand(EntryCommand.Kind.READ)).getOrder().getSequence())
        .isLessThan(2);
    server.restart();
    assertThat(readRevisionAfterRestart()).isEqualTo(2);
  }

  @Test
  void revokesDelayedWriteThatTrimmedBoundWouldHide() throws Exception {
    raiseAllFences(createState(2, 1, 1));
    writeOtherKeysOfSlotToPeer(2 * HISTORY_RECORD_COUNT);

    waitForTrimOfPeer();

    assertThat(
            IntStream.of(0, 2).allMatch(shard -> sendToShard(shard, createWrite(1)).getApplied()))
        .isFalse();
  }

  @Test
  void refusesNewKeyOfFullHistoryUntilItIsTrimmed() throws Exception {
    raiseAllFences(createState(2, 1, 1));
    writeOtherKeysOfSlotToPeer(MAX_HISTORY_RECORD_COUNT);

    assertThatThrownBy(() -> sendToShard(1, createWrite(2_000)))
        .hasMessageContainingAll("OVERLOADED", "history is full");
    writeOtherKeysOfSlotToPeer(/* keyCount= */ 1, /* firstSequence= */ 2_001);
    waitForTrimOfPeer();

    assertThat(sendToShard(1, createWrite(2_002)).getApplied()).isTrue();
  }

  @Test
  void dropsRecordsByItselfWithoutPeers() throws Exception {
    server.sendCommand("FLUSHALL");
    store = openCache(server.getUri());
    restoreFence(0, createState(2, 1, 1));

    listOtherKeysOfSlot(4 * HISTORY_RECORD_COUNT)
        .forEach(key -> awaitResult(writeRecord(2, key, createEnvelope(1, "1"))));

    assertThat(countHistoryRecords(server)).isEqualTo(HISTORY_RECORD_COUNT);
  }

  @Test
  void reportsNoMissBeforeItHasFoundFirstEntryToCopy() throws Exception {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    IntStream.range(0, 3).forEach(shard -> waitUntilHealthContains(shard, state, "healthy"));
    IntStream.range(0, 2).forEach(shard -> sendToShard(shard, createWrite(1)));
    server.sendCommand("FLUSHALL");
    assertThat(peer.sendCommand("CLIENT PAUSE 60000 WRITE")).isEqualTo("+OK");

    restoreFence(0, state);

    assertFailure(sendRead(2, 1), ErrorCode.UNAVAILABLE);
    peer.sendCommand("CLIENT UNPAUSE");
    waitUntilHealthContains(state, "healthy");
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isOne();
  }

  @Test
  void startsWithoutOneServerThatTakesPartInReplication() throws Exception {
    String replicaUri =
        startServer("--replicaof", "127.0.0.1", server.getUri().replaceAll(".*:", "")).getUri();
    String uri = peer.getUri();

    store = openCache(replicaUri, uri, startServer().getUri());

    assertFailure(store.checkLink(0), ErrorCode.FAILED_PRECONDITION);
    awaitResult(store.checkLink(1));
    assertThatThrownBy(() -> openCache(replicaUri, replicaUri + "/1", uri))
        .hasMessageContaining("replication");
    assertThatThrownBy(() -> openCache(uri, uri + "/1", startServer().getUri()))
        .hasMessageContaining("listed twice");
  }

  @Test
  void letsVolatilePolicyEvictTableBackedEntry() throws Exception {
    raiseFence(2, 1, 1);
    fillEntries(List.of("row"));
    assertThat(server.sendCommand("EXISTS phasegate:v1:entry:cart:row")).isEqualTo(":1");

    server.sendCommand("CONFIG SET maxmemory-policy volatile-lru maxmemory 1");

    assertThat(server.sendCommand("EXISTS phasegate:v1:entry:cart:row")).isEqualTo(":0");
    assertThat(server.sendCommand("EXISTS phasegate:v1:control")).isEqualTo(":1");
  }

  private void fillEntries(List<String> keys) {
    FillToken token =
        awaitResult(
                store.runBatch(
                    EntryBatch.newBuilder()
                        .addCommands(createCommand(EntryCommand.Kind.READ))
                        .build()))
            .getToken();
    for (String key : keys) {
      awaitResult(
          sendCommand(
              createCommand(EntryCommand.Kind.FILL)
                  .setKey(ByteString.copyFromUtf8(key))
                  .setRevision(1)
                  .setEnvelope(createEnvelope(1, "1"))
                  .addTokens(token)));
    }
  }

  /** Runs the coordinator's periodic calls until the peer has trimmed the slot of "key". */
  private void waitForTrimOfPeer() throws Exception {
    FleetState state = createState(2, 1, 1);
    for (int attemptCount = 0;
        attemptCount < 600 && countHistoryRecords(peer) > HISTORY_RECORD_COUNT + 1;
        attemptCount++) {
      IntStream.range(1, 3).forEach(shard -> restoreFence(shard, state));
      advanceTime(Duration.ofMillis(100));
    }
    assertThat(countHistoryRecords(peer)).isLessThanOrEqualTo(HISTORY_RECORD_COUNT + 1);
  }

  private static int countHistoryRecords(RedisServer target) throws Exception {
    String size = target.sendCommand("HSTRLEN phasegate:v1:control order:" + getSlot("key"));
    return (Integer.parseInt(size.substring(1)) - 96) / 28;
  }

  @Test
  void keepsSlotOrderOfEarlierReleaseAsBound() throws Exception {
    raiseAllFences(createState(2, 1, 1));
    sendToShard(1, createWrite(2));
    peer.sendCommand("DEL phasegate:v1:entry:cart:key");
    peer.sendCommand(
        "HSET phasegate:v1:control order:%d %016x%016x%016x"
            .formatted(getSlot("key"), 0, startNumber, 2));
    writeOtherKeysOfSlotToPeer(1);

    assertThat(sendToShard(1, createCommand(EntryCommand.Kind.READ)).getOrder())
        .isEqualTo(createWrite(2).getOrder());
  }

  /** The peer has lost the key's first write, and misses the second. */
  private void missWriteOnPeer(int laterKeyCount) throws Exception {
    raiseAllFences(createState(2, 1, 1));
    sendToShard(1, createWrite(1));
    peer.sendCommand("DEL phasegate:v1:entry:cart:key");
    IntStream.of(0, 2).forEach(shard -> sendToShard(shard, createWrite(2)));
    writeOtherKeysOfSlotToPeer(laterKeyCount);
  }

  private void writeOtherKeysOfSlotToPeer(int keyCount) {
    writeOtherKeysOfSlotToPeer(keyCount, /* firstSequence= */ 3);
  }

  private void writeOtherKeysOfSlotToPeer(int keyCount, long firstSequence) {
    List<String> keys = listOtherKeysOfSlot(keyCount);
    for (int index = 0; index < keyCount; index++) {
      EntryCommand.Builder write =
          createWrite(firstSequence + index).setKey(ByteString.copyFromUtf8(keys.get(index)));
      assertThat(sendToShard(1, write).getApplied()).isTrue();
    }
  }

  /** Raises the bound that "key" shares with the other keys of its slot. */
  private void overflowHistoryOfSlot(long epoch) throws Exception {
    // The server then acts as if it had evicted a key.
    server.sendCommand("HSET phasegate:v1:control eviction_count -1");
    listOtherKeysOfSlot(2 * HISTORY_RECORD_COUNT)
        .forEach(key -> awaitResult(writeRecord(epoch, key, createEnvelope(1, "1"))));
  }

  private static List<String> listOtherKeysOfSlot(int keyCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "other" + index)
        .filter(key -> getSlot(key) == getSlot("key"))
        .limit(keyCount)
        .toList();
  }

  private static int getSlot(String key) {
    return Math.floorMod(("cart:" + key).hashCode(), 16_384);
  }

  private long readRevisionAfterRestart() throws Exception {
    server.sendCommand("FLUSHALL");
    waitUntilHealthContains(createState(2, 1, 1), "healthy");
    return awaitResult(sendRead(2, 1)).getRevision();
  }

  @Test
  void readsOnlyEntriesThatScanReturns() throws Exception {
    raiseFence(1, 1, 1);
    int entryBytes = 100_000;
    for (int index = 0; index < 20; index++) {
      awaitResult(writeRecord(1, "key" + index, createEnvelope(1, "1".repeat(entryBytes))));
    }
    server.sendCommand("CONFIG RESETSTAT");
    ScanRequest.Builder request =
        ScanRequest.newBuilder()
            .setFormat("cart")
            .setTargetVersion(2)
            .addReadableVersions(1)
            .setMaxBytes(1);
    request.getHeaderBuilder().setEpoch(1);

    assertThat(awaitResult(store.scanRecords(request.build())).getRecordsCount()).isOne();

    String sentBytes =
        server.sendCommand(
            "EVAL \"return tonumber(redis.call('INFO', 'stats'):match('total_net_output_bytes:(%d+)'))\" 0");
    assertThat(Long.parseLong(sentBytes.substring(1))).isLessThan(2L * entryBytes);
  }

  @Test
  void repairsMissedEntryOverOlderTombstone() throws Exception {
    FleetState state = createState(2, 1, 1);
    raiseAllFences(state);
    waitUntilHealthContains(state, "healthy");
    sendToShard(0, createWrite(1).setKind(EntryCommand.Kind.DELETE).setTtlMillis(30_000));
    IntStream.range(1, 3).forEach(shard -> sendToShard(shard, createWrite(2)));

    waitForRepair(state, /* expectedRevision= */ 2);
  }

  @Test
  void reportsNoMissForEntryThatItHasYetToCopy() throws Exception {
    raiseAllFences(createState(2, 1, 1, 2));
    IntStream.range(0, 3).forEach(shard -> sendToShard(shard, createWrite(1)));
    FleetState switched = createState(3, 2, 1, 2);
    for (int shard = 1; shard < 3; shard++) {
      waitUntilHealthContains(shard, switched, "healthy");
    }
    raiseAllFences(switched);
    server.sendCommand("FLUSHALL");
    waitUntilHealthContains(switched, "waits for the backfill");

    assertFailure(sendRead(3, 1), ErrorCode.UNAVAILABLE);
    assertThat(server.sendCommand("PTTL phasegate:v1:awaited"))
        .as("the refusal does not expire")
        .isEqualTo(":-1");
    peer.kill();
    waitUntilHealthContains(switched, "which failed");
    assertFailure(sendRead(3, 1), ErrorCode.UNAVAILABLE);

    peer.restart();
    for (int attemptCount = 0;
        attemptCount < 600 && sendRead(3, 1).handle((reply, error) -> error != null).join();
        attemptCount++) {
      restoreFence(0, switched);
      advanceTime(Duration.ofMillis(100));
    }
    assertThat(awaitResult(sendRead(3, 1)).getRevision()).isZero();
  }

  @Test
  void reportsNoMissForEntryOfMissedContractAndTakesItsConversion() {
    raiseAllFences(createState(2, 1, 1));
    IntStream.range(0, 2).forEach(shard -> sendToShard(shard, createWrite(1)));
    FleetState contracted = createState(3, 2, 2);
    Envelope converted = createEnvelope(2, "1");
    awaitResult(store.raiseFence(createFenceRequest(1, contracted)));
    sendToShard(
        1,
        createCommand(EntryCommand.Kind.CONVERT)
            .setHeader(StoreFixtures.createHeader(3))
            .setRevision(1)
            .setExpectedVersion(1)
            .setEnvelope(converted));
    assertFailure(sendRead(3, 2), ErrorCode.UNAVAILABLE);

    raiseAllFences(contracted);

    assertThat(readAfterRefusal(3, 2).getEnvelope()).isEqualTo(converted.toByteString());
  }

  @Test
  void removesEntryOfMissedContractThatNoPeerHolds() {
    raiseAllFences(createState(2, 1, 1));
    sendToShard(0, createWrite(1));

    raiseAllFences(createState(3, 2, 2));

    assertThat(readAfterRefusal(3, 2).getRevision()).isZero();
    assertThat(countRecords()).isEmpty();
  }

  private EntryReply readAfterRefusal(long epoch, int readableVersion) {
    assertFailure(sendRead(epoch, readableVersion), ErrorCode.UNAVAILABLE);
    for (int attemptCount = 0;
        attemptCount < 600
            && sendRead(epoch, readableVersion).handle((reply, error) -> error != null).join();
        attemptCount++) {
      advanceTime(Duration.ofMillis(100));
    }
    return awaitResult(sendRead(epoch, readableVersion));
  }

  private void waitForRepair(FleetState state, long expectedRevision) {
    for (int attemptCount = 0;
        attemptCount < 600 && awaitResult(sendRead(2, 1)).getRevision() != expectedRevision;
        attemptCount++) {
      restoreFence(0, state);
      advanceTime(Duration.ofMillis(100));
    }
    assertThat(awaitResult(sendRead(2, 1)).getRevision()).isEqualTo(expectedRevision);
  }

  private void raiseAllFences(FleetState state) {
    IntStream.range(0, 3)
        .forEach(shard -> awaitResult(store.raiseFence(createFenceRequest(shard, state))));
  }

  /** Returns a write whose revision is its {@code sequence}. */
  private EntryCommand.Builder createWrite(long sequence) {
    return createCommand(EntryCommand.Kind.SET)
        .setRevision(sequence)
        .setOrder(WriteOrders.createOrder(0, startNumber, sequence))
        .setEnvelope(createEnvelope(1, "1"));
  }

  private EntryReply sendToShard(int shard, EntryCommand.Builder command) {
    return awaitResult(
        store
            .runBatch(EntryBatch.newBuilder().setShard(shard).addCommands(command).build())
            .thenApply(EntryBatches::getOnlyReply));
  }

  /** Restores the fence of shard 0 periodically, as the coordinator does. */
  private void waitUntilHealthContains(FleetState state, String expectedText) {
    waitUntilHealthContains(/* shard= */ 0, state, expectedText);
  }

  private void waitUntilHealthContains(int shard, FleetState state, String expectedText) {
    String health = "";
    for (int attemptCount = 0;
        attemptCount < 600 && !health.contains(expectedText);
        attemptCount++) {
      restoreFence(shard, state);
      advanceTime(Duration.ofMillis(100));
      health = getHealth(shard);
    }
    assertThat(health).contains(expectedText);
  }

  private String getHealth(int shard) {
    return store
        .checkHealth(shard)
        .handle((unused, error) -> error == null ? "healthy" : error.toString())
        .join();
  }

  /**
   * If a peer takes over 500 ms to answer, shard 0 refuses absent keys until its copy has found
   * that the peers hold none. This waits for that.
   */
  private void restoreLostFence(FleetState state) {
    restoreFence(0, state);
    waitUntilReplyEquals(
        server,
        "EVAL \"return redis.call('HGET', 'phasegate:v1:awaited', redis.call('HGET', 'phasegate:v1:control', 'incarnation')) == '1' and 1 or 0\" 0",
        ":0");
  }

  private static void waitUntilReplyEquals(
      RedisServer target, String command, String expectedReply) {
    POLLING.until(() -> target.sendCommand(command), expectedReply::equals);
  }

  private static RaiseFenceRequest createFenceRequest(int shard, FleetState state) {
    return RaiseFenceRequest.newBuilder().setShard(shard).setState(state).build();
  }

  private static FleetState createClusterState(long epoch, long clusterId) {
    FleetState.Builder state = createState(epoch, 1, 1).toBuilder();
    state.getClusterBuilder().setId(clusterId);
    return state.build();
  }

  private void restartFromSnapshot() {
    assertDoesNotThrow(
        () -> {
          server.sendCommand("SAVE");
          server.restart();
        });
  }

  private void restoreFence(int shard, FleetState state) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        awaitResult(
            store.restoreFence(
                shard,
                () -> CompletableFuture.completedFuture(new ReplicaStart(state, ++startNumber))));
        return;
      } catch (PhasegateException e) {
        if (attemptCount == 100) {
          throw e;
        }
        advanceTime(Duration.ofMillis(100));
      }
    }
  }

  private RedisServer startServer(String... arguments) throws Exception {
    RedisServer started =
        new RedisServer(directory.resolve("server-" + resources.size()), arguments);
    resources.add(started);
    return started;
  }

  private CacheStore openCache(String... uris) {
    return openCache(Map.of("servers", uris));
  }

  private CacheStore openGroups(List<?>... groups) {
    return openCache(Map.of("groups", groups));
  }

  private CacheStore openCache(Map<String, ?> options) {
    CacheStore opened =
        new RedisProvider()
            .openStore(
                StoreKind.CACHE,
                new StoreConfig("redis", 1, 1, List.of(), new ObjectMapper().valueToTree(options)),
                environment);
    resources.add(opened);
    return opened;
  }

  @Test
  void drainsEachAnnouncedSessionOnce() {
    MemberIdentity first = MemberIdentity.newBuilder().setSessionId(-7).setHost("web-1").build();
    MemberIdentity second = MemberIdentity.newBuilder().setSessionId(9).setProbePort(9000).build();
    awaitResult(getStore().checkLink(0));
    awaitResult(getStore().announceSession(0, first));
    awaitResult(getStore().announceSession(0, first));
    awaitResult(getStore().announceSession(0, second));

    assertThat(awaitResult(getStore().drainAnnouncedSessions(0)))
        .containsExactlyInAnyOrder(first, second);
    assertThat(awaitResult(getStore().drainAnnouncedSessions(0))).isEmpty();
  }
}
