package io.phasegate.coordinator.barrier;

import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.membership.ExternalServer;
import java.util.function.LongConsumer;

/**
 * Asks one external server which sessions have announced themselves. The answer is also the
 * evidence on the leader's own link to it. Times are link check IDs.
 */
final class ServerPoller {
  private final LeaderTerm term;
  private final ExternalServer server;
  private final LongConsumer heardSessionListener;
  private long passedCheckId;
  private boolean polling;

  ServerPoller(LeaderTerm term, ExternalServer server, LongConsumer heardSessionListener) {
    this.term = term;
    this.server = server;
    this.heardSessionListener = heardSessionListener;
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
            (sessionIds, error) -> {
              polling = false;
              if (error == null) {
                passedCheckId = Math.max(passedCheckId, checkId);
                sessionIds.forEach(heardSessionListener::accept);
                if (isEvicted()) {
                  term.appendCommand(LogCommand.newBuilder().setRestoredServerId(server.id()));
                }
                term.requestEvaluation();
              }
            },
            term);
  }
}
