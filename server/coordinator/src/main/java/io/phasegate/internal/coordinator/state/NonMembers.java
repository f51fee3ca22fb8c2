package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.MembersSnapshot;
import io.phasegate.protocol.MemberIdentity;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The processes that may be running although they are not members. */
public final class NonMembers {
  /** Bounds the snapshot and the nodes' watch list. */
  private static final int MAX_COUNT = 1024;

  private final Map<Long, MemberIdentity> evictedSessions = new LinkedHashMap<>();
  private final Map<Long, MemberIdentity> heardProcesses = new LinkedHashMap<>();

  NonMembers(MembersSnapshot snapshot) {
    snapshot.getEvictedSessionsList().forEach(this::addEvictedSession);
    snapshot.getHeardProcessesList().forEach(this::addHeardProcess);
  }

  /** Returns the latest sessions that were evicted without proof of their end, by session ID. */
  public Map<Long, MemberIdentity> getEvictedSessions() {
    return Collections.unmodifiableMap(evictedSessions);
  }

  /**
   * Returns the processes that a store has heard, by session ID. Each blocks forward steps until it
   * reaches the coordinator or is evicted again.
   */
  public Map<Long, MemberIdentity> getHeardProcesses() {
    return Collections.unmodifiableMap(heardProcesses);
  }

  void addEvictedSession(MemberIdentity identity) {
    evictedSessions.put(identity.getSessionId(), identity);
    if (evictedSessions.size() > MAX_COUNT) {
      evictedSessions.remove(evictedSessions.keySet().iterator().next());
    }
  }

  /** A process above the limit is added when it is heard again, and the others block meanwhile. */
  void addHeardProcess(MemberIdentity identity) {
    if (heardProcesses.size() < MAX_COUNT) {
      heardProcesses.put(identity.getSessionId(), identity);
    }
  }

  /** Returns the number of heard processes that {@code selector} matched. */
  int evictHeardProcesses(Predicate<MemberIdentity> selector) {
    List<MemberIdentity> selected = heardProcesses.values().stream().filter(selector).toList();
    for (MemberIdentity identity : selected) {
      heardProcesses.remove(identity.getSessionId());
      addEvictedSession(identity);
    }
    return selected.size();
  }

  void removeSession(long sessionId) {
    evictedSessions.remove(sessionId);
    heardProcesses.remove(sessionId);
  }

  /** Only one run of a node can listen on its address. */
  void removeEarlierRuns(MemberIdentity node) {
    heardProcesses
        .values()
        .removeIf(
            other ->
                other.getService().equals(node.getService())
                    && other.getInstance().equals(node.getInstance())
                    && other.getHost().equals(node.getHost()));
  }
}
