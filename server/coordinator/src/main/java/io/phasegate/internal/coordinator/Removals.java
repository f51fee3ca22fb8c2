package io.phasegate.internal.coordinator;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.QueueRules;
import io.phasegate.core.store.SchemaStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FormatRemoval;
import io.phasegate.internal.coordinator.state.MemberRegistry;
import io.phasegate.internal.coordinator.status.QueueMonitor;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.PartitionStatus;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The checks and the store calls that precede a removal. Call it on the coordinator's loop. */
record Removals(LeaderTerm term, Stores stores, QueueMonitor queues) {
  /**
   * Removes the queue from each shard, unless it has a consumer or a message. Completes with
   * whether it existed.
   */
  CompletableFuture<Boolean> removeQueue(QueueName name) {
    List<String> services = queues.listConsumerServices(name);
    if (!services.isEmpty()) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "queue=%s of format=%s is consumed by services=%s"
              .formatted(name.getQueue(), name.getFormat(), services));
    }
    return removePartitions(partition -> QueueMonitor.getQueueName(partition).equals(name));
  }

  /**
   * Returns {@code check} with the version's admission count, or throws if a build may use the
   * version's data. Requires that the processes which shards admitted are members.
   */
  DiscardCheck checkDiscard(DiscardCheck check) {
    CoordinatorState state = term.getState();
    String format = check.getFormat();
    int version = check.getVersion();
    state.getSteps().checkFormat(format);
    MemberRegistry members = state.getMembers();
    for (ServiceBuild build : members.streamBuilds().toList()) {
      boolean isRunning = members.countMembers(build) > 0;
      if ((isRunning || check.getIncludesRememberedBuilds())
          && Builds.findLayout(build, format, version).isPresent()) {
        throw new PhasegateException(
            ErrorCode.FAILED_PRECONDITION,
            (check.getIncludesRememberedBuilds()
                    ? "build=%s of service=%s has version=%d; apply and deploy a build without it, or retire the service"
                    : "build=%s of service=%s runs with version=%d; stop it first")
                .formatted(build.getBuild(), build.getService(), version));
      }
    }
    checkNoHeardApplication("version=" + version);
    long admissionCount = state.getVersions().getAdmissionCount(format, version);
    if (check.hasAdmissionCount() && check.getAdmissionCount() != admissionCount) {
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "a build with version=%d of format=%s was applied or started after this command began"
              .formatted(version, format));
    }
    return check.toBuilder().setAdmissionCount(admissionCount).build();
  }

  /** An evicted process writes with its epoch until a step fences it, and its build is unknown. */
  private void checkNoHeardApplication(String removedObject) {
    List<MemberIdentity> processes = term.getState().getMembers().listHeardApplications();
    if (!processes.isEmpty()) {
      MemberIdentity process = processes.get(0);
      throw new PhasegateException(
          ErrorCode.FAILED_PRECONDITION,
          "sessionId=%x of service=%s and build=%s runs without the coordinator, and may have %s; repair the network, or stop and evict it"
              .formatted(
                  process.getSessionId(), process.getService(), process.getBuild(), removedObject));
    }
  }

  /**
   * Fails if the format is in use or has a row or message, and else removes its queues. Requires
   * that the processes which shards admitted are members.
   */
  CompletableFuture<?> prepareFormatRemoval(String format) {
    if (!FormatRemoval.checkRemovable(term.getState(), format)) {
      return CompletableFuture.allOf();
    }
    checkNoHeardApplication("format=" + format);
    if (term.getState().getSteps().isSqlTable(format)
        && stores.getAll().get(StoreKind.TABLE) instanceof SchemaStore table) {
      return table
          .hasSqlRows(format)
          .thenAccept(
              hasRows -> {
                if (hasRows) {
                  throw new PhasegateException(
                      ErrorCode.FAILED_PRECONDITION, "table=" + format + " has rows");
                }
              });
    }
    // In the order in which a message moves from the outbox.
    return checkNoRecords(StoreKind.TABLE, format)
        .thenCompose(unused -> checkNoRecords(StoreKind.QUEUE, format))
        .thenCompose(unused -> removePartitions(partition -> partition.getFormat().equals(format)));
  }

  private CompletableFuture<Void> checkNoRecords(StoreKind kind, String format) {
    return callShards(
            kind,
            shard ->
                stores
                    .getStore(kind)
                    .countVersions(
                        CountVersionsRequest.newBuilder()
                            .setShard(shard)
                            .setFormat(format)
                            .build()))
        .thenAccept(
            shards -> {
              long recordCount =
                  shards.stream()
                      .flatMap(
                          counts ->
                              Stream.concat(
                                  counts.getRecordCountsMap().values().stream(),
                                  counts.getExemptCountsMap().values().stream()))
                      .mapToLong(Long::longValue)
                      .sum();
              if (recordCount > 0) {
                throw new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "format=%s has recordCount=%d in store=%s"
                        .formatted(format, recordCount, kind));
              }
            });
  }

  private CompletableFuture<Boolean> removePartitions(Predicate<QueuePartition> selector) {
    return callShards(
            StoreKind.QUEUE,
            shard ->
                stores
                    .getQueue()
                    .describeQueues(DescribeQueuesRequest.newBuilder().setShard(shard).build()))
        .thenCompose(
            shards -> {
              List<PartitionStatus> partitions =
                  shards.stream()
                      .flatMap(shard -> shard.getPartitionsList().stream())
                      .filter(
                          status -> !status.getRemoved() && selector.test(status.getPartition()))
                      .toList();
              partitions.forEach(
                  status ->
                      QueueRules.checkRemovable(
                          status.getPartition(),
                          status.getPendingCount() + status.getDeadLetterCount()));
              return Futures.collectResults(
                  partitions.stream()
                      .map(status -> stores.getQueue().removeQueue(status.getPartition()))
                      .toList());
            })
        .thenApply(
            results -> {
              term.execute(() -> queues.forgetPartitions(selector));
              return !results.isEmpty();
            });
  }

  private <R> CompletableFuture<List<R>> callShards(
      StoreKind kind, IntFunction<CompletableFuture<R>> call) {
    int shardCount = stores.getAll().containsKey(kind) ? stores.getStore(kind).getShardCount() : 0;
    return Futures.collectResults(IntStream.range(0, shardCount).mapToObj(call).toList());
  }
}
