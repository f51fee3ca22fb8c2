package io.phasegate.internal.coordinator.backfill;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.CacheStore;
import io.phasegate.internal.protocol.BackfillCommand;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.internal.protocol.RepairReport;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One operator request to show, repair, retry or discard quarantined records. */
record QuarantineAction(
    BackfillContext context,
    WorkerQueue workers,
    FleetState state,
    FormatJob job,
    QuarantineRequest request) {
  CompletableFuture<QuarantineResponse> execute() {
    if (job.isNamedJob() && request.getAction() != QuarantineRequest.Action.RETRY) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "action=%s does not apply to job=%s; correct the row or the function, then retry"
              .formatted(request.getAction(), job.key));
    }
    return switch (request.getAction()) {
      case SHOW -> inspectRecord();
      case RETRY ->
          retryRecords(request.getId() == 0 ? job.quarantine.getRecords() : List.of(getRecord()));
      case DISCARD ->
          inspectRecord().thenComposeAsync(found -> replaceRecord(found, null), context.executor());
      case REPAIR -> inspectRecord().thenComposeAsync(this::repairRecord, context.executor());
      case UNRECOGNIZED ->
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT, "action=" + request.getActionValue() + " is unknown");
    };
  }

  private QuarantinedRecord getRecord() {
    return job.quarantine.getRecords().stream()
        .filter(record -> record.getId() == request.getId())
        .findFirst()
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.NOT_FOUND,
                    "format="
                        + job.format
                        + " has no quarantined record with id="
                        + request.getId()));
  }

  private CompletableFuture<QuarantineResponse> inspectRecord() {
    QuarantinedRecord record = getRecord();
    return job.quarantine
        .inspectRecord(record)
        .thenApply(
            stored -> {
              if (Quarantine.isReplaced(record, stored)) {
                throw new PhasegateException(
                    ErrorCode.NOT_FOUND,
                    "the record with id="
                        + record.getId()
                        + " has already been rewritten or deleted");
              }
              return QuarantineResponse.newBuilder()
                  .setRecord(record)
                  .setKey(stored.getKey())
                  .setEnvelope(stored.getRecord().getEnvelope())
                  .build();
            });
  }

  private CompletableFuture<QuarantineResponse> retryRecords(List<QuarantinedRecord> records) {
    return recordAudit("retry of quarantinedRecordCount=" + records.size())
        .thenComposeAsync(
            unused -> job.quarantine.releaseRecords(records, /* canStillFail= */ true),
            context.executor())
        .thenApplyAsync(
            unused -> {
              Set<ShardId> shardIds = records.stream().map(ShardId::of).collect(Collectors.toSet());
              job.getShards().stream()
                  .filter(shard -> job.pass != null || shardIds.contains(shard.id))
                  .forEach(ShardJob::restartWithoutDelay);
              return QuarantineResponse.getDefaultInstance();
            },
            context.executor());
  }

  /** The coordinator has no codec, so a worker proves that the replacement decodes and converts. */
  private CompletableFuture<QuarantineResponse> repairRecord(QuarantineResponse found) {
    Envelope.Builder corrected = found.getEnvelope().toBuilder().setPayload(request.getPayload());
    if (request.getDropResiduals()) {
      corrected.clearResiduals();
    }
    Limits.checkEnvelope(corrected.build());
    return workers
        .convertOnWorker(job, found.getRecord().getStore(), corrected.build())
        .thenComposeAsync(replacement -> replaceRecord(found, replacement), context.executor());
  }

  /** The audit entry comes first, so that no leader change leaves a discard unrecorded. */
  private CompletableFuture<QuarantineResponse> replaceRecord(
      QuarantineResponse found, @Nullable RepairReport replacement) {
    QuarantinedRecord record = found.getRecord();
    RepairRecordRequest.Builder repair =
        RepairRecordRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(state.getEpoch()))
            .setShard(record.getShard())
            .setFormat(job.format)
            .setLocator(record.getLocator())
            .setExpectedRevision(record.getRevision());
    if (replacement != null) {
      repair
          .setReplacement(replacement.getEnvelope())
          .addAllOlderForms(replacement.getOlderFormsList());
    }
    for (CacheBinding binding : state.getCacheBindingsList()) {
      if (record.getStore() == StoreKind.TABLE && binding.getTableFormat().equals(job.format)) {
        repair
            .addInvalidationsBuilder()
            .setFormat(binding.getCacheFormat())
            .setKey(BoundKeys.createCacheKey(state, binding.getKeyPrefix(), found.getKey()));
      }
    }
    String description =
        "%s requested for quarantined record id=%d, shard=%s, key=%s, revision=%d"
            .formatted(
                replacement == null ? "discard" : "repair",
                record.getId(),
                ShardId.of(record).getName(),
                found.getKey(),
                record.getRevision());
    return recordAudit(description)
        .thenCompose(unused -> context.getStore(record.getStore()).repairRecord(repair.build()))
        .thenCompose(unused -> repairOtherReplicas(record.getStore(), repair.build()))
        .thenComposeAsync(
            unused -> job.quarantine.releaseRecords(List.of(record)), context.executor())
        .thenApply(
            unused -> found.toBuilder().addAllInvalidations(repair.getInvalidationsList()).build());
  }

  /**
   * Each cache replica has its own copy. One that misses the repair keeps its own quarantine entry.
   */
  private CompletableFuture<?> repairOtherReplicas(StoreKind kind, RepairRecordRequest repair) {
    if (!(context.getStore(kind) instanceof CacheStore cache)) {
      return CompletableFuture.allOf();
    }
    int firstShard = repair.getShard() - repair.getShard() % cache.getReplicaCount();
    return CompletableFuture.allOf(
        IntStream.range(firstShard, firstShard + cache.getReplicaCount())
            .filter(shard -> shard != repair.getShard())
            .mapToObj(
                shard ->
                    cache
                        .repairRecord(repair.toBuilder().setShard(shard).build())
                        .handle((unused, error) -> shard))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> recordAudit(String description) {
    return context
        .host()
        .submitCommand(
            BackfillCommand.newBuilder()
                .setFormat(job.format)
                .setOperator(request.getOperator())
                .setAuditDescription(description)
                .build());
  }
}
