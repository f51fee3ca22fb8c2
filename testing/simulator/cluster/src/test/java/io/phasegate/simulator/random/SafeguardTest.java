package io.phasegate.simulator.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.phasegate.simulator.random.MutatingClassLoader.MethodPatch;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Breaks one safeguard at a time, and expects ordinary random runs to violate its promise. */
@Tag("shards=9")
class SafeguardTest {
  private static final int MAX_SEED_COUNT = 1000;
  private static final int SHARD_COUNT = Integer.getInteger("test.shardCount", 1);
  private static final int SHARD_INDEX = Integer.getInteger("test.shardIndex", 0);
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  /** The entry point into the broken copy, which shares only JDK types with the test. */
  public static final class SeedRunner implements LongFunction<Optional<String>> {
    @Override
    public Optional<String> apply(long seed) {
      return RandomRun.runSeed(seed).violation().map(violation -> violation + "; seed=" + seed);
    }
  }

  static Stream<Arguments> listSafeguards() {
    return Stream.of(
        describeSafeguard(
            "write fence",
            Property.P4,
            skipFence("CommitRequest"),
            new MethodPatch("core.store.FenceRules", "checkWrite", "return;"),
            new MethodPatch("internal.store.replicated.ShardReplica", "isStale", "return false;")),
        describeSafeguard(
            "read checks",
            Property.P1,
            skipFence("GetRowRequest"),
            new MethodPatch("core.store.FenceRules", "checkReadable", "return;")),
        describeSafeguard(
            "admission",
            Property.P7,
            new MethodPatch(
                "core.store.FenceRules", "findMissingCodec", "return java.util.Optional.empty();")),
        describeSafeguard(
            "converter identity",
            Property.P2,
            new MethodPatch("internal.spi.BuildCompatibility", "areEquivalent", "return true;"),
            // A rollback discards staged values, so only a conversion in place exposes them to it.
            new MethodPatch(
                "internal.store.driver.ReplicatedStoreDriver",
                "getMinStagedRecordCount",
                "return java.util.OptionalLong.empty();")),
        describeSafeguard(
            "confirmation",
            Property.P7,
            new MethodPatch(
                "internal.coordinator.barrier.Round", "isAnswered", "awaitedSessionIds.clear();")),
        describeSafeguard(
            "zero count",
            Property.P2,
            new MethodPatch(
                "internal.coordinator.barrier.ZeroCountCollector",
                "recordCounts",
                "$4 = io.phasegate.protocol.VersionCounts.newBuilder($4).clearRecordCounts().build();")),
        describeSafeguard(
            "tombstone in the staged copy",
            Property.P2,
            new MethodPatch(
                "internal.store.replicated.VersionedRecords", "hideStagedRecord", "return;")),
        describeSafeguard(
            "inbox marker",
            Property.P3,
            new MethodPatch("internal.store.table.Inbox", "addMarker", "return;")),
        describeSafeguard(
            "search for committed steps",
            Property.P3,
            new MethodPatch(
                "internal.client.queue.Delivery",
                "findCommittedShard",
                "return java.util.Optional.empty();")),
        describeSafeguard(
            "fill token",
            Property.P5,
            new MethodPatch(
                "internal.store.cache.EntryOperations", "fillEntry", "$1 = memory.issueToken();")),
        describeSafeguard(
            "invalidation before acknowledgement",
            Property.P5,
            new MethodPatch(
                "internal.client.table.CacheInvalidator",
                "invalidateCommit",
                "return java.util.concurrent.CompletableFuture.completedFuture($2);")),
        describeSafeguard(
            "partition verdict",
            Property.P6,
            new MethodPatch(
                "internal.coordinator.liveness.VerdictRules",
                "isExcluded",
                "if ($1.name().equals(\"UNREACHABLE\")) return true;")),
        describeSafeguard(
            "restart rule",
            Property.P2,
            new MethodPatch(
                "internal.consensus.AllPeersRestartRule",
                "findWaitReason",
                "return java.util.Optional.empty();")),
        describeSafeguard(
            "vote floor",
            Property.P2,
            new MethodPatch("internal.consensus.VoteFloor", "allowsMessage", "return true;")),
        describeSafeguard(
            "peer check",
            Property.P6,
            new MethodPatch(
                "internal.coordinator.barrier.LinkMonitor", "isConnected", "return true;")),
        describeSafeguard(
            "expiry of link evidence and final check",
            Property.P6,
            new MethodPatch(
                "internal.coordinator.barrier.LinkMonitor", "getMinFreshId", "return 1L;"),
            // The check that ends a stage also rejects old evidence.
            new MethodPatch(
                "internal.coordinator.barrier.LinkMonitor", "requireFinalCheck", "return;")),
        describeSafeguard(
            "verdict on non-members",
            Property.P6,
            new MethodPatch(
                "internal.coordinator.liveness.NonMemberMonitor", "recordHeardProcess", "return;")),
        describeSafeguard(
            "retry after a stale epoch",
            Property.P8,
            new MethodPatch(
                "internal.client.operation.RetryPolicy", "recordFenceRefusal", "return false;")));
  }

  static Stream<Arguments> listSafeguardsOfShard() {
    List<Arguments> safeguards = listSafeguards().toList();
    return IntStream.range(0, safeguards.size())
        .filter(index -> index % SHARD_COUNT == SHARD_INDEX)
        .mapToObj(safeguards::get);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listSafeguardsOfShard")
  void checkerReportsBrokenSafeguard(String safeguard, Property expected, List<MethodPatch> patches)
      throws Exception {
    @SuppressWarnings("unchecked")
    LongFunction<Optional<String>> runner =
        (LongFunction<Optional<String>>)
            new MutatingClassLoader(patches)
                .loadClass(SeedRunner.class.getName())
                .getConstructor()
                .newInstance();

    Optional<String> violation =
        LongStream.iterate(0, seed -> seed < MAX_SEED_COUNT, seed -> seed + THREAD_COUNT)
            .mapToObj(seed -> SeedSearch.runSeeds(seed, THREAD_COUNT, THREAD_COUNT, runner))
            .flatMap(List::stream)
            .flatMap(Optional::stream)
            .filter(description -> description.startsWith(expected.name()))
            .findFirst();

    assertThat(violation).as("a violation of %s without the %s", expected, safeguard).isPresent();
    System.out.println("Without the " + safeguard + ": " + violation.orElseThrow());
  }

  private static Arguments describeSafeguard(
      String name, Property expected, MethodPatch... patches) {
    return arguments(name, expected, List.of(patches));
  }

  private static MethodPatch skipFence(String requestType) {
    return new MethodPatch(
        "internal.store.replicated.ShardOperations",
        "runFenced",
        "if ($2 instanceof io.phasegate.protocol." + requestType + ") return $3.apply($1, $2);");
  }
}
