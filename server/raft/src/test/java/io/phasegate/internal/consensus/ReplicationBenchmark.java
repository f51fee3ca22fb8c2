package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.consensus.protocol.GroupRequest;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One of three benchmark processes, which prints its figures every second until it is killed. It
 * keeps commands in flight on the groups that it leads, and also sends 1,000 small commands a
 * second to the leaders of all groups, as a client would.
 *
 * <p>Arguments: nodeIndex firstPort dataDirectory groupCount commandBytes commandsInFlight. With
 * -Dbootstrap=true the node is a founding member. A file named {@code state} in the data directory
 * is the snapshot of every group.
 */
public final class ReplicationBenchmark {
  private static final RpcMethod<GroupRequest, Empty> PROPOSE =
      new RpcMethod<>(
          199,
          "benchmark.propose",
          GroupRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          Set.of(Role.TABLE));

  private final SystemEnvironment environment = new SystemEnvironment();
  private final List<RaftGroup<Empty>> groups = new ArrayList<>();
  private final List<LeaderClient> clients = new ArrayList<>();
  private final AtomicLong commandCount = new AtomicLong();
  private final AtomicLong errorCount = new AtomicLong();
  private final Queue<Long> latenciesNanos = new ConcurrentLinkedQueue<>();

  private ReplicationBenchmark() {}

  public static void main(String[] arguments) {
    int firstPort = Integer.parseInt(arguments[1]);
    List<NodeConfig> nodes =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new NodeConfig(
                        "replica" + index, new Address("127.0.0.1", firstPort + index), 0))
            .toList();
    ReplicationBenchmark benchmark = new ReplicationBenchmark();
    RaftHost host =
        benchmark.startNode(
            TestNode.createCluster(nodes, Path.of(arguments[2])),
            Integer.parseInt(arguments[0]),
            Integer.parseInt(arguments[3]));
    byte[] command = new byte[Integer.parseInt(arguments[4])];
    new SplittableRandom().nextBytes(command);
    for (int index = 0; index < Integer.parseInt(arguments[5]); index++) {
      benchmark.groups.forEach(group -> benchmark.proposeRepeatedly(group, command));
    }
    benchmark.runClient(host);
  }

  private RaftHost startNode(ClusterConfig cluster, int nodeIndex, int groupCount) {
    Transport transport = NettyTransport.create(cluster, Role.COORDINATOR, 2);
    NodeContext context = TestNode.createContext(cluster, nodeIndex, environment, transport);
    if (Boolean.getBoolean("bootstrap")) {
      RaftHost.bootstrapNode(new SystemDisk(), context.getDataDirectory());
    }
    RaftHost host = RaftHost.open(context, new SystemDisk());
    ChannelPool channels = new ChannelPool(transport);
    for (int groupId = 0; groupId < groupCount; groupId++) {
      List<NodeConfig> replicas = TestNode.getReplicas(cluster.coordinator().nodes(), groupId);
      groups.add(
          host.addGroup(
              groupId,
              replicas,
              new DiscardingStateMachine(cluster.dataDirectory().resolve("state")),
              isLeader -> {}));
      clients.add(new LeaderClient(environment, channels, replicas));
    }
    context
        .handlers()
        .register(
            PROPOSE,
            (peer, request) ->
                groups
                    .get(request.getGroupId())
                    .proposeCommand(ValueList.encodeCommand(0, 200), Priority.FOREGROUND));
    host.start();
    transport.listen(context.node().address(), context.handlers());
    return host;
  }

  private void proposeRepeatedly(RaftGroup<Empty> group, byte[] command) {
    group
        .proposeCommand(ByteString.copyFrom(command), Priority.BACKGROUND)
        .whenComplete(
            (result, error) -> {
              if (error == null) {
                commandCount.incrementAndGet();
                proposeRepeatedly(group, command);
              } else {
                environment.schedule(
                    Duration.ofSeconds(1), () -> proposeRepeatedly(group, command));
              }
            });
  }

  private void runClient(RaftHost host) {
    long startNanos = System.nanoTime();
    long previousCpuMillis = 0;
    for (long index = 1; ; index++) {
      long scheduledNanos = startNanos + index * 1_000_000;
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      int groupId = (int) (index % groups.size());
      clients
          .get(groupId)
          .call(
              PROPOSE,
              GroupRequest.newBuilder().setGroupId(groupId).build(),
              Duration.ofMillis(300),
              Duration.ofSeconds(10))
          .whenComplete(
              (result, error) -> {
                errorCount.addAndGet(error == null ? 0 : 1);
                latenciesNanos.add(System.nanoTime() - scheduledNanos);
              });
      if (index % 1000 == 0) {
        long cpuMillis = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
        printFigures(cpuMillis - previousCpuMillis, host.findUnreadyReason().orElse(""));
        previousCpuMillis = cpuMillis;
      }
    }
  }

  private void printFigures(long cpuMillis, String unreadyReason) {
    latenciesNanos.add(0L);
    List<Long> sorted =
        Stream.generate(latenciesNanos::poll).takeWhile(Objects::nonNull).sorted().toList();
    System.out.printf(
        "commands=%d cpuMillis=%d p50Millis=%.1f p99Millis=%.1f maxMillis=%.1f errors=%d leaders=%d %s%n",
        commandCount.getAndSet(0),
        cpuMillis,
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6,
        sorted.get(sorted.size() - 1) / 1e6,
        errorCount.getAndSet(0),
        groups.stream().filter(RaftGroup::isLeader).count(),
        unreadyReason);
  }

  /** Keeps no state, so that the figures are those of replication alone. */
  private record DiscardingStateMachine(Path snapshotFile) implements StateMachine<Empty> {
    @Override
    public long loadAppliedIndex() {
      return 0;
    }

    @Override
    public void applyEntry(long index, List<ByteString> commands, Consumer<Empty> resultConsumer) {
      commands.forEach(command -> resultConsumer.accept(Empty.getDefaultInstance()));
    }

    @Override
    public Runnable prepareFlush() {
      return () -> {};
    }

    @Override
    public Runnable prepareSnapshot(Path directory) {
      return () -> {
        try {
          Files.createLink(Files.createDirectory(directory).resolve("state"), snapshotFile);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      };
    }

    @Override
    public long restoreSnapshot(Path directory) {
      return 0;
    }
  }
}
