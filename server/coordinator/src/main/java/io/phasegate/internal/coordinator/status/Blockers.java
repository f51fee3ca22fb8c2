package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.protocol.Blocker;
import io.phasegate.protocol.MemberIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects blockers, grouping members by service, host and build. */
final class Blockers {
  private static final int MAX_SESSION_ID_COUNT = 10;

  private final List<Blocker> blockers = new ArrayList<>();

  void add(Blocker.Kind kind, String reason, String nextAction) {
    add(createBlocker(kind, reason, nextAction));
  }

  void add(Blocker.Builder blocker) {
    blockers.add(blocker.build());
  }

  void addMembers(List<Member> members, Blocker.Kind kind, String reason, String nextAction) {
    Map<List<String>, Blocker.Builder> groups = new LinkedHashMap<>();
    for (Member member : members) {
      MemberIdentity identity = member.identity();
      Blocker.Builder group =
          groups.computeIfAbsent(
              List.of(identity.getService(), identity.getHost(), identity.getBuild()),
              key ->
                  createBlocker(kind, reason, nextAction)
                      .setService(identity.getService())
                      .setHost(identity.getHost())
                      .setBuild(identity.getBuild()));
      group.setMemberCount(group.getMemberCount() + 1);
      if (group.getSessionIdsCount() < MAX_SESSION_ID_COUNT) {
        group.addSessionIds(identity.getSessionId());
      }
    }
    groups.values().forEach(this::add);
  }

  List<Blocker> toList() {
    return List.copyOf(blockers);
  }

  static Blocker.Builder createBlocker(Blocker.Kind kind, String reason, String nextAction) {
    return Blocker.newBuilder().setKind(kind).setReason(reason).setNextAction(nextAction);
  }
}
