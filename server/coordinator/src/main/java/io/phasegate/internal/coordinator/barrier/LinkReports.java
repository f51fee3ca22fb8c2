package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.protocol.LinkEvidence;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The evidence of all members, indexed so that no query visits those that have passed the check in
 * question. The leader makes hundreds of queries a second.
 */
final class LinkReports {
  private static final int MAX_VISITED_COUNT = 256;

  private final Map<Long, MemberLinks> linksBySessionId = new HashMap<>();
  private final NavigableMap<Long, Set<MemberLinks>> linksByReportedCheckId = new TreeMap<>();
  private final Set<MemberLinks> laggingMembers = new LinkedHashSet<>();
  private final Set<MemberLinks> nodes = new LinkedHashSet<>();

  void addMember(Member member) {
    removeMember(member);
    MemberLinks links = new MemberLinks(member);
    linksBySessionId.put(member.getSessionId(), links);
    addToCheckIndex(links);
    if (member.isNode()) {
      nodes.add(links);
    }
  }

  void removeMember(Member member) {
    MemberLinks links = linksBySessionId.remove(member.getSessionId());
    if (links != null) {
      removeFromCheckIndex(links);
      laggingMembers.remove(links);
      nodes.remove(links);
    }
  }

  /** Calls {@link MemberLinks#recordEvidence}, unless the member has reported a later check. */
  void recordEvidence(
      MemberLinks links, LinkEvidence evidence, long firstCheckId, long maxAgeMillis) {
    if (evidence.getCheckId() <= links.getReportedCheckId()) {
      return;
    }
    removeFromCheckIndex(links);
    links.recordEvidence(evidence, firstCheckId, maxAgeMillis);
    addToCheckIndex(links);
    if (evidence.getLaggingLinksCount() > 0) {
      laggingMembers.add(links);
    } else {
      laggingMembers.remove(links);
    }
  }

  @Nullable MemberLinks findMember(long sessionId) {
    return linksBySessionId.get(sessionId);
  }

  int countMembers() {
    return linksBySessionId.size();
  }

  /** Returns the members whose latest report names a link that had not passed its check. */
  Collection<MemberLinks> getLaggingMembers() {
    return Collections.unmodifiableSet(laggingMembers);
  }

  Collection<MemberLinks> getNodes() {
    return Collections.unmodifiableSet(nodes);
  }

  /** Counts the members that have reported neither {@code checkId} nor a later check. */
  int countUnreportedMembers(long checkId) {
    int count = 0;
    for (Set<MemberLinks> members : linksByReportedCheckId.headMap(checkId).values()) {
      count += members.size();
    }
    return count;
  }

  /** Returns those members in the order of their latest reports. */
  Stream<MemberLinks> streamUnreportedMembers(long checkId) {
    return linksByReportedCheckId.headMap(checkId).values().stream().flatMap(Set::stream);
  }

  /**
   * Returns a member for which {@code isAwaited} holds, or 0. It must not hold for one that has
   * passed {@code checkId} on every link. Reports arrive roughly in the order of the previous ones,
   * so awaiting a late member needs few evaluations.
   */
  long findAwaitedSessionId(long checkId, Predicate<MemberLinks> isAwaited) {
    List<Set<MemberLinks>> candidates = new ArrayList<>(List.of(laggingMembers));
    candidates.addAll(linksByReportedCheckId.headMap(checkId).values());
    long sessionId = 0;
    int awaitedCount = 0;
    for (Set<MemberLinks> members : candidates) {
      for (MemberLinks links : members) {
        if (isAwaited.test(links)) {
          sessionId = links.member.getSessionId();
          if (++awaitedCount == MAX_VISITED_COUNT) {
            return sessionId;
          }
        }
      }
    }
    return sessionId;
  }

  private void addToCheckIndex(MemberLinks links) {
    linksByReportedCheckId
        .computeIfAbsent(links.getReportedCheckId(), checkId -> new LinkedHashSet<>())
        .add(links);
  }

  private void removeFromCheckIndex(MemberLinks links) {
    Set<MemberLinks> members =
        Objects.requireNonNull(linksByReportedCheckId.get(links.getReportedCheckId()));
    members.remove(links);
    if (members.isEmpty()) {
      linksByReportedCheckId.remove(links.getReportedCheckId());
    }
  }
}
