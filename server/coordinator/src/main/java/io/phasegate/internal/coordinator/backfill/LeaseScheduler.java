package io.phasegate.internal.coordinator.backfill;

import io.phasegate.internal.protocol.AcquireTaskRequest;
import io.phasegate.internal.protocol.BackfillTask;
import io.phasegate.internal.protocol.LeaseReport;
import io.phasegate.internal.protocol.LeaseTerms;
import io.phasegate.internal.protocol.RangeLease;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.spi.Locators;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Matches pending ranges with waiting workers, and tracks the resulting leases. */
final class LeaseScheduler {
  /**
   * The incident that causes a rollback also raises the latency, which would take the budget to its
   * minimum (journal/short-rollback.md).
   */
  private static final double SHORT_ROLLBACK_CONCURRENCY = 2;

  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(3);

  /** Longer than the retries of one store call. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration WORKER_IDLE_TIMEOUT = Duration.ofMinutes(2);

  private static final int REPORTS_BEFORE_SPLIT = 3;
  private static final LeaseTerms REVOKED = LeaseTerms.newBuilder().setRevoked(true).build();

  private final BackfillContext context;
  private final WorkerQueue workers;
  private final AdaptiveBudget budget;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();
  private final Map<ShardId, Integer> shardLeaseCounts = new HashMap<>();
  private final Map<String, Integer> formatLeaseCounts = new HashMap<>();
  private final Map<String, String> formatFailures = new HashMap<>();

  /** The time of the latest request or lease of each connected worker. */
  private final Map<Peer, Long> workerActivityNanos = new HashMap<>();

  /** The shards that may have a range to lease. Groups and their shards are served round robin. */
  private final Map<ShardGroup, Set<ShardJob>> candidates = new LinkedHashMap<>();

  /** Shards that the same workers can serve. */
  private record ShardGroup(FormatJob job, StoreKind store) {}

  LeaseScheduler(BackfillContext context, WorkerQueue workers, AdaptiveBudget budget) {
    this.context = context;
    this.workers = workers;
    this.budget = budget;
  }

  CompletableFuture<BackfillTask> acquireTask(Peer peer, AcquireTaskRequest request) {
    if (workerActivityNanos.put(peer, context.getNowNanos()) == null) {
      peer.addCloseListener(() -> context.executor().execute(() -> removeWorker(peer)));
    }
    CompletableFuture<BackfillTask> response = workers.addWaiter(peer, request);
    grantLeases();
    return response;
  }

  LeaseTerms handleReport(LeaseReport report) {
    Lease lease = leases.get(report.getLeaseId());
    if (lease == null) {
      return REVOKED;
    }
    ShardJob shard = lease.shard;
    if (!shard.job.isClosed()) {
      recordProgress(lease, report);
    }
    if (report.getStatus() == LeaseReport.Status.FINISHED) {
      forgetLease(lease);
      shard.finishLease(lease);
    } else if (report.getStatus() == LeaseReport.Status.FAILED) {
      formatFailures.put(
          shard.job.key,
          "shard=" + shard.id.getName() + " failed with " + report.getFailureMessage());
      shard.recordFailure();
      returnLease(lease);
    } else if (context.hasElapsed(lease.lastProgressNanos, PROGRESS_TIMEOUT)) {
      formatFailures.put(
          shard.job.key,
          "a lease of shard="
              + shard.id.getName()
              + " made no progress within timeoutSeconds="
              + PROGRESS_TIMEOUT.toSeconds());
      returnLease(lease);
    } else if (shard.getLeases().size() > getLeaseLimit(shard)) {
      returnLease(lease);
    } else {
      return renewLease(lease);
    }
    offerRanges(shard);
    return REVOKED;
  }

  void offerRanges(ShardJob shard) {
    addCandidate(shard);
    grantLeases();
  }

  /** Expires silent leases, offers every available range, and splits ranges for idle workers. */
  void rebalanceLeases(Collection<FormatJob> jobs) {
    returnLeases(lease -> context.getNowNanos() - lease.expiryNanos >= 0);
    jobs.forEach(job -> job.getShards().forEach(this::addCandidate));
    grantLeases();
    Duration minAge =
        Duration.ofMillis(LeaseSizing.getReportIntervalMillis(leases.size()))
            .multipliedBy(REPORTS_BEFORE_SPLIT);
    for (Lease lease : leases.values()) {
      ShardJob shard = lease.shard;
      if (shard.getLeases().size() < getLeaseLimit(shard)
          && workers.hasWaiter(shard.job, shard.id.store())) {
        shard.splitSlowestLease(minAge);
      }
    }
  }

