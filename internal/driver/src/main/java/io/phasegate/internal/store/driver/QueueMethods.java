package io.phasegate.internal.store.driver;

import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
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
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of the built-in queue. */
public final class QueueMethods {
  public static final RpcMethod<OpenProducerRequest, ProducerId> OPEN_PRODUCER =
      new RpcMethod<>(
          500,
          "queue.openProducer",
          OpenProducerRequest.parser(),
          ProducerId.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<EnqueueRequest, Empty> ENQUEUE =
      new RpcMethod<>(
          501,
          "queue.enqueueMessages",
          EnqueueRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.CLIENT_ROLES);

  /** The same operation as {@link #ENQUEUE}, in the admission class of bulk loads. */
  public static final RpcMethod<EnqueueRequest, Empty> ENQUEUE_BULK =
      new RpcMethod<>(
          502,
          "queue.enqueueBulk",
          EnqueueRequest.parser(),
          Empty.parser(),
          Priority.BACKGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<AwaitMessagesRequest, AwaitMessagesResponse> AWAIT_MESSAGES =
      new RpcMethod<>(
          503,
          "queue.awaitMessages",
          AwaitMessagesRequest.parser(),
          AwaitMessagesResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<ReceiveRequest, ReceiveResponse> RECEIVE =
      new RpcMethod<>(
          504,
          "queue.receiveMessages",
          ReceiveRequest.parser(),
          ReceiveResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<SettleRequest, SettleResponse> SETTLE =
      new RpcMethod<>(
          505,
          "queue.settleMessages",
          SettleRequest.parser(),
          SettleResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<ListDeadLettersRequest, ListDeadLettersResponse> LIST_DEAD_LETTERS =
      new RpcMethod<>(
          506,
          "queue.listDeadLetters",
          ListDeadLettersRequest.parser(),
          ListDeadLettersResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<ReplayDeadLettersRequest, Empty> REPLAY_DEAD_LETTERS =
      new RpcMethod<>(
          507,
          "queue.replayDeadLetters",
          ReplayDeadLettersRequest.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          StoreMethods.DATA_ROLES);

  public static final RpcMethod<DescribeQueuesRequest, DescribeQueuesResponse> DESCRIBE_QUEUES =
      new RpcMethod<>(
          508,
          "queue.describeQueues",
          DescribeQueuesRequest.parser(),
          DescribeQueuesResponse.parser(),
          Priority.FOREGROUND,
          StoreMethods.CLIENT_ROLES);

  public static final RpcMethod<ListSettledRangesRequest, ListSettledRangesResponse>
      LIST_SETTLED_RANGES =
          new RpcMethod<>(
              509,
              "queue.listSettledRanges",
              ListSettledRangesRequest.parser(),
              ListSettledRangesResponse.parser(),
              Priority.FOREGROUND,
              StoreMethods.CLIENT_ROLES);

  public static final RpcMethod<QueuePartition, Empty> REMOVE_QUEUE =
      new RpcMethod<>(
          526,
          "queue.removeQueue",
          QueuePartition.parser(),
          Empty.parser(),
          Priority.FOREGROUND,
          Set.of(Role.COORDINATOR));

  private QueueMethods() {}
}
