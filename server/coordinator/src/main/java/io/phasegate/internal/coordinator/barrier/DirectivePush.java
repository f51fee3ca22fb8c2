package io.phasegate.internal.coordinator.barrier;

import io.phasegate.internal.coordinator.liveness.Connection;
import io.phasegate.internal.coordinator.liveness.ConnectionTable;
import io.phasegate.internal.coordinator.liveness.PushProgress;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.Directive;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One directive, of which each connection gets the parts that it has not carried yet. While the
 * fleet has a backlog, a link check alone goes only to a member with at most one check outstanding.
 *
 * @param directive everything except the committed state
 * @param startsFills whether its completed epoch starts the fills of a cache binding
 */
record DirectivePush(Directive directive, EncodedState committed, boolean startsFills) {
  private record Parts(EncodedState.Form stateForm, boolean hasFence, boolean hasRound) {}

  private static final Parts NO_PARTS =
      new Parts(EncodedState.Form.ABSENT, /* hasFence= */ false, /* hasRound= */ false);

  /** Returns the push that follows this one, if members must act on the difference at once. */
  Optional<DirectivePush> createSuccessor(Directive next, EncodedState nextCommitted) {
    boolean nextStartsFills =
        nextCommitted.state().getCacheBindingsList().stream()
            .anyMatch(
                binding ->
                    binding.getFirstEpoch() > directive.getCompletedEpoch()
                        && binding.getFirstEpoch() <= next.getCompletedEpoch());
    boolean isUrgent =
        nextCommitted.state().getEpoch() != committed.state().getEpoch()
            || next.getFence().getEpoch() != directive.getFence().getEpoch()
            || next.getLinkCheck().getId() > directive.getLinkCheck().getId()
            || next.getRound().getId() > directive.getRound().getId()
            || nextStartsFills;
    return isUrgent
        ? Optional.of(new DirectivePush(next, nextCommitted, nextStartsFills))
        : Optional.empty();
  }

  /**
   * Pushes to all nodes or all applications, with one message for those that lack equal parts.
   * Returns their number.
   */
  int pushToMembers(ConnectionTable connections, boolean isNode, boolean hasBacklog) {
    Map<Parts, List<Connection>> receiversByParts = new LinkedHashMap<>();
    for (Connection connection : connections.getConnections()) {
      if (connection.getMember().isNode() == isNode) {
        claimMissingParts(connection, hasBacklog)
            .ifPresent(
                parts ->
                    receiversByParts
                        .computeIfAbsent(parts, unused -> new ArrayList<>())
                        .add(connection));
      }
    }
    receiversByParts.forEach(
        (parts, receivers) ->
            connections.pushToAll(receivers, SessionMethods.DIRECT, createMessage(parts)));
    return receiversByParts.values().stream().mapToInt(List::size).sum();
  }

  /** Returns whether {@code connection} needed a message. */
  boolean pushToMember(Connection connection) {
    Optional<Parts> missing = claimMissingParts(connection, /* hasBacklog= */ true);
    missing.ifPresent(parts -> connection.push(SessionMethods.DIRECT, createMessage(parts)));
    return missing.isPresent();
  }

  /** Returns what {@code connection} needs, if anything, and records it as pushed. */
  private Optional<Parts> claimMissingParts(Connection connection, boolean hasBacklog) {
    PushProgress pushed = connection.getPushProgress();
    Parts parts =
        new Parts(
            committed.selectFormByEpoch(Math.max(pushed.getEpoch(), connection.getKnownEpoch())),
            pushed.getFenceEpoch() < directive.getFence().getEpoch(),
            pushed.getRoundId() < directive.getRound().getId());
    if (parts.equals(NO_PARTS)
        && !pushed.isCheckDue(directive.getLinkCheck().getId(), hasBacklog)
        && !(startsFills && pushed.getCompletedEpoch() < directive.getCompletedEpoch())) {
      return Optional.empty();
    }
    pushed.recordPush(directive, committed.state().getEpoch());
    return Optional.of(parts);
  }

  private Directive createMessage(Parts parts) {
    Directive.Builder message = committed.addToDirective(directive.toBuilder(), parts.stateForm());
    if (!parts.hasFence()) {
      message.clearFence();
    }
    if (!parts.hasRound()) {
      message.clearRound();
    }
    return message.build();
  }
}
