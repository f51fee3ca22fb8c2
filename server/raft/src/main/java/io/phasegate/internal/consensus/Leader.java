package io.phasegate.internal.consensus;

import static java.util.Objects.requireNonNull;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.LogPosition;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica's work as the leader of one term. Confined to the group's loop.
 *
 * <p>One entry and one read round are in flight at a time, and requests that arrive meanwhile form
 * the next batch. MicroRaft has one unanswered request per follower, so an entry that was appended
 * earlier would not be sent earlier.
 */
final class Leader<R> {
  /** How long the target leader must be ready before each attempt to transfer to it. */
  private static final int TRANSFER_DELAY_TICKS = 10;

  /** How long commands are held while the target leader receives the last entry. */
  private static final int TRANSFER_DRAIN_TICKS = 2;

  private final GroupContext group;
  private final Engine engine;
  private final int term;
  private final RequestQueues<R> requests;
  private final Map<String, FollowerReplicator> feeds = new LinkedHashMap<>();
  private final AppendPause pause;
  private @Nullable List<CommandQueue.Proposal<R>> proposalsInFlight = List.of();
  private List<ReadQueue.Read<?>> readsInFlight = List.of();
  private @Nullable CompletableFuture<Void> nextEmptyEntry;
  private @Nullable CompletableFuture<Void> emptyEntryInFlight;
  private int completedProposalCount;
  private boolean established;
  private boolean appendScheduled;
  private boolean transferring;
  private boolean stopped;
  private String targetLeaderId;
  private int targetReadyTickCount;
  private long commitIndexAtLastTick;

  /** The first entry that was appended while the current placement fenced its source, or 0. */
  private long fencedIndex;

  /** Creates the leader of the engine's term, whose first entry must be the last in the log. */
  Leader(GroupContext group, Engine engine, RequestQueues<R> requests) {
    this.group = group;
    this.engine = engine;
    this.term = engine.getTerm();
    this.requests = requests;
    this.pause = new AppendPause(group.host().environment());
    this.targetLeaderId = group.getPreferredLeaderId();
    updateFeeds(group.log().getLastIndex() - 1, group.log().getLastIndex());
  }

  int getTerm() {
    return term;
  }

  FollowerReplicator getFeed(String peerId) {
    return requireNonNull(feeds.get(peerId));
  }

  /** Follows a new placement, in which this replica is still a voter, and spreads it. */
  void handlePlacementChange() {
    updateFeeds(group.log().getCommitIndex(), group.log().getLastIndex() + 1);
    feeds.values().forEach(FollowerReplicator::sendRequest);
    if (fencedIndex != 0) {
      commitEmptyEntry();
    }
  }

  /** Returns the last entry that every follower has. */
  long getReplicatedIndex() {
    long index = group.log().getLastIndex();
    for (FollowerReplicator feed : feeds.values()) {
      index = Math.min(index, feed.getMatchIndex());
    }
    return index;
  }

  /** Starts an entry and a read round for the queued requests, where none is in flight. */
  void serveRequests() {
    if (!established || stopped) {
      return;
    }
    requests.runConfirmedReads();
    if (proposalsInFlight == null
        && !appendScheduled
        && (nextEmptyEntry != null || requests.hasDueCommands())) {
      // Waiting for the local disk keeps two fast followers from outrunning it without bound.
      appendScheduled = true;
      engine.runWhenSynced(this::appendEntry);
    }
    if (readsInFlight.isEmpty() && !stopped) {
      startReadRound();
    }
  }

  /** Completes once an entry that is appended after this call has been committed. */
  CompletableFuture<Void> commitEmptyEntry() {
    CompletableFuture<Void> emptyEntry =
        nextEmptyEntry == null ? new CompletableFuture<>() : nextEmptyEntry;
    nextEmptyEntry = emptyEntry;
    serveRequests();
    return emptyEntry;
  }

