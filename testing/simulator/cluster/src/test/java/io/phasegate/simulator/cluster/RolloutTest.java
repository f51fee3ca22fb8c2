package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.ThrottleChange;
import io.phasegate.protocol.CountVersionsRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RolloutTest extends AccountFixture {
  private static final int ROW_COUNT = 2_000;

  @Test
  void cacheOnlyEntryMovesBetweenBuildsWithoutMiss() {
    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    Cache<AccountV1> oldCache = old.client.getCache(OLD_BUILD);
    Cache<AccountV2> dualCache = startApplication("dual", DUAL_BUILD).client.getCache(DUAL_BUILD);
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    for (long balance = 1; balance <= 6; balance++) {
      simulation
          .awaitResult(dualCache.setAsync("login", new AccountV2(-balance, "email")))
          .getOrThrow();
      assertThat(readLogin(oldCache)).map(AccountV1::balance).contains(-balance);
      simulation
          .awaitResult(oldCache.setAsync("login", new AccountV1(balance, "fax")))
          .getOrThrow();
      assertThat(readLogin(dualCache)).contains(new AccountV2(balance, "email"));
      simulation.runFor(Duration.ofMinutes(1));
    }

    old.stop();
    long deadlineNanos = simulation.getNowNanos() + Duration.ofMinutes(1).toNanos();
    while (cluster.getChangeStatus(FORMAT).getChange().getPhase() != Phase.STABLE) {
      assertThat(simulation.getNowNanos()).isLessThan(deadlineNanos);
      assertThat(readLogin(dualCache)).contains(new AccountV2(6, "email"));
    }
    assertThat(readLogin(startApplication("new", NEW_BUILD).client.getCache(NEW_BUILD)))
        .contains(new AccountV2(6, "email"));
  }

  @Test
  void oldBuildReadsEveryWriteAfterRollbackDuringBackfill() {
    Application<AccountV1> loader = startApplication("loader", OLD_BUILD);
    IntStream.range(0, ROW_COUNT)
        .forEach(row -> loader.put("key-" + row, new AccountV1(row, "fax-" + row)).getOrThrow());
    loader.stop();
    Application<AccountV2> dual = startApplication("dual", DUAL_BUILD);
    cluster.startChange(FORMAT, 2, Hold.BEFORE_BACKFILL);
    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    for (int row = 0; row < ROW_COUNT; row += 10) {
      dual.put("key-" + row, new AccountV2(-row, "email")).getOrThrow();
    }
    cluster.executeCommand(
        AdminCommand.newBuilder()
            .setThrottle(
                ThrottleChange.newBuilder().setFormat(FORMAT).setMaxRecordsPerSecond(100)));
    cluster.executeCommand(
        AdminCommand.newBuilder().setPromote(PromoteChange.newBuilder().setFormat(FORMAT)));
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(countNewRows()).isBetween(ROW_COUNT / 4L, ROW_COUNT * 3L / 4);

    cluster.rollBackChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.ROLLED_BACK);

    Application<AccountV1> old = startApplication("old", OLD_BUILD);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(old.get("key-" + row))
          .contains(new AccountV1(row % 10 == 0 ? -row : row, "fax-" + row));
    }
  }

  @Test
  void writersSwitchAfterLastServiceHasDeployed() {
    Map<String, SimulatedApplication> oldServices = new LinkedHashMap<>();
    for (String service : List.of("web", "worker", "search")) {
      oldServices.put(service, startService(service, OLD_BUILD));
    }
    Application<AccountV2> writer = startApplication("writer", DUAL_BUILD);
    cluster.startChange(FORMAT, 2);

    oldServices.forEach(
        (service, oldService) -> {
          simulation.runFor(Duration.ofMinutes(2));
          assertThat(writeAndGetVersion(writer)).isEqualTo(1);
          startService(service, DUAL_BUILD);
          simulation.awaitResult(oldService.client().closeAsync());
        });

    cluster.runUntilPhase(FORMAT, Phase.MIGRATING);
    assertThat(writeAndGetVersion(writer)).isEqualTo(2);
  }

  private SimulatedApplication startService(String service, Format<?> format) {
    return cluster.startApplication(
        service, builder -> builder.service(service).buildName(format.toString()).format(format));
  }

  private static int writeAndGetVersion(Application<AccountV2> writer) {
    return ((WriteResult.Acknowledged) writer.put("key", new AccountV2(1, ""))).storedVersion();
  }

  private <T> Optional<T> readLogin(Cache<T> cache) {
    return simulation.awaitResult(cache.getAsync("login")).getOrThrow();
  }

  private long countNewRows() {
    TableStore table = cluster.getStores().getTable();
    return IntStream.range(0, table.getShardCount())
        .mapToObj(
            shard -> CountVersionsRequest.newBuilder().setShard(shard).setFormat(FORMAT).build())
        .mapToLong(
            request ->
                simulation.awaitResult(table.countVersions(request)).getRecordCountsOrDefault(2, 0))
        .sum();
  }
}
