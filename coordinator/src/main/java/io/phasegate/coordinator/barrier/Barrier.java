package io.phasegate.coordinator.barrier;

import io.phasegate.coordinator.liveness.ConnectionTable;
import io.phasegate.coordinator.log.Completion;
import io.phasegate.coordinator.log.LogCommand;
import io.phasegate.coordinator.log.Operation;
import io.phasegate.coordinator.log.Proposal;
import io.phasegate.coordinator.state.Member;
import io.phasegate.coordinator.state.Operations;
import io.phasegate.coordinator.state.Steps;
import io.phasegate.coordinator.term.LeaderTerm;
import io.phasegate.coordinator.term.SessionTiming;
import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.ConfirmRound;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Heartbeat;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Drives the current step through its stages. The log alone says which stage that is, so a new
 * leader resumes by repeating the stage that it finds.
 */
public final class Barrier {
  /**
   * Operations are refused until the fence of a registration or replica map, so those wait less.
   */
  private static final Duration URGENT_ADOPTION_TIMEOUT = Duration.ofMillis(100);

  /** A round whose last answer is older than this was held up by a verdict, and is repeated. */
  private static final Duration MAX_ANSWER_AGE = Duration.ofMillis(250);

  private final LeaderTerm term;
  private final Steps steps;
  private final SessionTiming timing;
  private final ConnectionTable connections;
  private final Directives directives;
  private final BooleanSupplier advanceBlocked;
  private final FenceSender fenceSender;
  private final ShardConfirmer shardConfirmer;
  private final int shardCount;
  private @Nullable Round round;
  private @Nullable Adoption adoption;

  /** The adoption of an incomplete forward step, which a step on top of it does not shorten. */
  private @Nullable Adoption forwardAdoption;

  private Map<String, List<Long>> failedLinks = Map.of();
  private Duration lastRoundDuration = Duration.ZERO;
  private long lastRoundId;
  private boolean appending;

  /**
   * Creates the barrier of one term.
   *
   * @param advanceBlocked whether a verdict blocks Commit, Fence and Complete of forward operations
   */
  public Barrier(
      LeaderTerm term,
      SessionTiming timing,
      Map<StoreKind, FencedStore> stores,
      ConnectionTable connections,
      Directives directives,
      BooleanSupplier advanceBlocked) {
    this.term = term;
    this.steps = term.getState().getSteps();
    this.timing = timing;
    this.connections = connections;
    this.directives = directives;
    this.advanceBlocked = advanceBlocked;
    this.fenceSender = new FenceSender(term, stores);
    this.shardCount = stores.values().stream().mapToInt(FencedStore::getShardCount).sum();
    this.shardConfirmer = new ShardConfirmer(term, stores);
    this.lastRoundId = term.getState().getTermCount() << Integer.SIZE;
  }

  /** Starts the stage that the log has reached, and appends its end if its condition holds. */
  public void advanceStep() {
    fenceSender.sendLatestFence();
    updateRound();
    directives.pushChanges(round == null ? null : round.getMessage());
    updateAdoption();
    if (!appending) {
      decideCommand().ifPresent(this::appendCommand);
    }
  }

  /** Does the work that no step waits for. */
  public void sweepShards() {
    shardConfirmer.sweepIfNeeded();
  }

  /** Notes that a shard has a record of a process that has now registered. */
  public void requestShardSweep() {
    shardConfirmer.requestSweep();
  }

  public void recordHeartbeat(Heartbeat heartbeat) {
    if (round != null) {
      round.recordHeartbeat(heartbeat);
    }
    if (adoption != null) {
      adoption.recordHeartbeat(heartbeat);
    }
    if (forwardAdoption != null) {
      forwardAdoption.recordHeartbeat(heartbeat);
    }
  }

  /** Awaits the confirmation of a member that has not itself registered. */
  public void awaitMember(long sessionId) {
    if (round != null) {
      round.getAwaitedSessionIds().add(sessionId);
    }
  }

  public void removeMember(Member member) {
    if (member.isNode()) {
      // The next round need not wait for peer checks of this node to time out.
      discardRound();
    } else if (round != null) {
      round.removeMember(member.getSessionId());
    }
    if (adoption != null) {
      adoption.removeMember(member.getSessionId());
    }
    if (forwardAdoption != null) {
      forwardAdoption.removeMember(member.getSessionId());
    }
  }

  public Duration getLastRoundDuration() {
    return lastRoundDuration;
  }

  public BarrierProgress getProgress() {
    if (round != null) {
      return new BarrierProgress(
          round.getAwaitedSessionIds(),
          Set.of(),
          failedLinks,
          round.getShards().describeMissingShards());
    }
    return new BarrierProgress(
        Set.of(), getAdoptingSessionIds(), Map.of(), fenceSender.describeMissingShards());
  }

