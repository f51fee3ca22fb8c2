package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.client.table.Table;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.ListPendingWorkRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableClientTest extends AccountFixture {
  private static final AccountV2 ACCOUNT = new AccountV2(5, "a@example.com");
  private final Application<AccountV2> application = startApplication("web", NEW_BUILD);

  @Test
  void storesAndDeletesRow() {
    assertThat(application.get("key")).isEmpty();
    long revision = application.put("key", ACCOUNT).getOrThrow();
    assertThat(simulation.awaitResult(application.table.getAsync("key")))
        .isEqualTo(new ReadResult.Value<>(ACCOUNT, revision, 2));
    simulation.awaitResult(application.table.deleteAsync("key")).getOrThrow();
    assertThat(application.get("key")).isEmpty();
  }

  @Test
  void refusesConditionalPutWithReplacedRevision() {
    AccountV2 second = new AccountV2(6, "");
    long revision = putIfRevision(ACCOUNT, 0).getOrThrow();
    assertRefused(putIfRevision(second, 0), ErrorCode.CONFLICT);
    putIfRevision(second, revision).getOrThrow();
    assertRefused(putIfRevision(ACCOUNT, revision), ErrorCode.CONFLICT);
    assertThat(application.get("key")).contains(second);
  }

  @Test
  void appliesAllMutationsOfBatchOrNone() {
    long revision = application.put("{user}:old", ACCOUNT).getOrThrow();
    RowMutation put = RowMutation.put(NEW_BUILD, "{user}:new", ACCOUNT);

    assertRefused(
        writeBatch(put, RowMutation.checkRevision(NEW_BUILD, "{user}:old", 0)), ErrorCode.CONFLICT);
    assertThat(application.get("{user}:new")).isEmpty();

    writeBatch(put, RowMutation.delete(NEW_BUILD, "{user}:old").ifRevision(revision)).getOrThrow();
    assertThat(application.get("{user}:new")).contains(ACCOUNT);
    assertThat(application.get("{user}:old")).isEmpty();
  }

  @Test
  void closeWaitsForWritesThatWaitForTheirKey() {
    List<CompletableFuture<WriteResult>> results =
        IntStream.range(0, 20)
            .mapToObj(index -> application.table.putAsync("key", new AccountV2(index, "")))
            .toList();

    CompletableFuture<Void> closed = application.client.closeAsync();
    CompletableFuture<WriteResult> later = application.table.putAsync("key", ACCOUNT);
    simulation.awaitResult(closed);

    assertRefused(simulation.awaitResult(later), ErrorCode.FAILED_PRECONDITION);
    results.forEach(result -> simulation.awaitResult(result).getOrThrow());
    assertThat(startApplication("other", NEW_BUILD).get("key")).contains(new AccountV2(19, ""));
  }

  @Test
  void refusesOnlyTheUpdateThatThrowsAnError() {
    CompletableFuture<WriteResult> first =
        application.table.updateAsync("key", AccountFixture::incrementBalance);
    CompletableFuture<WriteResult> failing =
        application.table.updateAsync(
            "key",
            row -> {
              throw new AssertionError("invalid request");
            });

    simulation.awaitResult(first).getOrThrow();
    assertRefused(simulation.awaitResult(failing), ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void refusesNoUpdateOnAValueFromBeforeItsCall() {
    Application<AccountV2> other = startApplication("other", NEW_BUILD);
    Function<Optional<AccountV2>, AccountV2> requireRow = Optional::orElseThrow;
    application.get("key");
    CompletableFuture<WriteResult> first = application.table.updateAsync("key", requireRow);
    // The response to the first update's read arrives after the other write and the next call.
    application.process.pause();
    simulation.runFor(Duration.ofMillis(50));
    other.put("key", ACCOUNT).getOrThrow();
    CompletableFuture<WriteResult> later = application.table.updateAsync("key", requireRow);
    application.process.resume();

    assertRefused(simulation.awaitResult(first), ErrorCode.INVALID_ARGUMENT);
    simulation.awaitResult(later).getOrThrow();
  }

  @Test
  void refusesInvalidWrites() {
    assertRefused(application.put("", ACCOUNT), ErrorCode.INVALID_ARGUMENT);
    assertRefused(application.put("k".repeat(2000), ACCOUNT), ErrorCode.LIMIT_EXCEEDED);
    assertRefused(
        application.put("key", new AccountV2(1, "e".repeat(2 << 20))), ErrorCode.LIMIT_EXCEEDED);
    assertRefused(writeBatch(), ErrorCode.INVALID_ARGUMENT);
    assertRefused(
        writeBatch(
            RowMutation.delete(NEW_BUILD, findKeyInShard(0)),
            RowMutation.delete(NEW_BUILD, findKeyInShard(1))),
        ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void rejectsUndeclaredFormatAndBinding() {
    assertThatThrownBy(() -> application.client.getTable(OLD_BUILD))
        .hasMessageContaining("format=account[1]");
    assertThatThrownBy(() -> writeBatch(RowMutation.delete(OLD_BUILD, "key")))
        .hasMessageContaining("format=account[1]");
    assertThatThrownBy(() -> application.client.getReadThroughCache(NEW_BUILD, "row:"))
        .hasMessageContaining("keyPrefix=row:");
  }

  @Test
  void refusesOnlyTheCombinedUpdateThatThrows() {
    Set<Object> commitRequests = new HashSet<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.method().id() == TableMethods.COMMIT.id()) {
                commitRequests.add(call.request());
              }
            });
    CompletableFuture<WriteResult> first =
        application.table.updateAsync("key", AccountFixture::incrementBalance);
    CompletableFuture<WriteResult> failing =
        application.table.updateAsync(
            "key",
            account -> {
              throw new IllegalStateException("overdrawn");
            });
    CompletableFuture<WriteResult> last =
        application.table.updateAsync("key", AccountFixture::incrementBalance);

    assertThat(simulation.awaitResult(first).getOrThrow())
        .isPositive()
        .isLessThan(simulation.awaitResult(last).getOrThrow());
    assertThat(commitRequests).hasSize(1);
    assertRefused(simulation.awaitResult(failing), ErrorCode.INVALID_ARGUMENT);
    assertThat(application.get("key").orElseThrow().balance()).isEqualTo(2);
  }

  @Test
  void commitsBacklogOfPutsInOrderAndGivesTheRevisionOnlyToTheLast() {
    List<CompletableFuture<WriteResult>> results =
        IntStream.rangeClosed(1, 1000)
            .mapToObj(balance -> application.table.putAsync("hot", new AccountV2(balance, "note")))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(results).allMatch(result -> result.getNow(null) instanceof WriteResult.Acknowledged);
    assertThat(application.get("hot").orElseThrow().balance()).isEqualTo(1000);
    assertThat(results.stream().map(result -> result.join().getOrThrow()).toList()).isSorted();
    long replacedRevision = ((WriteResult.Acknowledged) results.get(998).join()).revision();
    long lastRevision = ((WriteResult.Acknowledged) results.get(999).join()).revision();
    assertRefused(
        simulation.awaitResult(
            application.table.putIfRevisionAsync("hot", ACCOUNT, replacedRevision)),
        ErrorCode.CONFLICT);
    assertThat(
            simulation.awaitResult(
                application.table.putIfRevisionAsync("hot", ACCOUNT, lastRevision)))
        .isInstanceOf(WriteResult.Acknowledged.class);
  }

  @Test
  void givesEachCombinedWriteARevisionOfItsOwn() {
    long putRevision = application.put("hot", ACCOUNT).getOrThrow();
    List<CompletableFuture<WriteResult>> results =
        IntStream.range(0, 5)
            .mapToObj(
                index -> application.table.updateAsync("hot", AccountFixture::incrementBalance))
            .toList();

    assertThat(results.stream().map(result -> simulation.awaitResult(result).getOrThrow()).toList())
        .isSorted()
        .doesNotHaveDuplicates()
        .allMatch(revision -> revision > putRevision);
  }

  @Test
  void appliesEveryUpdateOfHotKeyFromManyProcesses() {
    List<Table<AccountV2>> tables =
        IntStream.range(0, 50)
            .mapToObj(index -> startApplication("web-" + index, NEW_BUILD).table)
            .toList();
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      results.add(
          tables.get(index % tables.size()).updateAsync("hot", AccountFixture::incrementBalance));
      simulation.runFor(Duration.ofNanos(200_000));
    }
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(results).allMatch(result -> result.getNow(null) instanceof WriteResult.Acknowledged);
    assertThat(application.get("hot").orElseThrow().balance()).isEqualTo(5000);
  }

  @Test
  void invalidatesEntryWhoseBindingOnlyAnotherBuildDeclares() {
    ReadThroughCache<AccountV2> cache = startCachingApplication();
    application.put("key", ACCOUNT).getOrThrow();
    simulation.awaitResult(cache.getAsync("key"));
    simulation.runFor(Duration.ofMillis(10));
    assertThat(simulation.awaitResult(cache.lookUpAsync("key")).cacheHit()).isTrue();

    application.put("key", new AccountV2(6, "")).getOrThrow();

    assertThat(simulation.awaitResult(cache.getAsync("key")).getOrThrow())
        .contains(new AccountV2(6, ""));
    simulation.runFor(Duration.ofMillis(500));
    TableStore store = cluster.getStores().getTable();
    ListPendingWorkRequest request =
        ListPendingWorkRequest.newBuilder()
            .setShard(store.getShard("key"))
            .setMaxInvalidationCount(10)
            .build();
    assertThat(simulation.awaitResult(store.listPendingWork(request)).getInvalidationsList())
        .isEmpty();
  }

  @Test
  void doesNotAcknowledgeWriteOfCachedRowWithoutCacheMajority() {
    startCachingApplication();
    cluster.getNode("cache-1").getProcess().kill();
    cluster.getNode("cache-2").getProcess().kill();

    assertThat(application.put("key", ACCOUNT)).isInstanceOf(WriteResult.Unknown.class);
  }

  @Test
  void finishesWriteInFlightBeforeClosing() {
    startCachingApplication();
    CompletableFuture<WriteResult> write = application.table.putAsync("key", ACCOUNT);
    simulation.getNetwork().partitionHosts(List.of("web"), List.of("cache-1", "cache-2"));
    simulation.schedule(Duration.ofSeconds(2), simulation.getNetwork()::healPartitions);
    simulation.awaitResult(application.client.closeAsync());

    assertThat(write.getNow(null)).isInstanceOf(WriteResult.Acknowledged.class);
    assertRefused(application.put("key", ACCOUNT), ErrorCode.FAILED_PRECONDITION);
    assertThat(simulation.awaitResult(cluster.getAdmin().listMembers()).getMembersList())
        .noneMatch(
            member -> member.getIdentity().getSessionId() == application.client.getSessionId());
  }

  private ReadThroughCache<AccountV2> startCachingApplication() {
    Phasegate reader =
        cluster
            .startApplication(
                "reader", builder -> builder.cacheBinding(NEW_BUILD, NEW_BUILD, "row:"))
            .client();
    simulation.runFor(Duration.ofSeconds(3));
    return reader.getReadThroughCache(NEW_BUILD, "row:");
  }

  private WriteResult putIfRevision(AccountV2 account, long revision) {
    return simulation.awaitResult(application.table.putIfRevisionAsync("key", account, revision));
  }

  private WriteResult writeBatch(RowMutation... mutations) {
    return simulation.awaitResult(application.client.writeBatchAsync(List.of(mutations)));
  }
}
