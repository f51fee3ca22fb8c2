package io.phasegate.internal.membership;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.LinkEvidence;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.MemberIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence that a process's links work. Sessions that share connections share an
 * instance, and so send one call per link and check. Thread-safe.
 */
public final class PeerChecker {
  private static final LinkCheck WARM_UP_CHECK =
      LinkCheck.newBuilder().setId(1).setTimeoutMillis(100).setMaxAgeMillis(1000).build();

  /** A check that has neither passed on every link nor timed out. */
  private record PendingCheck(long id, Set<String> awaitedNodeIds, CompletableFuture<Void> ended) {}

  private final Links links;
  private final @Nullable PeerChecker parent;
  private final Map<String, Long> passedCheckIds = new HashMap<>();
  private final List<PendingCheck> pendingChecks = new ArrayList<>();
  private long lastCheckId;
  private CompletableFuture<LinkEvidence> lastResult =
      CompletableFuture.completedFuture(LinkEvidence.getDefaultInstance());

  public PeerChecker(Links links) {
    this(links, null);
  }

  private PeerChecker(Links links, @Nullable PeerChecker parent) {
    this.links = links;
    this.parent = parent;
  }

  /** Returns a checker of this one's links and {@code additionalLinks}. */
  public PeerChecker withLinks(Links additionalLinks) {
    return new PeerChecker(additionalLinks, this);
  }

  /**
   * Checks links until one has passed, so that the first step does not wait for class loading. It
   * omits the links that a session has added to those of its process.
   */
  void warmUp(Environment environment, CacheReplicaMap replicaMap) {
    (parent == null ? this : parent).warmUpAllLinks(environment, replicaMap);
  }

  private void warmUpAllLinks(Environment environment, CacheReplicaMap replicaMap) {
    if (parent != null) {
      parent.warmUpAllLinks(environment, replicaMap);
    }
    if (!hasPassedLink()) {
      links.checkLinks(environment, WARM_UP_CHECK, replicaMap, this::recordPass);
    }
  }

  public void announceProcess(MemberIdentity identity) {
    links.announceProcess(identity);
    if (parent != null) {
      parent.announceProcess(identity);
    }
  }

  /**
   * Completes when every link has passed {@code check}, or at its timeout, and never fails. A check
   * that is not the newest gets the result of the newest.
   */
  public CompletableFuture<LinkEvidence> checkLinks(
      Environment environment, LinkCheck check, CacheReplicaMap replicaMap) {
    CompletableFuture<LinkEvidence> result = checkOwnLinks(environment, check, replicaMap);
    return parent == null
        ? result
        : result.thenCombine(
            parent.checkLinks(environment, check, replicaMap), PeerChecker::mergeEvidence);
  }

  /** Combines the evidence on two disjoint sets of links. */
  public static LinkEvidence mergeEvidence(LinkEvidence first, LinkEvidence second) {
    return first.toBuilder()
        .setCheckId(Math.min(first.getCheckId(), second.getCheckId()))
        .putAllLaggingLinks(second.getLaggingLinksMap())
        .build();
  }

  private CompletableFuture<LinkEvidence> checkOwnLinks(
      Environment environment, LinkCheck check, CacheReplicaMap replicaMap) {
    CompletableFuture<LinkEvidence> result = new CompletableFuture<>();
    synchronized (this) {
      if (check.getId() <= lastCheckId) {
        return lastResult;
      }
      lastCheckId = check.getId();
      lastResult = result;
    }
    PendingCheck pending =
        new PendingCheck(
            check.getId(),
            new LinkedHashSet<>(links.checkLinks(environment, check, replicaMap, this::recordPass)),
            new CompletableFuture<>());
    if (addPendingCheck(pending)) {
      Cancellable timer =
          environment.schedule(
              Duration.ofMillis(check.getTimeoutMillis()), () -> pending.ended().complete(null));
      pending.ended().thenRun(timer::cancel);
    } else {
      pending.ended().complete(null);
    }
    pending.ended().thenRun(() -> result.complete(endCheck(pending)));
    return result;
  }

  /** Returns false if every link has passed already. */
  private synchronized boolean addPendingCheck(PendingCheck check) {
    check
        .awaitedNodeIds()
        .removeIf(nodeId -> passedCheckIds.getOrDefault(nodeId, 0L) >= check.id());
    pendingChecks.add(check);
    return !check.awaitedNodeIds().isEmpty();
  }

  private synchronized LinkEvidence endCheck(PendingCheck check) {
    pendingChecks.removeIf(other -> other.id() == check.id());
    LinkEvidence.Builder evidence = LinkEvidence.newBuilder().setCheckId(check.id());
    check
        .awaitedNodeIds()
        .forEach(
            nodeId -> evidence.putLaggingLinks(nodeId, passedCheckIds.getOrDefault(nodeId, 0L)));
    return evidence.build();
  }

  private synchronized boolean hasPassedLink() {
    return !passedCheckIds.isEmpty();
  }

  private void recordPass(String nodeId, long checkId) {
    List<PendingCheck> passedChecks = new ArrayList<>();
    synchronized (this) {
      passedCheckIds.merge(nodeId, checkId, Math::max);
      for (PendingCheck check : pendingChecks) {
        if (check.id() <= checkId
            && check.awaitedNodeIds().remove(nodeId)
            && check.awaitedNodeIds().isEmpty()) {
          passedChecks.add(check);
        }
      }
    }
    passedChecks.forEach(check -> check.ended().complete(null));
  }
}
