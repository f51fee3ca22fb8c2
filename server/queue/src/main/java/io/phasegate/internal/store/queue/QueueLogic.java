package io.phasegate.internal.store.queue;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.store.driver.QueueMethods;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardLogic;
import io.phasegate.internal.store.replicated.ShardOperations;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.RepairRecordRequest;
import java.nio.ByteBuffer;
import java.util.List;

/** Connects the queue's operations to the RPC methods and repairs of a store node. */
final class QueueLogic implements ShardLogic {
  private final Environment environment;
  private final QueueOperations queue;

  QueueLogic(Environment environment, ProducerHistory producers) {
    this.environment = environment;
    this.queue = new QueueOperations(producers);
  }

  @Override
  public void addOperations(ShardOperations operations) {
    WaitingConsumers consumers =
        new WaitingConsumers(
            environment,
            partition ->
                operations.runRead(partition.getShard(), partition, queue::computeReadiness));
    operations.addHandler(QueueMethods.AWAIT_MESSAGES, consumers::awaitMessages);
    operations.addWrite(
        QueueMethods.OPEN_PRODUCER,
        OpenProducerRequest::getShard,
        (transaction, request) -> queue.openProducer(transaction));
    for (RpcMethod<EnqueueRequest, Empty> method :
        List.of(QueueMethods.ENQUEUE, QueueMethods.ENQUEUE_BULK)) {
      operations.addWrite(
          method,
          request -> request.getPartition().getShard(),
          queue::enqueueMessages,
          (request, response) -> {
            if (request.getDelayMillis() == 0) {
              consumers.wakeWaiter(request.getPartition());
            }
          });
    }
    operations.addWrite(
        QueueMethods.RECEIVE,
        request -> request.getPartition().getShard(),
        queue::receiveMessages,
        (request, response) -> {
          if (response.getHasMore()) {
            consumers.wakeWaiter(request.getPartition());
          }
        });
    operations.addUrgentWrite(
        QueueMethods.SETTLE, request -> request.getPartition().getShard(), queue::settleMessages);
    operations.addRead(
        QueueMethods.LIST_DEAD_LETTERS,
        request -> request.getPartition().getShard(),
        queue::listDeadLetters);
    operations.addWrite(
        QueueMethods.REPLAY_DEAD_LETTERS,
        request -> request.getPartition().getShard(),
        queue::replayDeadLetters);
    operations.addRead(
        QueueMethods.LIST_SETTLED_RANGES,
        request -> request.getPartition().getShard(),
        queue::listSettledRanges);
    operations.addWrite(QueueMethods.REMOVE_QUEUE, QueuePartition::getShard, queue::removeQueue);
    operations.addRead(
        QueueMethods.DESCRIBE_QUEUES,
        DescribeQueuesRequest::getShard,
        (transaction, request) -> queue.describeQueues(transaction));
  }

  @Override
  public boolean addsData(Message request) {
    return request instanceof EnqueueRequest;
  }

  @Override
  public String describeLocator(ShardTransaction transaction, String format, ByteString locator) {
    ByteBuffer parts = locator.asReadOnlyByteBuffer();
    return Keys.readName(parts) + "#" + parts.getLong();
  }

  @Override
  public void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request) {
    if (request.hasReplacement()) {
      return;
    }
    ByteBuffer parts = request.getLocator().asReadOnlyByteBuffer();
    QueuePartition id =
        QueuePartition.newBuilder()
            .setShard(request.getShard())
            .setFormat(request.getFormat())
            .setQueue(Keys.readName(parts))
            .build();
    Partition partition = new Partition(transaction, id);
    long sequence = parts.getLong();
    partition.getWaitingGroups().removeMessage(sequence);
    partition.recordRemoval(sequence);
    partition.saveChanges();
  }
}
