package io.phasegate.internal.postgres;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.postgres.Database.CallClass;
import io.phasegate.internal.postgres.KeyColumns.KeyType;
import io.phasegate.protocol.AwaitMessagesRequest;
import io.phasegate.protocol.AwaitMessagesResponse;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.DescribeQueuesResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EnqueueRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/** The queue store on one PostgreSQL database. */
final class PostgresQueue extends PostgresStore implements QueueStore {
  /** Consumers poll, because LISTEN does not work through a transaction pooler. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private static final KeyColumns KEYS =
      new KeyColumns(
          List.of("producer_id", "producer_sequence"), List.of(KeyType.BIGINT, KeyType.BIGINT));

  private final Environment environment;
  private final AtomicBoolean upgradeStarted = new AtomicBoolean();

  PostgresQueue(Database database, LongSupplier serverSurvey, Environment environment) {
    super(database, serverSurvey, StoreKind.QUEUE, SchemaChanges.NONE);
    this.environment = environment;
  }

  @Override
  void completeUpgrade(FleetState fence) {
    if (upgradeStarted.compareAndSet(false, true)) {
      callUnfenced(CallClass.COUNT, pipeline -> Producers.assignMissingSequences(pipeline, fence))
          .whenComplete((unused, error) -> upgradeStarted.set(error == null));
    }
  }

  @Override
  List<RecordTable> listRecordTables(Catalog catalog, String format) {
    return List.of(RecordTable.createShared(Sql.of("phasegate.messages"), KEYS, format));
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    return super.inspectRecord(request)
        .thenApply(
            response -> {
              List<Long> key =
                  KEYS.parseKey(response.getKey()).stream().map(Long::valueOf).toList();
              return response.toBuilder()
                  .setKey(QueueRules.formatMessageId(0, Producers.decodeId(key.get(0)), key.get(1)))
                  .build();
            });
  }

  @Override
  public CompletableFuture<ProducerId> openProducer(OpenProducerRequest request) {
    return callUnfenced(CallClass.FOREGROUND, Producers::openProducer);
  }

  @Override
  public CompletableFuture<Empty> enqueueMessages(EnqueueRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> Producers.enqueueMessages(session, request));
  }

  @Override
  public CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    CompletableFuture<AwaitMessagesResponse> response = new CompletableFuture<>();
    pollPartition(
        request,
        environment.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMillis()),
        response);
    return response;
  }

  private void pollPartition(
      AwaitMessagesRequest request,
      long deadlineNanos,
      CompletableFuture<AwaitMessagesResponse> response) {
    callUnfenced(CallClass.FOREGROUND, pipeline -> Deliveries.hasReadyMessage(pipeline, request))
        .whenComplete(
            (ready, error) -> {
              if (error != null) {
                response.completeExceptionally(error);
              } else if (ready
                  || deadlineNanos - environment.getMonotonicNanos() < POLL_INTERVAL.toNanos()) {
                response.complete(AwaitMessagesResponse.newBuilder().setReady(ready).build());
              } else {
                environment.schedule(
                    POLL_INTERVAL, () -> pollPartition(request, deadlineNanos, response));
              }
            });
  }

  @Override
  public CompletableFuture<ReceiveResponse> receiveMessages(ReceiveRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> Deliveries.receiveMessages(session, request));
  }

  @Override
  public CompletableFuture<SettleResponse> settleMessages(SettleRequest request) {
    return callFenced(
        CallClass.FOREGROUND,
        request.getHeader(),
        session -> Deliveries.settleMessages(session.pipeline(), request));
  }

  @Override
  public CompletableFuture<ListDeadLettersResponse> listDeadLetters(
      ListDeadLettersRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> Partitions.listDeadLetters(pipeline, request));
  }

  @Override
  public CompletableFuture<Empty> replayDeadLetters(ReplayDeadLettersRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> Partitions.replayDeadLetters(pipeline, request));
  }

  @Override
  public CompletableFuture<ListSettledRangesResponse> listSettledRanges(
      ListSettledRangesRequest request) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> Partitions.listSettledRanges(pipeline, request));
  }

  @Override
  public CompletableFuture<DescribeQueuesResponse> describeQueues(DescribeQueuesRequest request) {
    return callUnfenced(CallClass.COUNT, Partitions::describeQueues);
  }

  @Override
  public CompletableFuture<Empty> removeQueue(QueuePartition partition) {
    return callUnfenced(
        CallClass.BACKGROUND, pipeline -> Partitions.removeQueue(pipeline, partition));
  }
}
