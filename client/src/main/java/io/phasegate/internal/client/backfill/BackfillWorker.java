package io.phasegate.internal.client.backfill;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.core.store.FencedStore;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.internal.client.table.OlderForms;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.protocol.AcquireTaskRequest;
import io.phasegate.internal.protocol.BackfillTask;
import io.phasegate.internal.protocol.RangeLease;
import io.phasegate.internal.protocol.RepairReport;
import io.phasegate.internal.protocol.RepairTask;
import io.phasegate.internal.rpc.LeaderClient;
import io.phasegate.internal.spi.RecordPasses;
import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.protocol.StoreKind;
import io.phasegate.protocol.VersionLayout;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the coordinator for tasks and runs them. Thread-safe; it has no thread while it is idle. */
public final class BackfillWorker implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackfillWorker.class);
  private static final Duration ACQUIRE_TIMEOUT = BackfillMethods.ACQUIRE_HOLD_TIME.plusSeconds(2);
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(200);

  /** A lease mostly waits for a store or for the budget, so one thread serves many. */
  private static final int LEASES_PER_THREAD = 8;

  private final WorkerContext context;
  private final Map<StoreKind, ? extends FencedStore> stores;
  private final Map<String, Format<?>> formats = new TreeMap<>();
  private final AcquireTaskRequest request;
  private final RowJobSet jobs;
  private final String build;
  private final int maxTaskCount;
  private int taskCount;
  private int backoffCount;
  private boolean acquiring;

  private BackfillWorker(
      WorkerContext context,
      Map<StoreKind, ? extends FencedStore> stores,
      Collection<Format<?>> formats,
      RowJobSet jobs,
      MemberIdentity identity,
      int threadCount) {
    this.jobs = jobs;
    this.build = StagingRules.formatBuild(identity.getService(), identity.getBuild());
    this.context = context;
    this.stores = stores;
    this.maxTaskCount = threadCount * LEASES_PER_THREAD;
    AcquireTaskRequest.Builder builder =
        AcquireTaskRequest.newBuilder().addAllStores(new TreeSet<>(stores.keySet()));
    for (Format<?> format : formats) {
      this.formats.put(format.getName(), format);
      builder
          .addFormatsBuilder()
          .setFormat(format.getName())
          .addAllVersions(format.getVersions())
          .addAllConverters(
              format.getCapability().getVersionsList().stream()
                  .filter(VersionLayout::hasConverter)
                  .map(
                      layout ->
                          VersionLayout.newBuilder()
                              .setVersion(layout.getVersion())
                              .setConverter(layout.getConverter())
                              .build())
                  .toList())
          .addPassNames(RecordPasses.createCheck(format.getCapability()).getName())
          .addAllPassNames(jobs.listJobs(format.getName()).stream().map(RowJob::name).toList());
    }
    this.request = builder.build();
  }

  /**
   * Starts a worker that runs converters of {@code formats} on up to {@code threadCount} threads.
   */
  public static BackfillWorker start(
      OperationRunner runner,
      LeaderClient coordinator,
      Map<StoreKind, ? extends FencedStore> stores,
      Collection<Format<?>> formats,
      RowJobSet jobs,
      MemberIdentity identity,
      int threadCount) {
    if (threadCount < 1) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "threadCount=" + threadCount + " must be positive");
    }
    Environment environment = runner.getEnvironment();
    WorkerPool executor = environment.createWorkerPool("backfill-control", 1);
    WorkerContext context =
        new WorkerContext(
            identity.getService()
                + "/"
                + (identity.getInstance().isEmpty() ? identity.getHost() : identity.getInstance()),
            runner,
            coordinator,
            executor,
            new ConverterPool(environment, executor, threadCount),
            new BatchSizer.Allowance(threadCount));
    BackfillWorker worker =
        new BackfillWorker(context, stores, formats, jobs, identity, threadCount);
    executor.execute(worker::acquireTask);
    return worker;
  }

  /** Stops converting. The coordinator leases the unfinished ranges to other workers. */
  @Override
  public void close() {
    context.executor().close();
    context.converters().close();
  }

  /** One request is outstanding at a time, so the coordinator spreads leases over all workers. */
  private void acquireTask() {
    if (acquiring || backoffCount > 0 || taskCount >= maxTaskCount) {
      return;
    }
    if (!context.runner().isAdmitted() || context.converters().isExhausted()) {
      startBackoff();
      return;
    }
    acquiring = true;
    context
        .coordinator()
        .call(BackfillMethods.ACQUIRE_TASK, request, ACQUIRE_TIMEOUT, ACQUIRE_TIMEOUT)
        .whenCompleteAsync(
            (task, error) -> {
              acquiring = false;
              if (error != null) {
                startBackoff();
              } else if (task.getTaskCase() != BackfillTask.TaskCase.TASK_NOT_SET) {
                taskCount++;
                CompletableFuture.completedFuture(task)
                    .thenCompose(this::runTask)
                    .whenCompleteAsync(
                        (unused, failure) -> finishTask(failure), context.executor());
              }
              acquireTask();
            },
            context.executor());
  }

  private CompletableFuture<Empty> runTask(BackfillTask task) {
    if (task.hasRepair()) {
      return runRepair(task.getRepair());
    }
    RangeLease lease = task.getLease();
    return new LeaseExecution(context, lease, createWork(lease)).start();
  }

  private LeaseWork createWork(RangeLease lease) {
    FencedStore store = Objects.requireNonNull(stores.get(lease.getStore()));
    if (lease.getPass().getKind() == RecordPass.Kind.JOB) {
      return new RowJobWork(
          context,
          (TableStore) store,
          jobs.committer().get(),
          jobs.getJob(lease.getPass()),
          lease,
          new JobPageSize());
    }
    Format<?> format = getFormat(lease.getFormat());
    ShardAccess shard = new ShardAccess(context.runner(), store, format, lease, build);
    if (lease.hasStagingTarget()) {
      return new StagingWork(shard, format, lease, build);
    }
    return lease.hasPass() ? new ConversionCheck(shard, format, lease.getExpectedState()) : shard;
  }

  private CompletableFuture<Empty> runRepair(RepairTask task) {
    ScannedRecord record = ScannedRecord.newBuilder().setEnvelope(task.getEnvelope()).build();
    RepairReport.Builder report = RepairReport.newBuilder().setTaskId(task.getTaskId());
    return context
        .converters()
        .convertBatch(
            new BatchConversion(unused -> convertReplacement(task, report), List.of(record)))
        .thenCompose(
            result -> {
              if (result.failures().isEmpty()) {
                report.setEnvelope(result.records().get(0).getEnvelope());
              } else {
                report.setFailureMessage(result.failures().get(0).getReason());
              }
              return context.callCoordinator(BackfillMethods.REPORT_REPAIR, report.build());
            });
  }

  /**
   * Also sets the older forms of {@code report}, so that their converters run on the same thread.
   */
  private Envelope convertReplacement(RepairTask task, RepairReport.Builder report) {
    Format<?> format = getFormat(task.getFormat());
    if (task.getChecksNewestVersion()) {
      ConversionCheck.convertToNewestVersion(format, task.getState(), task.getEnvelope());
    }
    Envelope converted = format.convert(task.getEnvelope(), task.getState());
    if (task.getNeedsOlderForms()) {
      report
          .clearOlderForms()
          .addAllOlderForms(OlderForms.createForms(format, task.getState(), converted));
    }
    return converted;
  }

  private Format<?> getFormat(String name) {
    return Objects.requireNonNull(formats.get(name));
  }

  private void finishTask(@Nullable Throwable error) {
    taskCount--;
    if (error != null) {
      LOGGER.debug("A backfill task failed", error);
      startBackoff();
    }
    acquireTask();
  }

  private void startBackoff() {
    backoffCount++;
    context.schedule(
        FAILURE_BACKOFF,
        () -> {
          backoffCount--;
          acquireTask();
        });
  }
}
