package io.phasegate.core.store;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.internal.spi.Sharding;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ChangedRows;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.OutboxMessage;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.RowWrite;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** The argument checks that every {@link TableStore} shares. */
public final class TableRules {
  /** Bounds the time for which one commit occupies a shard. */
  private static final int MAX_COMMIT_RECORD_COUNT = 10_000;

  private TableRules() {}

  /** Checks the keys, and passes each record to store, with its format, to {@code writeCheck}. */
  public static void checkRequest(
      CommitRequest request, int shardCount, BiConsumer<String, Envelope> writeCheck) {
    Limits.checkSize(
        "commitRecordCount",
        request.getWritesCount() + request.getOutboxMessagesCount(),
        MAX_COMMIT_RECORD_COUNT);
    QueueRules.checkRange(
        "skippedRevisionCount", request.getSkippedRevisionCount(), 0, MAX_COMMIT_RECORD_COUNT);
    Set<List<String>> writtenRows = new HashSet<>();
    for (RowWrite write : request.getWritesList()) {
      checkKey(write.getKey(), request.getShard(), shardCount);
      if (!writtenRows.add(List.of(write.getFormat(), write.getKey()))) {
        throw createRepeatedKeyError(write.getFormat(), write.getKey());
      }
      if (write.hasPut()) {
        checkKeptResiduals(write);
        checkNoMinVersion(write.getPut());
        writeCheck.accept(write.getFormat(), write.getPut());
      }
    }
    if (request.getMarker().hasResult()) {
      checkNoMinVersion(request.getMarker().getResult());
      writeCheck.accept(request.getMarker().getResultFormat(), request.getMarker().getResult());
    }
    for (OutboxMessage message : request.getOutboxMessagesList()) {
      writeCheck.accept(message.getFormat(), message.getEnvelope());
    }
  }

  /** Checks the keys, and passes each record to store, with its format, to {@code writeCheck}. */
  public static void checkRequest(
      LoadRowsRequest request, int shardCount, BiConsumer<String, Envelope> writeCheck) {
    Set<String> keys = new HashSet<>();
    for (Row row : request.getRowsList()) {
      checkKey(row.getKey(), request.getShard(), shardCount);
      checkNoMinVersion(row.getEnvelope());
      writeCheck.accept(request.getFormat(), row.getEnvelope());
      if (!keys.add(row.getKey())) {
        throw createRepeatedKeyError(request.getFormat(), row.getKey());
      }
    }
  }

  public static void checkRequest(FenceDeliveriesRequest request) {
    Limits.checkKey(request.getSource());
    QueueRules.checkRange("sequence", request.getSequence(), 0, Long.MAX_VALUE - 1);
    QueueRules.checkRange("deliveryCount", request.getDeliveryCount(), 1, Integer.MAX_VALUE);
  }

  /** A reader cannot wait for a build that decodes a row or result, so neither can be exempt. */
  private static void checkNoMinVersion(Envelope envelope) {
    QueueRules.checkRange("minVersion", envelope.getMinVersion(), 0, 0);
  }

  private static void checkKeptResiduals(RowWrite write) {
    int bound = write.getKeepResidualsAboveVersion();
    for (Residual residual : write.getPut().getResidualsList()) {
      if (bound > 0 && residual.getVersion() > bound) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "key=%s has residualVersion=%d, which exceeds keepResidualsAboveVersion=%d"
                .formatted(write.getKey(), residual.getVersion(), bound));
      }
    }
  }

  private static void checkKey(String key, int shard, int shardCount) {
    Limits.checkKey(key);
    int keyShard = Sharding.getShard(key, shardCount);
    if (keyShard != shard) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "key=" + key + " belongs to shard=" + keyShard + ", not to the request's shard=" + shard);
    }
  }

  private static PhasegateException createRepeatedKeyError(String format, String key) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "key=" + key + " of format=" + format + " occurs twice in the request");
  }

  /** Returns the cache entries that {@code state} binds to {@code changedRows}. */
  public static List<CacheKey> listCacheKeys(FleetState state, ChangedRows changedRows) {
    Set<CacheKey> keys = new LinkedHashSet<>();
    for (ChangedRows.RowKey row : changedRows.getRowsList()) {
      for (CacheBinding binding : state.getCacheBindingsList()) {
        if (binding.getTableFormat().equals(row.getFormat())) {
          keys.add(
              CacheKey.newBuilder()
                  .setFormat(binding.getCacheFormat())
                  .setKey(BoundKeys.createCacheKey(state, binding.getKeyPrefix(), row.getKey()))
                  .build());
        }
      }
    }
    // No entry has a longer key, and the cache would refuse the whole batch.
    return keys.stream().filter(key -> key.getKeyBytes().size() <= Limits.MAX_KEY_BYTES).toList();
  }
}