  int countWorkers(FormatJob job) {
    return (int)
        leases.values().stream()
            .filter(lease -> lease.shard.job.equals(job))
            .map(lease -> lease.worker)
            .distinct()
            .count();
  }

  /** Returns what limits a job that has records left, or an empty string. */
  String describeLimit(FormatJob job) {
    if (!job.isRunnable()) {
      return job.getStopReason();
    }
    String failure = formatFailures.get(job.key);
    if (failure != null) {
      return failure;
    }
    if (formatLeaseCounts.getOrDefault(job.key, 0) == 0 && !budget.isStopped()) {
      return lacksWorker(job)
          ? "no backfill worker with codecs for versions="
              + job.target.getLiveVersionsList()
              + " is available"
          : "";
    }
    if (job.getPolicy().maxRecordsPerSecond() > 0) {
      return "an operator set maxRecordsPerSecond=" + job.getPolicy().maxRecordsPerSecond();
    }
    if (job.getPolicy().unthrottled()) {
      return "";
    }
    return job.getShards().stream()
        .max(Comparator.comparingLong(ShardJob::getRemainingCount))
        .map(shard -> budget.getThrottleReason(shard.id.store()))
        .orElse("");
  }

  /** A paused worker, or one whose converters hang, keeps its connection and asks for no range. */
  boolean isLastWorkerActive(FormatJob job) {
    Long activityNanos = job.lastWorker == null ? null : workerActivityNanos.get(job.lastWorker);
    return activityNanos != null && !context.hasElapsed(activityNanos, WORKER_IDLE_TIMEOUT);
  }

  boolean lacksWorker(FormatJob job) {
    return job.isRunnable()
        && !budget.isStopped()
        && formatLeaseCounts.getOrDefault(job.key, 0) == 0
        && job.getShards().stream().anyMatch(ShardJob::hasAvailableRange);
  }

  private void recordProgress(Lease lease, LeaseReport report) {
    ShardJob shard = lease.shard;
    // A repeated or reordered report must not move the lease backwards.
    long recordCount = Math.max(0, report.getConvertedCount() - lease.convertedCount);
    if (!report.getNextStart().isEmpty()
        && Locators.isBeforeEnd(lease.remainingRange.getStart(), report.getNextStart())) {
      lease.remainingRange =
          lease.remainingRange.toBuilder().setStart(report.getNextStart()).build();
      lease.lastProgressNanos = context.getNowNanos();
    }
    // An operator's rate limit can leave a lease idle for any time.
    if (recordCount > 0 || shard.job.getPolicy().maxRecordsPerSecond() > 0) {
      lease.lastProgressNanos = context.getNowNanos();
    }
    lease.convertedCount += recordCount;
    shard.recordConversions(recordCount);
    shard.job.recordReportedRecords(recordCount);
    budget.recordStoreLag(shard.id, report.getLagMillis());
    if (recordCount > 0 || report.getStatus() == LeaseReport.Status.FINISHED) {
      formatFailures.remove(shard.job.key);
    }
    if (report.getQuarantinedRecordsCount() > 0) {
      shard.job.addQuarantinedRecords(shard.id, report.getQuarantinedRecordsList());
    }
  }

  private void addCandidate(ShardJob shard) {
    if (canLease(shard)) {
      candidates
          .computeIfAbsent(
              new ShardGroup(shard.job, shard.id.store()), group -> new LinkedHashSet<>())
          .add(shard);
    }
  }

  private boolean canLease(ShardJob shard) {
    return shard.hasAvailableRange() && shard.getLeases().size() < getLeaseLimit(shard);
  }

  private void grantLeases() {
    for (ShardGroup group = findServableGroup(); group != null; group = findServableGroup()) {
      Set<ShardJob> shards = Objects.requireNonNull(candidates.remove(group));
      ShardJob shard = shards.iterator().next();
      shards.remove(shard);
      if (!shards.isEmpty()) {
        candidates.put(group, shards);
      }
      if (canLease(shard)) {
        grantLease(shard, workers.takeWaiter(group.job(), group.store()));
        addCandidate(shard);
      }
    }
  }

