package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.protocol.MemberIdentity;
import java.util.function.Consumer;

/**
 * Asks one external server which sessions have announced themselves. The answer is also the
 * evidence on the leader's own link to it. Times are link check IDs.
 */
final class ServerPoller {
  private final LeaderTerm term;
  private final ExternalServer server;
  private final Consumer<MemberIdentity> announcementListener;
  private long passedCheckId;
  private boolean polling;

  ServerPoller(
      LeaderTerm term, ExternalServer server, Consumer<MemberIdentity> announcementListener) {
    this.term = term;
    this.server = server;
    this.announcementListener = announcementListener;
  }

  String getServerId() {
    return server.id();
  }

  boolean isConnected(long minCheckId) {
    return passedCheckId >= minCheckId || isEvicted();
  }

  private boolean isEvicted() {
    return term.getState().getMembers().isNodeKnown(server.id());
  }

  void pollServer(long checkId) {
    if (polling) {
      return;
    }
    polling = true;
    server
        .store()
        .drainAnnouncedSessions(server.shard())
        .whenCompleteAsync(
            (identities, error) -> {
              polling = false;
              if (error == null) {
                passedCheckId = Math.max(passedCheckId, checkId);
                identities.forEach(announcementListener);
                if (isEvicted()) {
                  term.appendCommand(LogCommand.newBuilder().setRestoredServerId(server.id()));
                }
                term.requestEvaluation();
              }
            },
            term);
  }
}
