package io.phasegate.internal.store.cache;

import static io.phasegate.store.conformance.StoreFixtures.createEnvelope;
import static io.phasegate.store.conformance.StoreFixtures.createState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.ReplicaStart;
import io.phasegate.harness.servers.RedisServer;
import io.phasegate.internal.redis.RedisProvider;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryCommand.Kind;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.WriteOrder;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import io.phasegate.store.conformance.StoreFixtures;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends the same random commands to {@link EntryOperations} and to the Redis script. */
class RedisEquivalenceTest {
  private static final int KEY_COUNT = 40;
  private static final int COMMANDS_PER_KEY = 60;
  private static final FleetState FENCE = createState(2, 1, 1);

  private final Simulation simulation = new Simulation(1);
  private CacheStore builtIn;
  private CacheStore redis;
  private Random random;

  /** The commands of the current key, for the message of a failure. */
  private final List<String> trace = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void givesSameReplies(long seed, @TempDir Path directory) throws Exception {
    assumeTrue(
        RedisServer.findExecutable().isPresent() || "true".equals(System.getenv("CI")),
        RedisServer.INSTALL_HINT);
    random = new Random(seed);
    builtIn = startBuiltInReplica();
    try (SystemEnvironment environment = new SystemEnvironment();
        RedisServer server = new RedisServer(directory);
        CacheStore opened =
            new RedisProvider()
                .openStore(
                    StoreKind.CACHE,
                    new StoreConfig(
                        "redis",
                        1,
                        1,
                        List.of(),
                        new ObjectMapper()
                            .valueToTree(Map.of("servers", List.of(server.getUri())))),
                    environment)) {
      redis = opened;
      redis
          .restoreFence(0, () -> CompletableFuture.completedFuture(new ReplicaStart(FENCE, 1)))
          .join();
      for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
        compareWrites("entry-" + keyIndex);
        compareFills("row-" + keyIndex);
      }
    }
  }

  /** Each reserved write can arrive late, twice or never. */
  private void compareWrites(String key) {
    trace.clear();
    List<EntryCommand> writes = new ArrayList<>();
    for (int index = 0; index < COMMANDS_PER_KEY; index++) {
      if (writes.isEmpty() || random.nextInt(5) < 2) {
        writes.add(reserveWrite(key, /* revision= */ index + 1L));
      } else {
        compareReplies(pickRecent(writes).toBuilder());
      }
      compareReplies(createCommand(Kind.READ, key).setMergeBelowVersion(random.nextInt(3)));
    }
  }

  private EntryCommand reserveWrite(String key, long revision) {
    int writerVersion = random.nextInt(3);
    WriteOrder order =
        compareReplies(
                createCommand(Kind.RESERVE, key)
                    .setWriterVersion(writerVersion)
                    // Priority 0 gives up a reservation, so the first one cannot have it.
                    .setPriority(random.nextInt(revision == 1 ? 1 : 0, 4))
                    .setMergeBelowVersion(random.nextInt(3))
                    .setRevokedSequence(random.nextInt(4) == 0 ? random.nextLong(revision) : 0))
            .get(0)
            .getReplies(0)
            .getReservedOrder();
    EntryCommand.Builder write =
        createCommand(writerVersion == 0 ? Kind.DELETE : Kind.SET, key)
            .setWriterVersion(writerVersion)
            .setOrder(order)
            .setRevision(revision)
            .setMergedWrites(ByteString.copyFromUtf8("merged " + revision));
    return (writerVersion == 0
            ? write.setTtlMillis(3_600_000)
            : write.setEnvelope(createEnvelope(1, "" + revision)))
        .build();
  }

  /** Each fill has the token of some earlier read. */
  private void compareFills(String key) {
    trace.clear();
    List<List<EntryBatchResponse>> reads = new ArrayList<>();
    for (int index = 0; index < COMMANDS_PER_KEY; index++) {
      reads.add(compareReplies(createCommand(Kind.READ, key)));
      if (random.nextInt(3) == 0) {
        compareReplies(createCommand(Kind.INVALIDATE, key));
      } else {
        EntryCommand.Builder fill =
            createCommand(Kind.FILL, key)
                .setRevision(1L + random.nextInt(5))
                .setDerivations(random.nextInt(3))
                .setEnvelope(createEnvelope(1, "" + index));
        List<EntryBatchResponse> read = pickRecent(reads);
        compareReplies(
            fill.clone().addTokens(read.get(0).getToken()), fill.addTokens(read.get(1).getToken()));
      }
    }
  }

  private <T> T pickRecent(List<T> elements) {
    return elements.get(Math.max(0, elements.size() - 1 - random.nextInt(3)));
  }

  private List<EntryBatchResponse> compareReplies(EntryCommand.Builder command) {
    return compareReplies(command, command);
  }

  private List<EntryBatchResponse> compareReplies(
      EntryCommand.Builder builtInCommand, EntryCommand.Builder redisCommand) {
    trace.add(builtInCommand.toString().replaceAll("\\s+", " "));
    EntryBatchResponse expected =
        simulation.awaitResult(
            builtIn.runBatch(EntryBatch.newBuilder().addCommands(builtInCommand).build()));
    EntryBatchResponse actual =
        redis.runBatch(EntryBatch.newBuilder().addCommands(redisCommand).build()).join();
    assertThat(normalizeReply(actual))
        .as(() -> String.join("\n", trace))
        .isEqualTo(normalizeReply(expected));
    return List.of(expected, actual);
  }

  /** Removes the remaining TTL's digits, and the hints that only the built-in replica gives. */
  private static EntryReply normalizeReply(EntryBatchResponse response) {
    EntryReply reply = EntryBatches.getOnlyReply(response);
    return reply.toBuilder()
        .clearRemovalEvidence()
        .clearFillInProgress()
        .setTtlMillis(Long.signum(reply.getTtlMillis()))
        .build();
  }

  private static EntryCommand.Builder createCommand(Kind kind, String key) {
    return EntryCommand.newBuilder()
        .setKind(kind)
        .setHeader(StoreFixtures.createHeader(FENCE.getEpoch()))
        .setFormat(StoreFixtures.FORMAT)
        .setKey(ByteString.copyFromUtf8(key))
        .addAllReadableVersions(List.of(EntryBatches.TOMBSTONE_VERSION, 1));
  }

  private CacheStore startBuiltInReplica() {
    NodeConfig node = CacheNodeTest.createNode("cache");
    StoreConfig config =
        new StoreConfig(
            StoreConfig.BUILT_IN,
            1,
            1,
            List.of(node),
            JsonNodeFactory.instance.objectNode().put("maxMebibytes", 16));
    simulation
        .startProcess(node.id())
        .startNode(CacheNodeTest.createCluster(config), node, CacheNode::start)
        .recovery
        .applyStart(new ReplicaStart(FENCE, 1));
    simulation.runFor(Duration.ofSeconds(1));
    SimulatedProcess client = simulation.startProcess("client");
    return new CacheDriver(client, new ChannelPool(client.createTransport()), config);
  }
}
