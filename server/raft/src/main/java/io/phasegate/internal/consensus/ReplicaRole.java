package io.phasegate.internal.consensus;

import io.phasegate.core.PhasegateException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the running {@link Engine}'s term and leader: it creates and stops the {@link Leader},
 * and admits or refuses requests. Confined to the group's loop unless a method says otherwise.
 */
final class ReplicaRole<R> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRole.class);

  /** How long requests wait for an election before they are refused. */
  private static final int MAX_HOLD_TICKS = 4;

  private final GroupContext group;
  private final RequestQueues<R> requests;
  private final LeadershipListener listener;
  private @Nullable Engine engine;
  private @Nullable Leader<R> leader;
  private long leaderlessTickCount;

  /** Published before each message is sent, so no peer counts a vote of a later term. */
  private volatile int engineTerm;

  private volatile int servingTerm;
  private volatile @Nullable String leaderId;

  ReplicaRole(GroupContext group, RequestQueues<R> requests, LeadershipListener listener) {
    this.group = group;
    this.requests = requests;
    this.listener = listener;
  }

  @Nullable Engine findEngine() {
    return engine;
  }

  /** The role follows at the next {@link #updateRole}. */
  void setEngine(@Nullable Engine engine) {
    this.engine = engine;
  }

  @Nullable Leader<R> findLeader() {
    return leader;
  }

  /** Throws NOT_LEADER unless this replica leads. It need not have committed an entry. */
  Leader<R> requireLeader() {
    if (leader == null) {
      throw createNotLeaderException();
    }
    return leader;
  }

  /** Returns the term, or 0 while this replica must not confirm a read. Thread-safe. */
  int getEngineTerm() {
    return engineTerm;
  }

  /** Returns the term in which this replica leads and has committed an entry, or 0. Thread-safe. */
  int getServingTerm() {
    return servingTerm;
  }

  /** Thread-safe. */
  boolean isServing() {
    return servingTerm != 0;
  }

  /** Thread-safe. */
  Optional<String> findLeaderId() {
    return Optional.ofNullable(leaderId);
  }

  /** Thread-safe. */
  PhasegateException createNotLeaderException() {
    return group.createNotLeaderException(findLiveLeaderId());
  }

  void handleTick() {
    if (engine != null) {
      leaderlessTickCount = findLiveLeaderId() == null ? leaderlessTickCount + 1 : 0;
      engine.advanceClock(ReplicaHost.TICK_INTERVAL);
      checkLeader();
    }
    if (leader != null) {
      leader.handleTick();
    }
  }

  /**
   * Expires the leader's timeout if it is unknown or suspected, so that this replica seeks and
   * grants votes. A leader whose log cannot be written expires its quorum's timeout, and so steps
   * down.
   */
  void checkLeader() {
    if (engine != null
        && (findLiveLeaderId() == null || group.host().sharedLog().findFailure().isPresent())) {
      engine.advanceClock(Engine.LEADER_TIMEOUT);
    }
    updateAdmission();
  }

  void serveRequests() {
    if (leader != null) {
      leader.serveRequests();
    }
  }

  void updateRole() {
    engineTerm = engine == null || !group.isVoter() ? 0 : engine.getTerm();
    leaderId = engine == null ? null : engine.getLeaderId();
    Leader<R> previousLeader = leader;
    if (engine != null && engine.isLeader()) {
      if (previousLeader == null) {
        leader = new Leader<>(group, engine, requests);
      }
    } else if (previousLeader != null) {
      leader = null;
      PhasegateException refusal = createNotLeaderException();
      requests.refuseRequests(refusal);
      previousLeader.stop(refusal);
      setServing(false);
    }
    updateAdmission();
  }

  void setServing(boolean value) {
    if (isServing() != value) {
      LOGGER.info(
          "Replica of group={} on node={} has isLeader={} in term={}",
          group.groupId(),
          group.getNodeId(),
          value,
          group.log().getState().getTerm());
      servingTerm = value ? engineTerm : 0;
      listener.onLeadershipChange(value);
    }
  }

  /** Stops serving without notifying the listener. */
  void clearServingTerm() {
    servingTerm = 0;
  }

  /**
   * Accepts requests as the leader, and also early in an election. A refusal without a hint could
   * send the client back to a paused leader, to wait for another timeout.
   */
  private void updateAdmission() {
    String id = findLiveLeaderId();
    if (leader != null || (engine != null && id == null && leaderlessTickCount < MAX_HOLD_TICKS)) {
      requests.acceptRequests();
    } else {
      requests.refuseRequests(group.createNotLeaderException(id));
    }
  }

  private @Nullable String findLiveLeaderId() {
    String id = leaderId;
    return id == null || group.host().peerMonitor().isSuspected(id) ? null : id;
  }
}
