package io.phasegate.internal.coordinator.barrier;

import io.phasegate.core.store.FencedStore;
import io.phasegate.internal.coordinator.liveness.ConnectionTable;
import io.phasegate.internal.coordinator.log.Completion;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.Operation;
import io.phasegate.internal.coordinator.log.Proposal;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.state.Operations;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.coordinator.term.SessionTiming;
import io.phasegate.internal.protocol.ConfirmRound;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.StoreError;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the current step through its stages. The log alone says which stage that is, so a new
 * leader resumes by repeating the stage that it finds.
 */
public final class Barrier {
  private static final Logger LOGGER = LoggerFactory.getLogger(Barrier.class);

  /**
   * The wait for adoption if operations are refused until the fence, as after a registration or a
   * new replica map, or if a confirmed switch waits for it.
   */
  private static final Duration URGENT_ADOPTION_TIMEOUT = Duration.ofMillis(100);

  /** The round of a switch that has waited longer than this for its expand is repeated. */
  private static final Duration MAX_OVERLAP = Duration.ofMillis(900);

  private final LeaderTerm term;
  private final FleetStepProgress steps;
  private final SessionTiming timing;
  private final ConnectionTable connections;
  private final Directives directives;
  private final BooleanSupplier advanceBlocked;
  private final FenceSender fenceSender;
  private final ShardConfirmer shardConfirmer;
  private final LinkMonitor links;
  private @Nullable Round round;
  private @Nullable Adoption adoption;

  /** The adoption of an incomplete forward step, which a step on top of it does not shorten. */
  private @Nullable Adoption forwardAdoption;

