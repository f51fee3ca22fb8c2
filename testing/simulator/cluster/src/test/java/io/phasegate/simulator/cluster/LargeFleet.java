package io.phasegate.simulator.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.client.Phasegate;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.RelayConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import io.phasegate.protocol.StoreKind;
import io.phasegate.simulator.SimulatedProcess;
import io.phasegate.simulator.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The topology of scale-1000.yaml, or a fraction of it, in simulated time. */
final class LargeFleet {
  record ItemV1(long id) {}

  record ItemV2(long id, long count) {}

  static final int RELAY_GROUP_COUNT = 6;
  private static final int ZONE_COUNT = 3;
  private static final int PROCESSES_PER_MACHINE = 7;
  private static final List<Format<ItemV2>> FORMATS =
      IntStream.range(0, 21).mapToObj(index -> defineFormat("item" + index)).toList();

  final Simulation simulation;
  final SimulatedCluster cluster;
  final List<SimulatedProcess> applications = new ArrayList<>();
  final List<Phasegate> clients = new ArrayList<>();
  private int changeCount;

  /** Starts a fleet of {@code machineCount} machines, which is a multiple of 100. */
  LargeFleet(long seed, int machineCount) {
    simulation = new Simulation(seed);
    int scale = machineCount / 100;
    cluster = new SimulatedCluster(simulation, ClusterOptions.DEFAULT, createConfig(scale));
    List<CompletableFuture<Phasegate>> connections = new ArrayList<>();
    for (int index = 0; index < 30 * scale * PROCESSES_PER_MACHINE; index++) {
      connections.add(
          createBuilder("application-" + (1 + index / PROCESSES_PER_MACHINE))
              .backfill(false)
              .connectAsync());
    }
    for (int number = 1; number <= 9 * scale; number++) {
      connections.add(createBuilder("converter-" + number).backfill(true).connectAsync());
    }
    connections.forEach(connection -> clients.add(simulation.awaitResult(connection)));
  }

  static Format<ItemV2> getTrafficFormat() {
    return FORMATS.get(0);
  }

  static int getZone(String host) {
    return (Integer.parseInt(host.substring(host.indexOf('-') + 1)) - 1) % ZONE_COUNT;
  }

  List<SimulatedProcess> listProcesses() {
    return Stream.concat(
            cluster.getNodes().stream().map(SimulatedNode::getProcess), applications.stream())
        .toList();
  }

  List<String> listHosts(Predicate<String> selector) {
    return listProcesses().stream()
        .map(SimulatedProcess::getHost)
        .distinct()
        .filter(selector)
        .toList();
  }

  /** Starts a change that holds after its first step, and returns its format. */
  String startStep() {
    String format = FORMATS.get(++changeCount).getName();
    cluster.startChange(format, 2, Hold.BEFORE_SWITCH);
    return format;
  }

  /** Returns the time from the start of a change until its first step is complete. */
  Duration runStep() {
    long startNanos = simulation.getNowNanos();
    cluster.runUntilPhase(startStep(), Phase.EXPANDED);
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  private Phasegate.Builder createBuilder(String host) {
    SimulatedProcess process = simulation.startProcess(host);
    applications.add(process);
    Phasegate.Builder builder = cluster.createClientBuilder(process);
    FORMATS.forEach(builder::format);
    return builder;
  }

  private static Format<ItemV2> defineFormat(String name) {
    return Format.define(name, 1, JsonCodec.of(ItemV1.class))
        .addVersion(
            2,
            JsonCodec.of(ItemV2.class),
            item -> new ItemV2(item.id(), 0),
            item -> new ItemV1(item.id()));
  }

  private static ClusterConfig createConfig(int scale) {
    return new ClusterConfig(
        "simulation",
        Path.of("/data"),
        null,
        new CoordinatorConfig(
            SimulatedCluster.createNodes("coordinator", 3),
            CoordinatorConfig.DEFAULT_SESSION_TIMEOUT),
        new TreeMap<>(
            Map.of(
                StoreKind.TABLE, createStore("table", 36 * scale, 36 * scale),
                StoreKind.QUEUE, createStore("queue", 3 * scale, 3 * scale),
                StoreKind.CACHE, createStore("cache", 9 * scale, 3 * scale))),
        new RelayConfig(
            SimulatedCluster.createNodes("relay", RELAY_GROUP_COUNT * (2 * scale + 1)),
            RELAY_GROUP_COUNT,
            Duration.ZERO));
  }

  private static StoreConfig createStore(String name, int nodeCount, int shardCount) {
    ObjectNode options = JsonNodeFactory.instance.objectNode();
    if (name.equals("cache")) {
      options.put("maxMebibytes", 16);
    }
    return new StoreConfig(
        StoreConfig.BUILT_IN,
        shardCount,
        3,
        SimulatedCluster.createNodes(name, nodeCount),
        options);
  }
}