  /** Appends no further entry until {@link #resumeAppends}, or until the pause expires. */
  void pauseAppends(long pauseId) {
    if (!established) {
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "the leader has committed no entry in term=" + term);
    }
    pause.begin(pauseId);
  }

  /**
   * Ends a pause, and returns the last entry before it. Completes only after a later commit, which
   * proves that this entry is committed, and that no other leader committed one during the pause.
   */
  CompletableFuture<LogPosition> resumeAppends(long pauseId) {
    pause.end(pauseId);
    LogPosition position =
        LogPosition.newBuilder()
            .setTerm(term)
            .setIndex(group.log().getCommitIndex() + (proposalsInFlight == null ? 0 : 1))
            .build();
    return commitEmptyEntry().thenApply(unused -> position);
  }

  /**
   * Delivers the next result of the entry in flight, which is the only uncommitted one of this
   * term. A foreground command so does not wait for a conversion later in its entry.
   */
  void completeCommand(R result) {
    List<CommandQueue.Proposal<R>> proposals = requireNonNull(proposalsInFlight);
    CommandQueue.Proposal<R> proposal = proposals.get(completedProposalCount);
    // The results of one entry can exceed the heap.
    proposals.set(completedProposalCount++, proposal.withoutResult());
    proposal.complete(result);
    if (proposal.priority() == Priority.BACKGROUND) {
      group.host().balancer().recordBulkCommand(group.groupId(), proposal.countBytes());
    }
  }

  /** Ends the entry in flight, whose results have all been delivered. */
  void completeEntry() {
    List<CommandQueue.Proposal<R>> proposals = requireNonNull(proposalsInFlight);
    if (completedProposalCount != proposals.size()) {
      throw new IllegalStateException(
          "resultCount="
              + completedProposalCount
              + " differs from commandCount="
              + proposals.size());
    }
    CompletableFuture<Void> emptyEntry = emptyEntryInFlight;
    proposalsInFlight = null;
    completedProposalCount = 0;
    emptyEntryInFlight = null;
    established = true;
    if (emptyEntry != null) {
      emptyEntry.complete(null);
    }
    if (proposals.isEmpty() || proposals.get(0).priority() == Priority.CONTROL) {
      // Followers act on control commands, so they learn of this commit before the next tick.
      feeds.values().forEach(FollowerReplicator::expediteHeartbeat);
    }
    if (fencedIndex != 0 && fencedIndex == group.log().getCommitIndex()) {
      FollowerReplicator target =
          getFeed(group.getMembers().getPlacement().getTarget().getNodeId());
      target.setFencedIndex(fencedIndex);
      target.sendRequest();
    }
    serveRequests();
  }

  void handleResponse(PeerMessage message) {
    group.log().syncPacedEntry();
    getFeed(message.getSenderId()).handleResponse(message, engine);
    transferIfDrained();
  }

  void handleTick() {
    group.log().syncPacedEntry();
    feeds.values().forEach(FollowerReplicator::sendDueHeartbeat);
    advanceTransfer();
    commitIndexAtLastTick = group.log().getCommitIndex();
    transferIfDrained();
    serveRequests();
  }

  /** Ends the term's work, and fails the requests in flight with {@code refusal}. */
  void stop(PhasegateException refusal) {
    stopped = true;
    group.log().syncPacedEntry();
    if (proposalsInFlight != null) {
      PhasegateException unknownOutcome = refusal.withUnknownOutcome();
      proposalsInFlight.stream()
          .skip(completedProposalCount)
          .forEach(proposal -> proposal.fail(unknownOutcome));
    }
    ReadQueue.refuseReads(readsInFlight, refusal);
    if (nextEmptyEntry != null) {
      nextEmptyEntry.completeExceptionally(refusal);
    }
    if (emptyEntryInFlight != null) {
      emptyEntryInFlight.completeExceptionally(refusal);
    }
  }

  /** Asks the most advanced follower to replace this stopped leader without awaiting a timeout. */
  void requestElection() {
    LogPosition lastPosition = group.log().getPosition(group.log().getLastIndex());
    feeds.keySet().stream()
        .filter(group.getMembers()::isVoter)
        .max(Comparator.comparingLong(peerId -> getFeed(peerId).getMatchIndex()))
        .ifPresent(
            peerId ->
                group
                    .getChannel(peerId)
                    .send(
                        RaftMethods.DELIVER_MESSAGE,
                        group
                            .createMessage(peerId, term)
                            .setElectionRequest(lastPosition)
                            .build()));
  }

  /** {@code firstIndex} is the first entry whose acknowledgements all follow the placement. */
  private void updateFeeds(long previousIndex, long firstIndex) {
    GroupMembers members = group.getMembers();
    fencedIndex = members.getPlacement().getSourceFenced() ? firstIndex : 0;
    List<FollowerReplicator> removedFeeds =
        feeds.values().stream().filter(FollowerReplicator::isFollowerRemoved).toList();
    feeds.values().removeAll(removedFeeds);
    for (String peerId : members.getPeerIds()) {
      feeds
          .computeIfAbsent(peerId, id -> new FollowerReplicator(group, id, term, previousIndex))
          .followPlacement();
    }
    for (FollowerReplicator removedFeed : removedFeeds) {
      if (removedFeed.getSlot() < members.getSlotCount()) {
        getFeed(members.getHolderId(removedFeed.getSlot())).inheritRequest(removedFeed);
      }
    }
  }

  /** Returns whether this replica is the source of a move whose target has caught up. */
  private boolean isLeaving() {
    GroupMembers members = group.getMembers();
    return members.isMoveSource(group.getNodeId())
        && getFeed(members.getPlacement().getTarget().getNodeId()).isReady();
  }

  private void advanceTransfer() {
    if (isDraining()) {
      // Commands wait for the entry in flight in any case, so that time is not part of the drain.
      if (proposalsInFlight == null) {
        targetReadyTickCount =
            (targetReadyTickCount + 1) % (TRANSFER_DELAY_TICKS + TRANSFER_DRAIN_TICKS);
      }
      return;
    }
    LeadershipBalancer balancer = group.host().balancer();
    Optional<String> fasterLeaderId =
        group.host().delayMonitor().isSlow() || isLeaving()
            ? balancer.selectSuccessor(group, this::canLead)
            : balancer.claimFasterLeader(group, this::canLead);
    targetLeaderId = fasterLeaderId.orElse(group.getPreferredLeaderId());
    if (fasterLeaderId.isPresent()) {
      // The balancer has waited already, and a busy peer is rarely ready for the whole delay.
      targetReadyTickCount = TRANSFER_DELAY_TICKS;
    } else if (canLead(targetLeaderId) && !balancer.isRetained(group.groupId())) {
      targetReadyTickCount++;
    } else {
      targetReadyTickCount = 0;
    }
  }

  private boolean canLead(String nodeId) {
    FollowerReplicator feed = feeds.get(nodeId);
    return feed != null
        && !transferring
        && group.getMembers().isVoter(nodeId)
        && !group.getMembers().isMoveSource(nodeId)
        && feed.isReady()
        && feed.getMatchIndex() >= commitIndexAtLastTick
        && !group.host().peerMonitor().isSuspected(nodeId)
        && !group.host().peerMonitor().isSlow(nodeId);
  }

  private boolean isDraining() {
    return targetReadyTickCount >= TRANSFER_DELAY_TICKS;
  }

  private void appendEntry() {
    appendScheduled = false;
    if (stopped || transferring || isDraining() || pause.isActive()) {
      return;
    }
    List<CommandQueue.Proposal<R>> proposals = requests.takeBatch();
    if (!proposals.isEmpty() || nextEmptyEntry != null) {
      proposalsInFlight = new ArrayList<>(proposals);
      emptyEntryInFlight = nextEmptyEntry;
      nextEmptyEntry = null;
      Entry.Builder contents = Entry.newBuilder();
      for (CommandQueue.Proposal<R> proposal : proposals) {
        contents.addCommands(proposal.command()).addAllAttachments(proposal.attachments());
      }
      if (requests.isReleasing() && !feeds.isEmpty()) {
        group.log().markNextEntryPaced();
      }
      engine.appendEntry(contents.build());
    }
  }

  private void startReadRound() {
    List<ReadQueue.Read<?>> round = requests.takeReads();
    if (round.isEmpty()) {
      return;
    }
    readsInFlight = round;
    engine.confirmLeadership(
        () -> {
          readsInFlight = List.of();
          ReadQueue.runReads(round);
          serveRequests();
        });
  }

  private void transferIfDrained() {
    if (isDraining()
        && proposalsInFlight == null
        && canLead(targetLeaderId)
        && getFeed(targetLeaderId).getMatchIndex() == group.log().getLastIndex()) {
      targetReadyTickCount = 0;
      transferring = true;
      engine
          .transferLeadership(targetLeaderId)
          .whenComplete((unused, error) -> transferring = false);
    }
  }
}
