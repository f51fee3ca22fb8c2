package io.phasegate.internal.node;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.ClusterLayouts;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.SecretReferences;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.store.driver.StoreConnector;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The external cache of a coordinator's previous start: a line with its type, and one for each
 * server. A server that the cluster file no longer names gets no further fence, so it would keep
 * answering a process that missed the change.
 */
final class CacheServersFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheServersFile.class);
  private static final String FILE_NAME = "cache-servers";

  private CacheServersFile() {}

  /** A cache's type and servers. The built-in cache has neither. */
  private record Servers(String type, List<String> addresses) {
    static Servers listServers(@Nullable StoreConfig cache) {
      return cache == null
          ? new Servers("", List.of())
          : new Servers(
              cache.type(), StoreConnector.findProvider(cache.type()).listCacheServers(cache));
    }

    Servers removeAddresses(List<String> removed) {
      return new Servers(
          type, addresses.stream().filter(address -> !removed.contains(address)).toList());
    }

    /** Returns the servers that did not confirm it. */
    Servers retireServers(
        long clusterId, @Nullable StoreConfig credentials, Environment environment) {
      return addresses.isEmpty()
          ? this
          : new Servers(
              type,
              StoreConnector.findProvider(type)
                  .retireCacheServers(addresses, clusterId, credentials, environment));
    }
  }

  /**
   * At a coordinator's start, tries to retire the stored servers that the cluster file lacks, and
   * then stores the file's. A changed secret reference can remove one without a reconfiguration.
   */
  static void replaceServers(NodeContext context, long clusterId) {
    Path directory = context.getDataDirectory();
    StoreConfig cache = resolveCache(context.cluster());
    Servers current = Servers.listServers(cache);
    Servers stored = readServers(directory);
    if (stored.equals(current)) {
      return;
    }
    Servers unconfirmed = stored.removeAddresses(current.addresses());
    if (!isCopy(directory)) {
      try {
        unconfirmed = unconfirmed.retireServers(clusterId, cache, context.environment());
      } catch (PhasegateException e) {
        LOGGER.warn("cannot use the former cache of type={}: {}", stored.type(), e.getMessage());
      }
      if (!unconfirmed.addresses().isEmpty()) {
        LOGGER.warn(
            "former cache servers={} are unreachable or refuse the credentials; stop them if they run",
            unconfirmed.addresses());
      }
    }
    writeServers(directory, current);
  }

  /**
   * Retires the servers that {@code cluster} removes from the stopped coordinator with {@code
   * identity}, or throws unless each has confirmed it or is evicted.
   */
  static void retireRemovedServers(
      ClusterConfig cluster, IdentityFile.Contents identity, FormerCache former) {
    Path directory = cluster.dataDirectory().resolve(identity.nodeId());
    boolean isChanged =
        ClusterLayouts.isCacheChanged(identity.layout(), ClusterLayouts.describeLayout(cluster));
    String formerType = identity.layout().getOrDefault("cache.type", StoreConfig.BUILT_IN);
    if (formerType.equals(StoreConfig.BUILT_IN)
        || (!isChanged && !canResolveCache(cluster))
        || isCopy(directory)) {
      return;
    }
    StoreConfig formerCache = former.cluster() == null ? null : resolveCache(former.cluster());
    Servers stored = readServers(directory);
    if (stored.type().isEmpty()) {
      if (formerCache == null && isChanged) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "nodeId=%s has no record of its cache servers; pass the previous cluster file with --former-cluster"
                .formatted(identity.nodeId()));
      }
      stored = Servers.listServers(formerCache);
    }
    StoreConfig cache = resolveCache(cluster);
    Servers removed = stored.removeAddresses(Servers.listServers(cache).addresses());
    if (removed.addresses().isEmpty()) {
      return;
    }
    try (SystemEnvironment environment = new SystemEnvironment()) {
      List<String> unconfirmed =
          removed
              .removeAddresses(former.evictedServers())
              .retireServers(
                  HexFormat.fromHexDigitsToLong(identity.clusterId()),
                  formerCache == null ? cache : formerCache,
                  environment)
              .addresses();
      if (!unconfirmed.isEmpty()) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            "former cache servers=%s are silent or refuse the credentials, so a process that missed the stop could still read them; pass the previous cluster file with --former-cluster, stop them, or name each that no process can reach with --evict-server"
                .formatted(unconfirmed));
      }
    }
    writeServers(directory, stored.removeAddresses(removed.addresses()));
  }

  /** The original of a copied directory can still use the servers. */
  private static boolean isCopy(Path directory) {
    return RaftHost.isMarkedRestored(new SystemDisk(), directory)
        || CopyDetector.isCopied(directory);
  }

  private static boolean canResolveCache(ClusterConfig cluster) {
    return SecretReferences.findResolvedOptions(cluster.getStore(StoreKind.CACHE)).isPresent();
  }

  /** Returns null unless the cache is external. */
  private static @Nullable StoreConfig resolveCache(ClusterConfig cluster) {
    StoreConfig cache = cluster.stores().get(StoreKind.CACHE);
    return cache == null || cache.type().equals(StoreConfig.BUILT_IN)
        ? null
        : SecretReferences.resolveOptions(cache);
  }

  private static Servers readServers(Path directory) {
    Disk disk = new SystemDisk();
    Path file = directory.resolve(FILE_NAME);
    List<String> lines =
        disk.exists(file) ? disk.readFile(file).toStringUtf8().lines().toList() : List.of();
    return new Servers(lines.stream().findFirst().orElse(""), lines.stream().skip(1).toList());
  }

  private static void writeServers(Path directory, Servers servers) {
    new SystemDisk()
        .replaceFile(
            directory.resolve(FILE_NAME),
            ByteString.copyFromUtf8(
                servers.type() + "\n" + String.join("\n", servers.addresses())));
  }
}
