package io.phasegate.internal.node;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.internal.consensus.RaftHost;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.runtime.Disk;
import io.phasegate.internal.store.driver.SecretReferences;
import io.phasegate.protocol.StoreKind;
import io.phasegate.store.driver.StoreConnector;
import java.nio.file.Path;
import java.util.ArrayList;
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

  private CacheServersFile() {}

  /** Retires the stored servers that the cluster file lacks, and then stores the file's. */
  static void replaceServers(NodeContext context, long clusterId) {
    StoreConfig cache = context.cluster().stores().get(StoreKind.CACHE);
    List<String> currentLines = new ArrayList<>();
    if (cache != null && !cache.type().equals(StoreConfig.BUILT_IN)) {
      cache = SecretReferences.resolveOptions(cache);
      currentLines.add(cache.type());
      currentLines.addAll(StoreConnector.findProvider(cache.type()).listCacheServers(cache));
    }
    Disk disk = new SystemDisk();
    Path file = context.getDataDirectory().resolve("cache-servers");
    List<String> storedLines =
        disk.exists(file) ? disk.readFile(file).toStringUtf8().lines().toList() : List.of();
    if (storedLines.equals(currentLines)) {
      return;
    }
    List<String> formerServers =
        storedLines.stream().skip(1).filter(server -> !currentLines.contains(server)).toList();
    // The original of a copied directory can still use the servers.
    if (!formerServers.isEmpty() && !RaftHost.isMarkedRestored(disk, context.getDataDirectory())) {
      retireServers(context, clusterId, storedLines.get(0), formerServers, cache);
    }
    disk.replaceFile(file, ByteString.copyFromUtf8(String.join("\n", currentLines)));
  }

  /** The failure of a server is a common reason to replace it, so none prevents the start. */
  private static void retireServers(
      NodeContext context,
      long clusterId,
      String type,
      List<String> servers,
      @Nullable StoreConfig current) {
    List<String> unconfirmedServers = servers;
    try {
      unconfirmedServers =
          StoreConnector.findProvider(type)
              .retireCacheServers(servers, clusterId, current, context.environment());
    } catch (PhasegateException e) {
      LOGGER.warn("cannot use the former cache of type={}: {}", type, e.getMessage());
    }
    if (!unconfirmedServers.isEmpty()) {
      LOGGER.warn(
          "former cache servers={} are unreachable or refuse the credentials; stop them if they run",
          unconfirmedServers);
    }
  }
}
