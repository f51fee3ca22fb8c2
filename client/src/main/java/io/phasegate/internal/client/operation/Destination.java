package io.phasegate.internal.client.operation;

import io.phasegate.core.format.Format;
import io.phasegate.internal.spi.Sharding;
import org.jspecify.annotations.Nullable;

/** The operations that one failure delays together: those of one type and format on one shard. */
public record Destination(OperationType type, String format, int shard) {
  /** Accepts a null {@code key}, because the operation reports that as its result. */
  public static Destination forKey(
      OperationType type, Format<?> format, @Nullable String key, int shardCount) {
    return forKey(type, format.getName(), key, shardCount);
  }

  public static Destination forKey(
      OperationType type, String format, @Nullable String key, int shardCount) {
    return new Destination(
        type, format, key == null || shardCount == 1 ? 0 : Sharding.getShard(key, shardCount));
  }
}
