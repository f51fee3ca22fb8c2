package io.phasegate.internal.membership;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.MemberIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;

/**
 * An application's links to external servers. An adapter's call can stay pending for many checks,
 * so each link has at most one check and one announcement in progress. Thread-safe.
 */
public final class ExternalLinks implements Links {
  private record Announcement(String linkId, long sessionId) {}

  private record ServerCheck(long checkId, CompletableFuture<?> response) {}

  private final List<ExternalServer> servers;
  private final Map<String, ServerCheck> latestChecks = new ConcurrentHashMap<>();
  private final Set<Announcement> pendingAnnouncements = ConcurrentHashMap.newKeySet();

  private ExternalLinks(List<ExternalServer> servers) {
    this.servers = servers;
  }

  /** Returns the instance that all sessions of {@code stores} share. */
  public static ExternalLinks getShared(ClusterConfig cluster, Stores stores) {
    return stores.getSharedObject(
        ExternalLinks.class,
        ExternalLinks.class,
        () -> new ExternalLinks(ExternalServer.listServers(cluster, stores)));
  }

  @Override
  public List<String> checkLinks(
      Environment environment,
      LinkCheck check,
      CacheReplicaMap replicaMap,
      ObjLongConsumer<String> passListener) {
    List<String> serverIds = new ArrayList<>();
    for (ExternalServer server : servers) {
      if (!check.getExcludedNodeIdsList().contains(server.id())) {
        serverIds.add(server.id());
        ServerCheck current =
            latestChecks.compute(
                server.linkId(),
                (id, previous) ->
                    previous == null
                            || (previous.response().isDone() && previous.checkId() < check.getId())
                        ? new ServerCheck(check.getId(), server.store().checkLink(server.shard()))
                        : previous);
        current.response().thenRun(() -> passListener.accept(server.id(), current.checkId()));
      }
    }
    return serverIds;
  }

  @Override
  public void announceProcess(MemberIdentity identity) {
    for (ExternalServer server : servers) {
      Announcement announcement = new Announcement(server.linkId(), identity.getSessionId());
      if (pendingAnnouncements.add(announcement)) {
        server
            .store()
            .announceSession(server.shard(), identity)
            .whenComplete((response, error) -> pendingAnnouncements.remove(announcement));
      }
    }
  }
}
