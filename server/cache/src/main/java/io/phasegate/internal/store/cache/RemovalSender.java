package io.phasegate.internal.store.cache;

import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.Removal;
import io.phasegate.protocol.RemovalBatch;
import java.time.Duration;
import java.util.function.Supplier;

/** Sends a replica's removals to one peer; see {@link RemovalRules}. Confined to its event loop. */
final class RemovalSender {
  /** A peer that is further behind is spared the queued removals, which then only raise a bound. */
  private static final int MAX_QUEUED_COUNT = 65_536;

  private static final int MAX_BATCH_COUNT = 8192;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  /** A slower peer counts as silent, so that it does not throttle the writes of its group. */
  private static final long MAX_ANSWER_NANOS = 500_000_000;

  /** An idle stream repeats its position this rarely, for a peer that has restarted. */
  private static final int MAX_IDLE_TICKS = 5;

  private final EventLoop eventLoop;
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final RemovalQueues queues;
  private final String nodeId;
  private final int peerIndex;
  private final Supplier<RpcChannel> channelSource;
  private final SkipPreparer skipPreparer;
  private int idleTickCount;
  private boolean peerAnswers = true;

  RemovalSender(
      EventLoop eventLoop,
      ReplicaMemory memory,
      ReplicaFence fence,
      String nodeId,
      int peerIndex,
      Supplier<RpcChannel> channelSource,
      SkipPreparer skipPreparer) {
    this.skipPreparer = skipPreparer;
    this.eventLoop = eventLoop;
    this.memory = memory;
    this.fence = fence;
    this.queues = memory.getRemovalQueues();
    this.nodeId = nodeId;
    this.peerIndex = peerIndex;
    this.channelSource = channelSource;
  }

  /** Call it once, when the replica has its fence. */
  void startSending() {
    eventLoop.execute(this::sendNextBatch);
  }

  private void sendNextBatch() {
    int queuedCount = queues.countRemovals(peerIndex);
    // Expiry is lazy, so one write can queue a burst, which a peer that answers soon drains.
    if (peerAnswers || queuedCount <= Math.min(MAX_QUEUED_COUNT, queues.getBacklogCount())) {
      sendQueuedRemovals();
      return;
    }
    skipPreparer
        .prepareSkip(peerIndex, queues.getHighestOrder())
        .whenCompleteAsync(
            (unused, error) -> {
              if (error == null) {
                skipQueuedRemovals(queuedCount);
              }
              sendQueuedRemovals();
            },
            eventLoop);
  }

  private void sendQueuedRemovals() {
    RemovalBatch batch = queues.createBatch(peerIndex, MAX_BATCH_COUNT).setNodeId(nodeId).build();
    if (batch.getPosition().getSequence() == 0
        || !fence.isInMap(fence.getFence().getCacheReplicaMap())
        || (batch.getRemovalsCount() == 0 && ++idleTickCount < MAX_IDLE_TICKS)) {
      eventLoop.schedule(SEND_INTERVAL, this::sendNextBatch);
      return;
    }
    idleTickCount = 0;
    long startNanos = memory.getElapsedNanos();
    channelSource
        .get()
        .call(CacheMethods.APPLY_REMOVALS, batch, CALL_TIMEOUT)
        .whenCompleteAsync(
            (peerStartNumber, error) -> {
              peerAnswers =
                  error == null && memory.getElapsedNanos() - startNanos < MAX_ANSWER_NANOS;
              queues.setPeerSilent(peerIndex, !peerAnswers);
              boolean isUrgent =
                  error == null && recordAcknowledgement(batch, peerStartNumber.getValue());
              eventLoop.schedule(isUrgent ? Duration.ZERO : SEND_INTERVAL, this::sendNextBatch);
            },
            eventLoop);
  }

  /** Returns whether the next batch should follow at once. */
  private boolean recordAcknowledgement(RemovalBatch batch, long peerStartNumber) {
    queues.takeRemovals(peerIndex, batch.getRemovalsCount());
    if (peerStartNumber != queues.getStreams().get(peerIndex).peerStartNumber()) {
      queues.restartStream(peerIndex, peerStartNumber);
      idleTickCount = MAX_IDLE_TICKS;
      return true;
    }
    return batch.getRemovalsCount() == MAX_BATCH_COUNT;
  }

  /** The bounds rise first, so that evidence with the new stream has them. */
  private void skipQueuedRemovals(int removalCount) {
    for (Removal removal : queues.takeRemovals(peerIndex, removalCount)) {
      Segment segment = memory.getSegment(removal.getKeyHash());
      synchronized (segment) {
        segment.removalHistory.recordSkippedRemoval(peerIndex, removal);
      }
    }
    queues.restartStream(peerIndex, queues.getStreams().get(peerIndex).peerStartNumber());
  }
}