  private @Nullable ShardGroup findServableGroup() {
    return candidates.keySet().stream()
        .filter(group -> workers.hasWaiter(group.job(), group.store()))
        .findFirst()
        .orElse(null);
  }

  private void grantLease(ShardJob shard, WorkerQueue.Waiter waiter) {
    Lease lease = shard.grantLease(waiter.peer());
    leases.put(lease.id, lease);
    adjustLeaseCounts(shard, 1);
    LeaseTerms.Builder terms = renewLease(lease).toBuilder();
    // The other shards' leases may not exist yet, so the first share of a rate limit assumes them.
    terms.setMaxRecordsPerSecond(
        Math.min(
            terms.getMaxRecordsPerSecond(),
            (double) shard.job.getPolicy().maxRecordsPerSecond() / shard.job.getShards().size()));
    RangeLease.Builder granted =
        RangeLease.newBuilder()
            .setLeaseId(lease.id)
            .setFormat(shard.job.format)
            .setExpectedState(shard.job.target)
            .setStore(shard.id.store())
            .setShard(shard.id.index())
            .setStart(lease.remainingRange.getStart())
            .setTerms(terms);
    Optional.ofNullable(shard.job.pass).ifPresent(granted::setPass);
    shard.staging.findPassTarget().ifPresent(granted::setStagingTarget);
    shard
        .job
        .listSkippedRecords(shard.id)
        .forEach(record -> granted.addQuarantinedRecords(record.toBuilder().clearReason()));
    waiter.response().complete(BackfillTask.newBuilder().setLease(granted).build());
  }

  private LeaseTerms renewLease(Lease lease) {
    ShardJob shard = lease.shard;
    shard.job.lastLeaseNanos = context.getNowNanos();
    shard.job.lastWorker = lease.worker;
    workerActivityNanos.replace(lease.worker, context.getNowNanos());
    budget.recordLease(shard.id.store(), shard.job.getPolicy().maxRecordsPerSecond() > 0);
    LeaseTerms.Builder terms =
        LeaseSizing.createTerms(
                context.getStore(shard.id.store()),
                getBudget(shard),
                shardLeaseCounts.getOrDefault(shard.id, 1),
                leases.size())
            .setEnd(lease.remainingRange.getEnd())
            .setMaxRecordsPerSecond(
                (double) shard.job.getPolicy().maxRecordsPerSecond()
                    / formatLeaseCounts.getOrDefault(shard.job.key, 1));
    lease.expiryNanos =
        context.getNowNanos() + LEASE_TIMEOUT.plusMillis(terms.getReportIntervalMillis()).toNanos();
    if (isExempt(shard)) {
      budget.recordExemptLease();
    } else if (budget.hasShortStops()) {
      terms.setControlClockNanos(context.getNowNanos());
    }
    return terms.build();
  }

  private static boolean isExempt(ShardJob shard) {
    return shard.job.getPolicy().unthrottled() || shard.isShortRollback();
  }

  private double getBudget(ShardJob shard) {
    if (shard.job.getPolicy().unthrottled()) {
      return AdaptiveBudget.MAX_CONCURRENCY;
    }
    return Math.max(
        budget.getShardConcurrency(shard.id),
        shard.isShortRollback() ? SHORT_ROLLBACK_CONCURRENCY : 0);
  }

  private int getLeaseLimit(ShardJob shard) {
    return shard.job.isRunnable() && (!budget.isStopped() || isExempt(shard))
        ? LeaseSizing.getLeaseLimit(context.getStore(shard.id.store()), getBudget(shard))
        : 0;
  }

  private void removeWorker(Peer peer) {
    workerActivityNanos.remove(peer);
    workers.removeWaiters(peer);
    returnLeases(lease -> lease.worker.equals(peer));
  }

  private void returnLeases(Predicate<Lease> selector) {
    leases.values().stream().filter(selector).toList().forEach(this::returnLease);
  }

  private void returnLease(Lease lease) {
    forgetLease(lease);
    lease.shard.returnLease(lease);
  }

  private void forgetLease(Lease lease) {
    leases.remove(lease.id);
    adjustLeaseCounts(lease.shard, -1);
  }

  private void adjustLeaseCounts(ShardJob shard, int delta) {
    shardLeaseCounts.merge(shard.id, delta, Integer::sum);
    formatLeaseCounts.merge(shard.job.key, delta, Integer::sum);
  }
}