  private Set<Long> getAdoptingSessionIds() {
    if (forwardAdoption != null && !isForwardStepAdopted()) {
      return forwardAdoption.getAwaitedSessionIds();
    }
    return adoption == null || adoption.isOver() ? Set.of() : adoption.getAwaitedSessionIds();
  }

  private void updateRound() {
    Proposal proposal = steps.findProposal().orElse(null);
    if (proposal == null || (round != null && proposal.getId() != round.getProposalId())) {
      failedLinks = Map.of();
      discardRound();
    }
    if (round != null && round.isAnswered()) {
      failedLinks = round.findFailedLinks();
      lastRoundDuration = round.getDuration();
    }
    Duration maxAnswerAge =
        failedLinks.isEmpty()
            ? MAX_ANSWER_AGE
            : timing.getHeartbeatInterval(connections.getConnections().size());
    if (round != null && round.isExpired(timing.sessionTimeout(), maxAnswerAge)) {
      discardRound();
    }
    if (round == null && proposal != null) {
      ConfirmRound message =
          ConfirmRound.newBuilder()
              .setId(++lastRoundId)
              .setProposedState(proposal.getState())
              .addAllExcludedNodeIds(term.getState().getMembers().findExcludedNodeIds())
              .setPeerTimeoutMillis((int) timing.getPeerCheckTimeout(shardCount).toMillis())
              .build();
      round = new Round(term, proposal.getId(), message, shardConfirmer.createBroadcast());
    }
  }

  private void discardRound() {
    if (round != null) {
      round.getShards().cancel();
      round = null;
    }
  }

  private void updateAdoption() {
    if (!hasIncompleteOperation(Operations::isForward)) {
      forwardAdoption = null;
    } else if (forwardAdoption == null) {
      forwardAdoption = startAdoption(timing.sessionTimeout());
    }
    if (steps.getFence().getEpoch() == steps.getCommittedEpoch()) {
      adoption = null;
    } else if (adoption == null || adoption.getEpoch() != steps.getCommittedEpoch()) {
      Duration maxWait =
          hasIncompleteOperation(Barrier::isUrgent)
              ? URGENT_ADOPTION_TIMEOUT
              : timing.sessionTimeout();
      adoption = startAdoption(maxWait);
    }
  }

  private Adoption startAdoption(Duration maxWait) {
    return new Adoption(term, connections.getConnections(), timing.sessionTimeout(), maxWait);
  }

  private Optional<LogCommand.Builder> decideCommand() {
    boolean mayAdvance = !advanceBlocked.getAsBoolean() && isForwardStepAdopted();
    boolean mayFence =
        mayAdvance || hasIncompleteOperation(operation -> !Operations.isForward(operation));
    LogCommand.Builder command = LogCommand.newBuilder();
    boolean ready;
    if (round != null) {
      command.setCommitProposalId(round.getProposalId());
      ready = mayAdvance && round.isAnswered() && failedLinks.isEmpty();
    } else if (adoption != null) {
      command.setFenceEpoch(adoption.getEpoch());
      ready = mayFence && adoption.isOver();
    } else if (!steps.isIdle()) {
      command.setComplete(
          Completion.newBuilder()
              .setEpoch(steps.getFence().getEpoch())
              .setIncludesForward(mayAdvance));
      ready = mayFence && fenceSender.isFenceStored();
    } else {
      // Only the end of a contract delay makes a step ready without a command.
      command.setPropose(Empty.getDefaultInstance());
      ready = !term.getState().getPlanner().planStep(term.getWallClockMillis()).isEmpty();
    }
    return ready ? Optional.of(command) : Optional.empty();
  }

  /**
   * A hung operation delays a step only until the deadline. A session that has not even received
   * the epoch is partitioned, although its heartbeats may still arrive.
   */
  private boolean isForwardStepAdopted() {
    return forwardAdoption == null
        || (forwardAdoption.isOver() && forwardAdoption.isReceivedByAll());
  }

  private void appendCommand(LogCommand.Builder command) {
    appending = true;
    term.appendCommand(command)
        .whenComplete((result, error) -> appending = false)
        .thenRun(term::requestEvaluation);
  }

  private boolean hasIncompleteOperation(Predicate<Operation> selector) {
    return steps.getIncompleteOperations().stream().anyMatch(selector);
  }

  private static boolean isUrgent(Operation operation) {
    return switch (operation.getKind()) {
      case REGISTER, SEAL_REPLICA_MAP, PUBLISH_REPLICA_MAP -> true;
      default -> false;
    };
  }
}
