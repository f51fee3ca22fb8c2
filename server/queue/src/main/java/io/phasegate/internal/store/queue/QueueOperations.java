package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.queue.layout.PartitionState;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.DescribeQueuesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListDeadLettersResponse;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import java.util.function.Predicate;

/** Applies each {@code QueueStore} request to a shard. Deterministic; holds no state of a shard. */
final class QueueOperations {
  private final ProducerHistory producers;

  QueueOperations(ProducerHistory producers) {
    this.producers = producers;
  }

  ProducerId openProducer(ShardTransaction transaction) {
    return producers.openProducer(transaction);
  }

  Empty enqueueMessages(ShardTransaction transaction, EnqueueRequest request) {
    QueueRules.checkRequest(request);
    long firstSequence = request.getFirstProducerSequence();
    SequenceRange range =
        new SequenceRange(firstSequence, firstSequence + request.getEnvelopesCount());
    Partition partition = new Partition(transaction, request.getPartition());
    for (SequenceRange added :
        producers.acceptSequences(transaction, request.getProducer(), range)) {
      partition.appendMessages(request, added);
    }
    partition.saveChanges();
    return Empty.getDefaultInstance();
  }

  Predicate<ConsumerProfile> computeReadiness(
      ShardTransaction transaction, QueuePartition partition) {
    return QueueClock.needsWrite(transaction)
        ? consumer -> true
        : new Partition(transaction, partition).computeReadiness();
  }

  ReceiveResponse receiveMessages(ShardTransaction transaction, ReceiveRequest request) {
    QueueRules.checkRequest(request);
    Partition partition = new Partition(transaction, request.getPartition());
    ReceiveResponse response = new ReceiveOperation(partition, request).leaseMessages();
    partition.saveChanges();
    return response;
  }

  SettleResponse settleMessages(ShardTransaction transaction, SettleRequest request) {
    QueueRules.checkRequest(request);
    Partition partition = new Partition(transaction, request.getPartition());
    SettleResponse response = partition.settleMessages(request.getSettlementsList());
    partition.saveChanges();
    return response;
  }

  ListDeadLettersResponse listDeadLetters(
      ShardTransaction transaction, ListDeadLettersRequest request) {
    QueueRules.checkRequest(request);
    return new Partition(transaction, request.getPartition())
        .listDeadLetters(request.getAfterSequence(), request.getMaxCount());
  }

  Empty replayDeadLetters(ShardTransaction transaction, ReplayDeadLettersRequest request) {
    QueueRules.checkRequest(request);
    Partition partition = new Partition(transaction, request.getPartition());
    request.getSequencesList().forEach(partition::replayDeadLetter);
    partition.saveChanges();
    return Empty.getDefaultInstance();
  }

  ListSettledRangesResponse listSettledRanges(
      ShardTransaction transaction, ListSettledRangesRequest request) {
    QueueRules.checkRequest(request);
    return new Partition(transaction, request.getPartition())
        .listSettledRanges(request.getStartSequence());
  }

  DescribeQueuesResponse describeQueues(ShardTransaction transaction) {
    DescribeQueuesResponse.Builder response = DescribeQueuesResponse.newBuilder();
    byte[] prefix = Keys.createKey(QueueKeys.PARTITION);
    try (Cursor cursor = transaction.openCursor(prefix, Keys.getPrefixEnd(prefix))) {
      while (cursor.advance()) {
        PartitionState state = Messages.parseMessage(PartitionState.parser(), cursor.getValue());
        response.addPartitions(new Partition(transaction, state.getPartition()).computeStatus());
      }
    }
    return response.build();
  }

  Empty removeQueue(ShardTransaction transaction, QueuePartition id) {
    Partition partition = new Partition(transaction, id);
    partition.markRemoved();
    partition.saveChanges();
    return Empty.getDefaultInstance();
  }
}
