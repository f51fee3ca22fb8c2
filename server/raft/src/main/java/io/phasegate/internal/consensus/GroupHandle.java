package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.consensus.protocol.GroupPlacement;
import io.phasegate.internal.protocol.LeaderProbeResponse;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Passes the requests of a replica's user to its queues. Thread-safe. */
final class GroupHandle<R> implements RaftGroup<R> {
  private final Replica<R> replica;
  private final GroupContext group;
  private final ReplicaRole<R> role;
  private final RequestQueues<R> requests;
  private final TermVerifier termVerifier;

  GroupHandle(Replica<R> replica, ReplicaRole<R> role, RequestQueues<R> requests) {
    this.replica = replica;
    this.group = replica.getContext();
    this.role = role;
    this.requests = requests;
    this.termVerifier = new TermVerifier(group);
  }

  @Override
  public boolean isStartConfirmed() {
    return group.isStartConfirmed();
  }

  @Override
  public void confirmStart() {
    group.confirmStart();
  }

  @Override
  public CompletableFuture<R> proposeCommand(
      ByteString command, Priority priority, CommandOrigin origin) {
    return requests.addCommand(command, List.of(), priority, origin);
  }

  @Override
  public CompletableFuture<R> proposeWithAttachment(
      ByteString command, long attachmentId, ByteString data, long remainingBytes) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(role.createNotLeaderException());
    }
    return replica
        .getAttachments()
        .replicator()
        .replicateAttachment(
            attachmentId,
            data,
            remainingBytes,
            attachment ->
                requests.addCommand(
                    command, List.of(attachment), Priority.BACKGROUND, CommandOrigin.NONE));
  }

  @Override
  public boolean hasBacklog() {
    return requests.hasBacklog();
  }

  @Override
  public boolean isCongested(CommandOrigin origin) {
    return requests.isCongested(origin);
  }

  @Override
  public void checkDiskSpace() {
    checkMajorityHasSpace(
        group.host().diskReserve().isFull(),
        group.host().peerMonitor()::isDiskFull,
        "group=%d accepts only reads and deletes, because the disks of nodes=%s are full; add disk space");
  }

  @Override
  public void checkBackfillSpace() {
    checkMajorityHasSpace(
        group.host().diskReserve().isLow(),
        group.host().peerMonitor()::isDiskLow,
        "group=%d accepts no conversions, because applications need the remaining disk space of nodes=%s; add disk space");
  }

  private void checkMajorityHasSpace(
      boolean lacksOwnSpace, Predicate<String> lacksPeerSpace, String messageFormat) {
    PeerMonitor peers = group.host().peerMonitor();
    List<String> fullNodeIds = new ArrayList<>();
    int writableCount = 1;
    if (lacksOwnSpace) {
      fullNodeIds.add(group.getNodeId());
      writableCount = 0;
    }
    for (String peerId : group.getPeerIds()) {
      if (lacksPeerSpace.test(peerId)) {
        fullNodeIds.add(peerId);
      } else if (!peers.isSuspected(peerId)) {
        writableCount++;
      }
    }
    if (!fullNodeIds.isEmpty()
        && isLeader()
        && writableCount <= group.getMembers().getSlotCount() / 2) {
      throw new PhasegateException(
          ErrorCode.DISK_FULL, messageFormat.formatted(group.groupId(), fullNodeIds));
    }
  }

  @Override
  public <T> CompletableFuture<T> readLinearizable(Supplier<T> query) {
    int term = role.getServingTerm();
    if (term == 0) {
      return requests.addRead(query);
    }
    return termVerifier
        .verifyTerm(term)
        .thenCompose(
            confirmed -> confirmed ? requests.addConfirmedRead(query) : requests.addRead(query));
  }

  @Override
  public <T> CompletableFuture<T> readSpeculatively(Supplier<T> query, ToIntFunction<T> getSize) {
    int term = role.getServingTerm();
    if (term == 0) {
      return requests.addRead(query);
    }
    CompletableFuture<Boolean> verification = termVerifier.verifyTerm(term);
    Semaphore freeBytes = group.host().speculationBytes();
    CompletableFuture<Optional<T>> speculation =
        requests.addConfirmedRead(
            () ->
                Optional.of(query.get())
                    .filter(result -> freeBytes.tryAcquire(getSize.applyAsInt(result))));
    return verification.thenCompose(
        confirmed -> {
          speculation.thenAccept(
              result -> result.ifPresent(value -> freeBytes.release(getSize.applyAsInt(value))));
          if (!confirmed) {
            return requests.addRead(query);
          }
          return speculation.thenCompose(
              result ->
                  result
                      .map(CompletableFuture::completedFuture)
                      .orElseGet(() -> requests.addConfirmedRead(query)));
        });
  }

  @Override
  public <T> CompletableFuture<T> readUnconfirmed(Supplier<T> query) {
    return role.isServing() ? requests.addConfirmedRead(query) : requests.addRead(query);
  }

  @Override
  public EventLoop getLoop() {
    return group.loop();
  }

  @Override
  public boolean isLeader() {
    return role.isServing();
  }

  @Override
  public Optional<String> findLeaderNodeId() {
    return role.findLeaderId();
  }

  @Override
  public Optional<String> findUnreadyReason() {
    return replica.findUnreadyReason();
  }

  @Override
  public ReplicaProgress getProgress() {
    return replica.getProgress();
  }

  @Override
  public GroupPlacement getPlacement() {
    return group.getMembers().getPlacement();
  }

  /** Responds after the reads that arrived earlier, and only as the leader. */
  CompletableFuture<LeaderProbeResponse> answerProbe() {
    return requests.addRead(
        () ->
            LeaderProbeResponse.newBuilder()
                .setHasPendingCommands(requests.hasPendingCommands())
                .build());
  }
}
