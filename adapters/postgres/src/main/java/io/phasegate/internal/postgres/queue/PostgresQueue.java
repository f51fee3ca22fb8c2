package io.phasegate.internal.postgres.queue;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.internal.postgres.jdbc.Database;
import io.phasegate.internal.postgres.jdbc.Database.CallClass;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.recovery.ServerSurvey;
import io.phasegate.internal.postgres.store.Catalog;
import io.phasegate.internal.postgres.store.PostgresStore;
import io.phasegate.internal.postgres.store.RecordTable;
import io.phasegate.internal.postgres.store.SchemaChanges;
import io.phasegate.internal.postgres.table.KeyColumns;
import io.phasegate.internal.postgres.table.KeyColumns.KeyType;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** The queue store on one PostgreSQL database. */
public final class PostgresQueue extends PostgresStore implements QueueStore {
  private static final KeyColumns KEYS =
      new KeyColumns(
          List.of("producer_id", "producer_sequence"), List.of(KeyType.BIGINT, KeyType.BIGINT));

  private final MessageWatcher watcher;
  private final EnqueueCombiner combiner;
  private final AtomicBoolean upgradeStarted = new AtomicBoolean();

  public PostgresQueue(Database database, ServerSurvey serverSurvey, Environment environment) {
    super(database, serverSurvey, StoreKind.QUEUE, SchemaChanges.NONE);
    combiner = new EnqueueCombiner(environment, this::commitMessages);
    watcher = new MessageWatcher(this, environment);
  }

  @Override
  public void completeUpgrade(FleetState fence) {
    if (upgradeStarted.compareAndSet(false, true)) {
      callUnfenced(
              CallClass.COUNT,
              pipeline -> UnsequencedMessages.assignMissingSequences(pipeline, fence))
          .whenComplete((unused, error) -> upgradeStarted.set(error == null));
    }
  }

  @Override
  public List<RecordTable> listRecordTables(Catalog catalog, String format) {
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
    // A lent connection is usable only on its caller's thread.
    return getConnections().hasCallerConnection()
        ? commitMessages(List.of(request))
        : combiner.enqueueMessages(request);
  }

  private CompletableFuture<Empty> commitMessages(List<EnqueueRequest> requests) {
    return callFenced(
        CallClass.FOREGROUND,
        requests.get(0).getHeader(),
        session -> Producers.enqueueMessages(session, requests));
  }

  @Override
  public CompletableFuture<AwaitMessagesResponse> awaitMessages(AwaitMessagesRequest request) {
    try {
      return watcher.awaitMessages(request);
    } catch (PhasegateException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public boolean pollsForMessages() {
    return true;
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
