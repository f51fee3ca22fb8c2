package io.phasegate.internal.coordinator.recovery;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.coordinator.liveness.Connection;
import io.phasegate.internal.coordinator.liveness.ConnectionTable;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import java.util.List;

/** Finds the processes that can still use the server of an earlier generation. */
record GenerationReceipts(ConnectionTable connections) {
  private static final int MAX_LISTED_MEMBER_COUNT = 5;

  /** Throws unless each application process has received {@code generation}, or is evicted. */
  void checkReceivedByAll(long generation) {
    List<Member> members =
        connections.getConnections().stream()
            .filter(
                connection -> Generations.getGeneration(connection.getKnownEpoch()) < generation)
            .map(Connection::getMember)
            .filter(member -> !member.isNode())
            .toList();
    if (!members.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE,
          "the former primary may still serve processCount=%d without generation=%d, among them %s; repair the network, or stop those processes or that server and run `phasegate evict --session ID`"
              .formatted(
                  members.size(),
                  generation,
                  members.stream()
                      .limit(MAX_LISTED_MEMBER_COUNT)
                      .map(GenerationReceipts::describeMember)
                      .toList()));
    }
  }

  private static String describeMember(Member member) {
    return "sessionId=%x service=%s host=%s"
        .formatted(
            member.getSessionId(), member.identity().getService(), member.identity().getHost());
  }
}
