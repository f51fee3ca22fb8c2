package io.phasegate.internal.coordinator.status;

import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.QueueStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.QueueStatus;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.WaitingMessages;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Polls the queue shards in rotation for their message counts, and tracks the consumers that
 * sessions report. Confined to the coordinator's loop.
 */
public final class QueueMonitor {
  private static final long MIN_ROUND_MILLIS = 10_000;

  /** Limits the polls of a large queue store to 50 a second. */
  private static final long MIN_POLL_SPACING_MILLIS = 20;

  private final LeaderTerm term;
  private final Map<Integer, List<PartitionStatus>> partitionsByShard = new TreeMap<>();
  private final Map<Long, Consumers> consumersBySessionId = new HashMap<>();

  private record Consumers(String service, List<QueueName> queues) {}

  public QueueMonitor(LeaderTerm term, Stores stores) {
    this.term = term;
    if (stores.getAll().get(StoreKind.QUEUE) instanceof QueueStore store) {
      schedulePoll(store, 0);
    }
  }

  public void recordConsumers(Member member, List<QueueName> queues) {
    if (queues.isEmpty()) {
      consumersBySessionId.remove(member.getSessionId());
    } else {
      consumersBySessionId.put(
          member.getSessionId(), new Consumers(member.identity().getService(), queues));
    }
  }

  public List<String> listConsumerServices(QueueName name) {
    return consumersBySessionId.values().stream()
        .filter(consumers -> consumers.queues().contains(name))
        .map(Consumers::service)
        .distinct()
        .sorted()
        .toList();
  }

  /** Omits the selected partitions until a poll reports them again. */
  public void forgetPartitions(Predicate<QueuePartition> selector) {
    partitionsByShard.replaceAll(
        (shard, partitions) ->
            partitions.stream().filter(status -> !selector.test(status.getPartition())).toList());
  }

  public static QueueName getQueueName(QueuePartition partition) {
    return QueueName.newBuilder()
        .setFormat(partition.getFormat())
        .setQueue(partition.getQueue())
        .build();
  }

  /** Returns the queues of {@code format}, or of all formats if it is empty. */
  public List<QueueStatus> listQueues(String format) {
    Map<QueuePartition, QueueStatus.Builder> totalsByQueue =
        new TreeMap<>(
            Comparator.comparing(QueuePartition::getFormat)
                .thenComparing(QueuePartition::getQueue));
    for (List<PartitionStatus> partitions : partitionsByShard.values()) {
      for (PartitionStatus status : partitions) {
        if (status.getRemoved()) {
          continue;
        }
        QueueStatus.Builder total =
            totalsByQueue.computeIfAbsent(status.getPartition(), this::describeQueue);
        total.setPendingCount(total.getPendingCount() + status.getPendingCount());
        total.setDeadLetterCount(total.getDeadLetterCount() + status.getDeadLetterCount());
        for (WaitingMessages waiting : status.getWaitingList()) {
          String consumer = QueueRules.describeRequirement(waiting.getRequirement());
          total.putWaitingCounts(
              consumer, total.getWaitingCountsOrDefault(consumer, 0) + waiting.getMessageCount());
          int version = waiting.getRequirement().getVersion();
          if (version > 0) {
            total.putWaitingVersionCounts(
                version,
                total.getWaitingVersionCountsOrDefault(version, 0) + waiting.getMessageCount());
          }
        }
      }
    }
    return totalsByQueue.values().stream()
        .filter(queue -> format.isEmpty() || format.equals(queue.getFormat()))
        .map(QueueStatus.Builder::build)
        .toList();
  }

  private QueueStatus.Builder describeQueue(QueuePartition partition) {
    // Admission ensures that a running build which has a format has all of its live versions.
    boolean decodable =
        term.getState().getMembers().getRunningBuilds().stream()
            .flatMap(build -> build.getCapabilitiesList().stream())
            .anyMatch(capability -> capability.getFormat().equals(partition.getFormat()));
    return QueueStatus.newBuilder()
        .setFormat(partition.getFormat())
        .setQueue(partition.getQueue())
        .setDecodable(decodable)
        .addAllConsumerServices(listConsumerServices(getQueueName(partition)));
  }

  private void schedulePoll(QueueStore store, int shard) {
    int shardCount = store.getShardCount();
    term.schedule(
        Duration.ofMillis(Math.max(MIN_POLL_SPACING_MILLIS, MIN_ROUND_MILLIS / shardCount)),
        () -> {
          schedulePoll(store, (shard + 1) % shardCount);
          store
              .describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build())
              .thenAcceptAsync(
                  response -> partitionsByShard.put(shard, response.getPartitionsList()), term);
        });
  }
}
