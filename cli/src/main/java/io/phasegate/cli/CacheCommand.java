package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cache",
    description = "Manages cache bindings and the replicas of the built-in cache.",
    subcommands = {CacheCommand.Replace.class, CacheCommand.Unbind.class})
final class CacheCommand {
  private CacheCommand() {}

  @Command(
      name = "replace",
      description = {
        "Moves a cache replica to another address.",
        "Start the replacement first, with the same node ID. It is unready from the return of this command until it has copied the entries."
      },
      footer = {"%nExample:", "  phasegate cache replace cache-2 10.0.4.9:7402"})
  static final class Replace extends MutatingCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Parameters(
        index = "0",
        paramLabel = "NODE_ID",
        description = "The node's id in the cluster file.")
    private String nodeId;

    @Parameters(
        index = "1",
        paramLabel = "HOST:PORT",
        description = "The address of the replacement.")
    private String address;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getReplaceCacheReplicaBuilder().setNodeId(nodeId).setAddress(address);
    }

    /** Until then the replacement reports ready, although it has copied nothing. */
    @Override
    void waitForEffect(AdminClient admin) throws InterruptedException {
      long deadlineNanos = System.nanoTime() + getCallTimeout().toNanos();
      while (!hasReplacementJoined(
          admin.getStatus("").join().getCommittedState().getCacheReplicaMap())) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new PhasegateException(
              ErrorCode.TIMEOUT,
              "address="
                  + address
                  + " has not yet received the replica map; `phasegate status` shows the blockers, and repeating this command waits again");
        }
        Thread.sleep(POLL_INTERVAL.toMillis());
      }
    }

    private boolean hasReplacementJoined(CacheReplicaMap replicaMap) {
      if (!address.equals(replicaMap.getReplacedAddressesMap().get(nodeId))) {
        return false;
      }
      ClusterConfig cluster = loadClusterWithStores();
      StoreConfig config = cluster.getStore(StoreKind.CACHE);
      int shard = config.nodes().stream().map(NodeConfig::id).toList().indexOf(nodeId);
      // Only the cache is opened, because the table and the queue may be down.
      try (SystemEnvironment environment = new SystemEnvironment();
          NettyTransport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
          ChannelPool channels = new ChannelPool(transport)) {
        CacheDriver cache = new CacheDriver(environment, channels, config);
        cache.adoptReplicaMap(replicaMap);
        return cache
            .getRecoveryState(shard)
            .handle(
                (state, error) ->
                    error == null
                        && state.getFence().getCacheReplicaMap().getGeneration()
                            >= replicaMap.getGeneration())
            .join();
      }
    }
  }

  @Command(
      name = "unbind",
      description = {
        "Removes a cache binding permanently.",
        "A build that still declares it reads the table."
      },
      footer = {"%nExample:", "  phasegate cache unbind listing card:"})
  static final class Unbind extends MutatingCommand {
    @Parameters(
        index = "0",
        paramLabel = "CACHE_FORMAT",
        description = "The format of the entries.")
    private String cacheFormat;

    @Parameters(index = "1", paramLabel = "KEY_PREFIX", description = "The binding's key prefix.")
    private String keyPrefix;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getRemoveCacheBindingBuilder().setFormat(cacheFormat).setKey(keyPrefix);
    }
  }
}