  private Duration lastRoundDuration = Duration.ZERO;
  private long lastRoundId;
  private long lastAppendNanos;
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
      LinkMonitor links,
      BooleanSupplier advanceBlocked) {
    this.term = term;
    this.steps = term.getState().getSteps();
    this.timing = timing;
    this.connections = connections;
    this.directives = directives;
    this.advanceBlocked = advanceBlocked;
    this.fenceSender = new FenceSender(term, stores);
    this.links = links;
    this.shardConfirmer = new ShardConfirmer(term, stores);
    this.lastAppendNanos = term.getNowNanos();
    this.lastRoundId = term.getState().getTermCount() << Integer.SIZE;
  }

  /** Starts the stage that the log has reached, and appends its end if its condition holds. */
  public void advanceStep() {
    fenceSender.sendLatestFence();
    updateRound();
    if (round != null || hasIncompleteOperation(Operations::isForward)) {
      links.continueChecks(advanceBlocked.getAsBoolean());
    } else {
      links.stopChecks();
    }
    directives.pushChanges(round, links.getCheck());
    updateAdoption();
    if (!appending) {
      Stage stage = Stage.fromSteps(steps);
      decideStageEnd(stage).ifPresent(command -> endStage(stage, command));
    }
  }

  /** Does the work that no step waits for. */
  public void sweepShards() {
    shardConfirmer.sweepIfNeeded();
  }

  /** Makes members of the processes that shards have admitted. Fails if a shard does not answer. */
  public CompletableFuture<?> importAllProcesses() {
    return shardConfirmer.importAllProcesses();
  }

  /** Notes that a shard has a record of a process that has now registered. */
  public void requestShardSweep() {
    shardConfirmer.requestSweep();
  }

  public void recordHeartbeat(Member member, Heartbeat heartbeat) {
    if (round != null) {
      round.recordHeartbeat(member, heartbeat);
    }
    forEachAdoption(current -> current.recordHeartbeat(heartbeat));
  }

  /** Awaits the confirmation of a member that has not itself registered. */
  public void awaitMember(long sessionId) {
    if (round != null) {
      round.getAwaitedSessionIds().add(sessionId);
    }
  }

  public void removeMember(Member member) {
    if (member.isNode()) {
      // The next round starts with a link check that omits this node.
      discardRound();
    } else if (round != null) {
      round.removeMember(member.getSessionId());
    }
    forEachAdoption(current -> current.removeMember(member.getSessionId()));
  }

  public Duration getLastRoundDuration() {
    return lastRoundDuration;
  }

  public BarrierProgress getProgress() {
    if (round != null && !steps.hasIncompleteStep()) {
      return new BarrierProgress(
          round.getAwaitedSessionIds(), Set.of(), round.getShards().describeMissingShards());
    }
    return new BarrierProgress(
        Set.of(), getAdoptingSessionIds(), fenceSender.describeMissingShards());
  }

  /** A suspended store cannot resume without the fence, so its failure is the cause to report. */
  public StoreError addFenceFailure(StoreError error) {
    return fenceSender
        .findFailure(error.getStore())
        .filter(failure -> !failure.contains(error.getMessage()))
        .map(
            failure ->
                error.toBuilder()
                    .setMessage(error.getMessage() + "; the fence fails with " + failure)
                    .build())
        .orElse(error);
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

      discardRound();
    }
    if (round != null && round.isAnswered()) {

      lastRoundDuration = round.getDuration();
    }

    if (round != null
        && !round.areNodesIncluded()
        && steps.isCommittedEpochFenced()
        && round.getAge().compareTo(MAX_OVERLAP) > 0) {
      discardRound();
    }
    if (round == null && proposal != null) {
      ConfirmRound message =
          ConfirmRound.newBuilder()
              .setId(++lastRoundId)
              .setProposedState(proposal.getState())
              .build();
      round =
          new Round(
              term,
              proposal.getId(),
              message,
              shardConfirmer.createBroadcast(),
              links.issueCheck());
    }
    if (round != null && steps.isCommittedEpochFenced()) {
      round.includeNodes();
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
    if (steps.isCommittedEpochFenced()) {
      adoption = null;
    } else if (adoption == null || adoption.getEpoch() != steps.getCommittedEpoch()) {
      Duration maxWait =
          hasIncompleteOperation(Barrier::isUrgent)
              ? URGENT_ADOPTION_TIMEOUT
              : timing.sessionTimeout();
      adoption = startAdoption(maxWait);
    }
    if (round != null && round.isConfirmedByAskedMembers()) {
      // Each session has the epoch, and its peer checks followed its earlier requests to the nodes.
      // Only an operation that sends another request with the older epoch is refused and retried.
      forEachAdoption(current -> current.limitWait(URGENT_ADOPTION_TIMEOUT));
    }
  }

  private void forEachAdoption(Consumer<Adoption> action) {
    if (adoption != null) {
      action.accept(adoption);
    }
    if (forwardAdoption != null) {
      action.accept(forwardAdoption);
    }
  }

  private Adoption startAdoption(Duration maxWait) {
    return new Adoption(
        term,
        connections.getConnections(),
        timing.sessionTimeout(),
        maxWait,
        links.createPausePredicate());
  }

  /** Returns the command that ends {@code stage}, if its condition holds. */
  private Optional<LogCommand.Builder> decideStageEnd(Stage stage) {
    boolean isUnblocked = !advanceBlocked.getAsBoolean() && isForwardStepAdopted();
    boolean isWorkDone = isWorkDone(stage);
    if (isUnblocked && isWorkDone) {
      links.requireFinalCheck(
          stage == Stage.CONFIRM
              ? Objects.requireNonNull(round).getAge()
              : Duration.ofNanos(term.getNowNanos() - lastAppendNanos));
    } else {
      links.cancelFinalCheck();
    }
    boolean mayAdvance = isUnblocked && hasLinkEvidence();
    boolean mayFence =
        mayAdvance || hasIncompleteOperation(operation -> !Operations.isForward(operation));
    LogCommand.Builder command = LogCommand.newBuilder();
    boolean ready =
        switch (stage) {
          case PROPOSE -> {
            // Only the end of a contract delay makes a step ready without a command.
            command.setPropose(Empty.getDefaultInstance());
            yield !term.getState().getPlanner().planStep(term.getWallClockMillis()).isEmpty();
          }
          case CONFIRM -> {
            Round confirmation = Objects.requireNonNull(round);
            command.setCommitProposalId(confirmation.getProposalId());
            yield mayAdvance && isWorkDone;
          }
          case ADOPT -> {
            command.setFenceEpoch(steps.getCommittedEpoch());
            yield mayFence && isWorkDone;
          }
          case FENCE -> {
            long fenceEpoch = steps.getFence().getEpoch();
            if (!isWorkDone && steps.findSeal(fenceEpoch).isPresent()) {
              // A sealed cache serves nothing, so it must not wait for another store.
              command.setSealedCacheEpoch(fenceEpoch);
              yield fenceSender.isFenceStoredInCache();
            }
            command.setComplete(
                Completion.newBuilder()
                    .setEpoch(steps.getFence().getEpoch())
                    .setIncludesForward(mayAdvance));
            yield mayFence && isWorkDone;
          }
        };
    return ready ? Optional.of(command) : Optional.empty();
  }

  /** Returns whether the members and shards have done what {@code stage} asks of them. */
  private boolean isWorkDone(Stage stage) {
    return switch (stage) {
      case PROPOSE -> false;
      case CONFIRM -> Objects.requireNonNull(round).isAnswered();
      case ADOPT -> Objects.requireNonNull(adoption).isOver();
      case FENCE -> fenceSender.isFenceStored();
    };
  }

  private boolean hasLinkEvidence() {
    if (steps.hasIncompleteStep()) {
      return !hasIncompleteOperation(Operations::isForward)
          || links.isConnected(/* requiredCheckId= */ 0);
    }
    return round == null || links.isConnected(round.getFirstCheckId());
  }

  /**
   * A hung operation delays a step only until the deadline. A session that has not even received
   * the epoch is partitioned, although its heartbeats may still arrive.
   */
  private boolean isForwardStepAdopted() {
    return forwardAdoption == null
        || (forwardAdoption.isOver() && forwardAdoption.isReceivedByAll());
  }

  private void endStage(Stage stage, LogCommand.Builder command) {
    logStageEnd(stage);
    links.cancelFinalCheck();
    lastAppendNanos = term.getNowNanos();
    appending = true;
    term.appendCommand(command)
        .whenComplete((result, error) -> appending = false)
        .thenRun(term::requestEvaluation);
  }

  /** Logs the stages of forward steps, which make up the switch delay. */
  private void logStageEnd(Stage stage) {
    if (stage == Stage.CONFIRM && round != null) {
      LOGGER.info(
          "stage=confirm of epoch={} took durationMillis={}; the last answer came from {}",
          round.getMessage().getProposedState().getEpoch(),
          round.getDuration().toMillis(),
          round.describeLastAnswer());
    } else if (forwardAdoption != null) {
      LOGGER.info(
          "stage={} of epoch={} took durationMillis={}",
          stage.name().toLowerCase(Locale.ROOT),
          steps.getCommittedEpoch(),
          TimeUnit.NANOSECONDS.toMillis(term.getNowNanos() - lastAppendNanos));
    }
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
