package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.ClusterVersions;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A simulated table and cache, and three builds of a format whose change is lossy both ways. */
abstract class AccountFixture {
  record AccountV1(long balance, String fax) {}

  record AccountV2(long balance, String email) {}

  static final String FORMAT = "account";
  static final Format<AccountV1> OLD_BUILD =
      Format.define(FORMAT, 1, JsonCodec.of(AccountV1.class));
  static final Format<AccountV2> DUAL_BUILD =
      OLD_BUILD.addVersion(
          2,
          JsonCodec.of(AccountV2.class),
          account -> new AccountV2(account.balance(), ""),
          account -> new AccountV1(account.balance(), ""));
  static final Format<AccountV2> NEW_BUILD =
      Format.define(FORMAT, 2, JsonCodec.of(AccountV2.class));

  final Simulation simulation;
  final SimulatedCluster cluster;

  AccountFixture() {
    this(new Simulation(1), ClusterOptions.DEFAULT);
  }

  AccountFixture(Simulation simulation, ClusterOptions options) {
    this.simulation = simulation;
    cluster = new SimulatedCluster(simulation, options, StoreKind.TABLE, StoreKind.CACHE);
  }

  /** A process of one build, whose methods run the simulation until the operation has a result. */
  final class Application<T> {
    final SimulatedProcess process;
    final Phasegate client;
    final Table<T> table;

    Application(SimulatedApplication application, Format<T> format) {
      process = application.process();
      client = application.client();
      table = client.getTable(format);
    }

    WriteResult put(String key, T value) {
      return simulation.awaitResult(table.putAsync(key, value));
    }

    Optional<T> get(String key) {
      return simulation.awaitResult(table.getAsync(key)).getOrThrow();
    }

    void stop() {
      simulation.awaitResult(client.closeAsync());
      process.kill();
    }
  }

  <T> Application<T> startApplication(String host, Format<T> format) {
    return new Application<>(
        cluster.startApplication(
            host, builder -> builder.buildName(format.toString()).format(format).backfill(true)),
        format);
  }

  <T> Cache<T> startCache(String host, Format<T> format) {
    return startApplication(host, format).client.getCache(format);
  }

  /** Sets the entry "key", and waits until the slowest reachable replica has it. */
  <T> void setEntry(Cache<T> cache, T value) {
    simulation.awaitResult(cache.setAsync("key", value)).getOrThrow();
    simulation.runFor(Duration.ofMillis(10));
  }

  /** Returns the build that {@link #startApplication} registers for {@code format}. */
  static ServiceBuild describeBuild(Format<?> format) {
    return ServiceBuild.newBuilder()
        .setService("application")
        .setBuild(format.toString())
        .addCapabilities(format.getCapability())
        .setClusterVersions(ClusterVersions.SUPPORTED)
        .build();
  }

  /** Lets {@code host} reserve an order on two replicas, after which it reaches only cache-1. */
  void confineNextWriteToFirstReplica(String host) {
    simulation.getNetwork().dropTraffic(host, "cache-3");
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof EntryBatch batch && batch.getShard() == 1) {
                simulation.getNetwork().dropTraffic(host, "cache-2");
              }
            });
  }

  void runUpgrade() {
    cluster.startChange(FORMAT, 2);
    cluster.contractChange(FORMAT);
    cluster.runUntilPhase(FORMAT, Phase.STABLE);
  }

  String findKeyInShard(int shard) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "key-" + number)
        .filter(key -> cluster.getStores().getTable().getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }

  static AccountV2 incrementBalance(Optional<AccountV2> account) {
    return new AccountV2(account.map(AccountV2::balance).orElse(0L) + 1, "a@example.com");
  }

  static void assertRefused(WriteResult result, ErrorCode expectedCode) {
    assertThat(result)
        .isInstanceOfSatisfying(
            WriteResult.Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(expectedCode));
  }

  /** Returns a list that receives the kind of each later command to cache replica {@code shard}. */
  final List<EntryCommand.Kind> recordCommandKinds(int shard) {
    List<EntryCommand.Kind> kinds = new ArrayList<>();
    simulation
        .getNetwork()
        .addCallObserver(
            call -> {
              if (call.request() instanceof EntryBatch batch && batch.getShard() == shard) {
                batch.getCommandsList().forEach(command -> kinds.add(command.getKind()));
              }
            });
    return kinds;
  }
}
