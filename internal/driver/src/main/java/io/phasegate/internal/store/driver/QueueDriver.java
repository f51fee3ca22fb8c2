package io.phasegate.internal.store.driver;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.DescribeQueuesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListDeadLettersResponse;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.ListSettledRangesResponse;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.ProducerId;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.ReceiveRequest;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.SettleRequest;
import io.phasegate.protocol.SettleResponse;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The client side of the built-in queue. */
public final class QueueDriver extends ReplicatedStoreDriver implements QueueStore {
  private static final int MIN_BULK_MESSAGE_COUNT = 100;

  /** Long, because repeating a receive that was only slow leaves its messages leased to nobody. */
  private static final Duration RECEIVE_PROBE_DELAY = Duration.ofSeconds(5);

  private static final Duration AWAIT_TIMEOUT_MARGIN = Duration.ofSeconds(1);

  public QueueDriver(Environment environment, ChannelPool channelPool, StoreConfig config) {
    this(environment, channelPool, createStandaloneCluster(StoreKind.QUEUE, config));
  }

  public QueueDriver(Environment environment, ChannelPool channelPool, ClusterConfig cluster) {
    super(environment, channelPool, cluster, StoreKind.QUEUE);
  }

  @Override
  public CompletableFuture<ProducerId> openProducer(OpenProducerRequest request) {
    return call(request.getShard(), QueueMethods.OPEN_PRODUCER, request);
  }

  @Override
  public CompletableFuture<Empty> enqueueMessages(EnqueueRequest request) {
    boolean bulk = request.getEnvelopesCount() >= MIN_BULK_MESSAGE_COUNT;
    return call(
        request.getPartition().getShard(),
        bulk ? QueueMethods.ENQUEUE_BULK : QueueMethods.ENQUEUE,
        request);
  }

  @Override
  public CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    return call(
        request.getPartition().getShard(),
        QueueMethods.AWAIT_MESSAGES,
        request,
        AWAIT_TIMEOUT_MARGIN.plusMillis(request.getTimeoutMillis()));
  }

  @Override
  public CompletableFuture<ReceiveResponse> receiveMessages(ReceiveRequest request) {
    return call(
        request.getPartition().getShard(), QueueMethods.RECEIVE, request, RECEIVE_PROBE_DELAY);
  }

  @Override
  public CompletableFuture<SettleResponse> settleMessages(SettleRequest request) {
    return call(request.getPartition().getShard(), QueueMethods.SETTLE, request);
  }

  @Override
  public CompletableFuture<ListDeadLettersResponse> listDeadLetters(
      ListDeadLettersRequest request) {
    return call(request.getPartition().getShard(), QueueMethods.LIST_DEAD_LETTERS, request);
  }

  @Override
  public CompletableFuture<Empty> replayDeadLetters(ReplayDeadLettersRequest request) {
    return call(request.getPartition().getShard(), QueueMethods.REPLAY_DEAD_LETTERS, request);
  }

  @Override
  public CompletableFuture<ListSettledRangesResponse> listSettledRanges(
      ListSettledRangesRequest request) {
    return call(request.getPartition().getShard(), QueueMethods.LIST_SETTLED_RANGES, request);
  }

  @Override
  public CompletableFuture<DescribeQueuesResponse> describeQueues(DescribeQueuesRequest request) {
    return call(request.getShard(), QueueMethods.DESCRIBE_QUEUES, request);
  }

  @Override
  public CompletableFuture<Empty> removeQueue(QueuePartition partition) {
    return call(partition.getShard(), QueueMethods.REMOVE_QUEUE, partition);
  }
}
