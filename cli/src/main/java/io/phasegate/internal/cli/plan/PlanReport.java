package io.phasegate.internal.cli.plan;

import io.phasegate.protocol.StoreKind;
import java.util.List;

/**
 * The result of a dry run. Sizes are sums over the checked records that did not fail.
 *
 * @param totalRecordCount the records that need conversion; a cache entry counts once per replica
 * @param failures the first few of {@code failureCount}
 * @param contractBlockers the database objects that depend on a column that the contract drops
 * @param convertedBytes includes the residuals that keep lossy fields until the contract
 * @param recordsPerSecond the rate that {@code expectedSeconds} assumes
 * @param stagingSeconds the part of {@code expectedSeconds} that can overlap the rollout
 * @param stagedBytes the disk space of one replica of the staged copy, over all shards
 */
public record PlanReport(
    String format,
    int targetVersion,
    long totalRecordCount,
    long checkedRecordCount,
    long failureCount,
    List<FailedRecord> failures,
    List<LossyField> lossyFields,
    List<String> contractBlockers,
    long currentBytes,
    long convertedBytes,
    long contractedBytes,
    long recordsPerSecond,
    long expectedSeconds,
    long stagingSeconds,
    long stagedBytes) {

  /** A record that the backfill, or a rollback after it, would quarantine. */
  public record FailedRecord(StoreKind store, int shard, String key, String reason) {}

  /** A field of {@code version} whose value the target version cannot represent. */
  public record LossyField(int version, String path, long recordCount) {}
}
