package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.AcquireTaskRequest;
import io.phasegate.internal.protocol.BackfillTask;
import io.phasegate.internal.protocol.RepairReport;
import io.phasegate.internal.protocol.RepairTask;
import io.phasegate.internal.protocol.WorkerFormat;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The held requests of workers that can take a task, in arrival order. */
final class WorkerQueue {
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(10);

  private final BackfillContext context;

  /** Grouped by build, so that a search skips all incapable workers of a build at once. */
  private final Map<AcquireTaskRequest, BuildQueue> queues = new LinkedHashMap<>();

  private final Map<Long, Repair> repairs = new LinkedHashMap<>();
  private final List<Repair> unassignedRepairs = new ArrayList<>();

  record Waiter(Peer peer, CompletableFuture<BackfillTask> response, long arrivalNanos) {}

  /** The waiting workers of one build. */
  private record BuildQueue(
      List<StoreKind> stores, Map<String, WorkerFormat> formatsByName, Deque<Waiter> waiters) {
    static BuildQueue create(AcquireTaskRequest build) {
      Map<String, WorkerFormat> formatsByName = new HashMap<>();
      build.getFormatsList().forEach(format -> formatsByName.put(format.getFormat(), format));
      return new BuildQueue(build.getStoresList(), formatsByName, new ArrayDeque<>());
    }
  }

  private record Repair(
      FormatJob job,
      StoreKind store,
      RepairTask task,
      CompletableFuture<RepairReport> result,
      long startNanos) {}

  WorkerQueue(BackfillContext context) {
    this.context = context;
  }

  CompletableFuture<BackfillTask> addWaiter(Peer peer, AcquireTaskRequest request) {
    Waiter waiter = new Waiter(peer, new CompletableFuture<>(), context.getNowNanos());
    queues.computeIfAbsent(request, BuildQueue::create).waiters().add(waiter);
    assignRepairs();
    return waiter.response();
  }

  void removeWaiters(Peer peer) {
    answerWithoutTask(waiter -> waiter.peer().equals(peer));
  }

  boolean hasAnyWaiter() {
    return queues.values().stream().anyMatch(build -> !build.waiters().isEmpty());
  }

  boolean hasWaiter(FormatJob job, StoreKind store) {
    return findQueue(job, store) != null;
  }

  /** Removes the longest-waiting capable worker. Requires {@link #hasWaiter}. */
  Waiter takeWaiter(FormatJob job, StoreKind store) {
    // A restored shard can hold versions that are no longer live.
    Set<Integer> storedVersions = job.listCountedVersions(store);
    Deque<Waiter> preferred = findQueue(job, store, storedVersions);
    return (preferred != null ? preferred : Objects.requireNonNull(findQueue(job, store))).remove();
  }

  /** Has a worker convert {@code envelope} to the job's write version. */
  CompletableFuture<RepairReport> convertOnWorker(
      FormatJob job, StoreKind store, Envelope envelope) {
    RepairTask task =
        RepairTask.newBuilder()
            .setTaskId(context.environment().nextRandomLong())
            .setFormat(job.format)
            .setState(job.target)
            .setChecksNewestVersion(job.pass != null)
            .setNeedsOlderForms(
                context.getStore(store) instanceof TableStore table
                    && store == StoreKind.TABLE
                    && table.needsOlderForms(job.format))
            .setEnvelope(envelope)
            .build();
    Repair repair = new Repair(job, store, task, new CompletableFuture<>(), context.getNowNanos());
    repairs.put(task.getTaskId(), repair);
    unassignedRepairs.add(repair);
    assignRepairs();
    return repair.result();
  }

  void handleRepairReport(RepairReport report) {
    Repair repair = repairs.remove(report.getTaskId());
    if (repair != null && report.hasEnvelope()) {
      repair.result().complete(report);
    } else if (repair != null) {
      repair
          .result()
          .completeExceptionally(
              new PhasegateException(
                  ErrorCode.INVALID_ARGUMENT,
                  "the replacement payload is refused: " + report.getFailureMessage()));
    }
  }

  void expireRequests() {
    answerWithoutTask(
        waiter -> context.hasElapsed(waiter.arrivalNanos(), BackfillMethods.ACQUIRE_HOLD_TIME));
    for (Repair repair : List.copyOf(repairs.values())) {
      if (context.hasElapsed(repair.startNanos(), REPAIR_TIMEOUT)) {
        repairs.remove(repair.task().getTaskId());
        unassignedRepairs.remove(repair);
        repair
            .result()
            .completeExceptionally(
                new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION,
                    "no backfill worker of format="
                        + repair.job().format
                        + " validated the replacement within timeout="
                        + REPAIR_TIMEOUT));
      }
    }
  }

  private void assignRepairs() {
    for (Repair repair : List.copyOf(unassignedRepairs)) {
      if (hasWaiter(repair.job(), repair.store())) {
        unassignedRepairs.remove(repair);
        takeWaiter(repair.job(), repair.store())
            .response()
            .complete(BackfillTask.newBuilder().setRepair(repair.task()).build());
      }
    }
  }

  private void answerWithoutTask(Predicate<Waiter> selector) {
    for (BuildQueue build : queues.values()) {
      Deque<Waiter> queue = build.waiters();
      queue.stream()
          .filter(selector)
          .forEach(waiter -> waiter.response().complete(BackfillTask.getDefaultInstance()));
      queue.removeIf(waiter -> waiter.response().isDone());
    }
    queues.values().removeIf(build -> build.waiters().isEmpty());
  }

  private @Nullable Deque<Waiter> findQueue(FormatJob job, StoreKind store) {
    return findQueue(job, store, Set.of());
  }

  private @Nullable Deque<Waiter> findQueue(
      FormatJob job, StoreKind store, Set<Integer> extraVersions) {
    return queues.values().stream()
        .filter(build -> !build.waiters().isEmpty() && isCapable(build, job, store, extraVersions))
        .map(BuildQueue::waiters)
        .min(Comparator.comparingLong(queue -> queue.element().arrivalNanos()))
        .orElse(null);
  }

  private static boolean isCapable(
      BuildQueue build, FormatJob job, StoreKind store, Set<Integer> extraVersions) {
    WorkerFormat format = build.formatsByName().get(job.format);
    return format != null
        && build.stores().contains(store)
        && (job.pass == null || format.getPassNamesList().contains(job.pass.getName()))
        && format.getVersionsList().containsAll(job.target.getLiveVersionsList())
        && format.getVersionsList().containsAll(extraVersions)
        && hasEarlyConverters(format, job);
  }

  /** Before the switch, builds without the staged version run too. */
  private static boolean hasEarlyConverters(WorkerFormat format, FormatJob job) {
    return job.staging
        .findTarget()
        .filter(
            target ->
                job.staging.isEarly()
                    && StagingRules.findEquivalentTarget(target, format.getConvertersList())
                        .isEmpty())
        .isEmpty();
  }
}
