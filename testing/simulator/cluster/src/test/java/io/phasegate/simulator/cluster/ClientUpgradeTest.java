package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.phasegate.client.Phasegate;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.Stores;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.store.driver.StoreConnector;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ClientUpgradeTest extends AccountFixture {
  private final Application<AccountV2> canary = startApplication("canary", DUAL_BUILD);

  @Test
  void oldProcessReadsEverythingThatCanaryWrites() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    cluster.startChange(FORMAT, 2);

    for (long balance = 0; balance < 12; balance++) {
      canary.put("key", new AccountV2(balance, "email-" + balance)).getOrThrow();
      assertThat(old.get("key").orElseThrow().balance()).isEqualTo(balance);
      old.put("key", new AccountV1(-balance, "")).getOrThrow();
      assertThat(canary.get("key")).contains(new AccountV2(-balance, "email-" + balance));
      simulation.runFor(Duration.ofMinutes(10));
    }

    assertThat(cluster.getChangeStatus(FORMAT).getChange().getPhase()).isEqualTo(Phase.PENDING);
  }

  @Test
  void storesEveryWriteThatIsInFlightAcrossEachStep() {
    Map<String, Long> acknowledgedCounts = new TreeMap<>();
    List<WriteResult> results = new ArrayList<>();
    AtomicBoolean stopped = new AtomicBoolean();
    for (Application<AccountV2> application :
        List.of(canary, startApplication("web", DUAL_BUILD))) {
      for (String key : List.of("a", "b", "c", "d", "e", "f")) {
        repeatIncrement(
            application,
            key,
            stopped,
            result -> {
              results.add(result);
              acknowledgedCounts.merge(key, 1L, Long::sum);
            });
      }
    }

    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    runUpgrade();
    stopped.set(true);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(results)
        .hasOnlyElementsOfType(WriteResult.Acknowledged.class)
        .extracting(result -> ((WriteResult.Acknowledged) result).storedVersion())
        .containsSubsequence(1, 2, 1, 2);
    Application<AccountV2> reader = startApplication("reader", NEW_BUILD);
    acknowledgedCounts.forEach(
        (key, count) -> assertThat(reader.get(key).orElseThrow().balance()).isEqualTo(count));
  }

  @Test
  void versionIsLiveExactlyWhileOldBuildIsRefused() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    cluster.startChange(FORMAT, 2);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 2)).isFalse();

    old.stop();
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 2)).isTrue();

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 2)).isFalse();

    runUpgrade();
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 1)).isTrue();
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 2)).isTrue();
    assertThat(canary.client.isVersionLive(DUAL_BUILD, 3)).isFalse();
  }

  @Test
  void oldBuildSeesDroppedFieldAfterPutAndRollback() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    old.put("key", new AccountV1(1, "555-0100")).getOrThrow();
    old.stop();
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    canary.put("key", new AccountV2(2, "a@example.com")).getOrThrow();
    assertThatThrownBy(() -> startApplication("old", OLD_BUILD))
        .hasMessageStartingWith("NOT_ADMITTED");

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    assertThat(startApplication("old", OLD_BUILD).get("key"))
        .contains(new AccountV1(2, "555-0100"));
  }

  @Test
  void rollsBackWithoutWaitingForATimer() {
    cluster.startChange(FORMAT, 2, Hold.BEFORE_BACKFILL);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    canary.put("key", new AccountV2(2, "a@example.com")).getOrThrow();
    simulation.runFor(Duration.ofSeconds(5));
    long startNanos = simulation.getNowNanos();

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos))
        .isLessThan(Duration.ofMillis(70));
  }

  @Test
  void restartedNodesRefuseWriteThatWasEncodedBeforeContract() {
    CompletableFuture<Void> sendPermit = new CompletableFuture<>();
    Application<AccountV1> old = startApplicationWithDelayedCommits(OLD_BUILD, sendPermit);
    CompletableFuture<WriteResult> write = old.table.putAsync("key", new AccountV1(1, ""));
    old.process.pause();
    runUpgrade();
    cluster.getNodes().forEach(SimulatedNode::restart);

    old.process.resume();
    sendPermit.complete(null);

    assertRefused(simulation.awaitResult(write), ErrorCode.NOT_ADMITTED);
    assertThat(old.client.findUnreadyReason())
        .hasValueSatisfying(reason -> assertThat(reason).contains("version=2"));
    assertThat(canary.get("key")).isEmpty();
  }

  @Test
  void hungOperationBlocksNeitherStepNorRollback() {
    CompletableFuture<Void> sendPermit = new CompletableFuture<>();
    Application<AccountV2> hung = startApplicationWithDelayedCommits(DUAL_BUILD, sendPermit);
    CompletableFuture<WriteResult> write = hung.table.putAsync("key", new AccountV2(1, "email"));

    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    assertThat(write).isNotDone();
    sendPermit.complete(null);
    simulation.awaitResult(write).getOrThrow();
    assertThat(canary.get("key")).contains(new AccountV2(1, "email"));
  }

  @Test
  void capableProcessSeesNoErrorAfterEviction() {
    Application<AccountV2> paused = startApplication("paused", DUAL_BUILD);
    paused.process.pause();
    runUpgrade();
    assertThat(cluster.getStatus().getSessionCount()).isEqualTo(1);

    paused.process.resume();

    assertThat(paused.put("key", new AccountV2(1, "")))
        .isInstanceOfSatisfying(
            WriteResult.Acknowledged.class,
            write -> assertThat(write.storedVersion()).isEqualTo(2));
    assertThat(cluster.getStatus().getSessionCount()).isEqualTo(2);
  }

  @Test
  void evictedOldBuildIsAdmittedAgainAfterRollback() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    old.process.pause();
    cluster.startChange(FORMAT, 2);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATED);
    old.process.resume();
    assertRefused(old.put("key", new AccountV1(1, "")), ErrorCode.NOT_ADMITTED);
    assertRefused(
        old.table.putAsync("key", new AccountV1(1, "")).getNow(null), ErrorCode.NOT_ADMITTED);

    cluster.rollBackChange(FORMAT);
    simulation.runUntil(() -> old.client.findUnreadyReason().isEmpty(), Duration.ofSeconds(30));

    assertThat(old.put("key", new AccountV1(1, ""))).isInstanceOf(WriteResult.Acknowledged.class);
  }

  private void repeatIncrement(
      Application<AccountV2> application,
      String key,
      AtomicBoolean stopped,
      Consumer<WriteResult> resultListener) {
    if (!stopped.get()) {
      application
          .table
          .updateAsync(key, AccountFixture::incrementBalance)
          .thenAccept(resultListener)
          .thenRun(() -> repeatIncrement(application, key, stopped, resultListener));
    }
  }

  /** Starts a process whose encoded commits reach the driver only after {@code sendPermit}. */
  private <T> Application<T> startApplicationWithDelayedCommits(
      Format<T> format, CompletableFuture<Void> sendPermit) {
    SimulatedProcess process = simulation.startProcess("delayed");
    TrackingTransport transport =
        new TrackingTransport(cluster.getConfig(), process.createTransport());
    TableStore driver =
        StoreConnector.openStores(cluster.getConfig(), process, transport).getTable();
    InvocationHandler handler =
        (proxy, method, arguments) ->
            method.getName().equals("commit")
                ? sendPermit.thenCompose(unused -> driver.commit((CommitRequest) arguments[0]))
                : method.invoke(driver, arguments);
    TableStore delayed =
        (TableStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TableStore.class}, handler);
    Phasegate.Builder builder =
        cluster
            .createClientBuilder(process)
            .format(format)
            .stores(new Stores(Map.of(StoreKind.TABLE, delayed)), transport);
    return new Application<>(
        new SimulatedApplication(process, simulation.awaitResult(builder.connectAsync())), format);
  }
}
