package io.phasegate.client.cache;

import io.phasegate.protocol.FillToken;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The latest token and start number that each shard has returned for any key, with which a write
 * can succeed in its first round. Thread-safe.
 */
final class ReplicaKnowledge {
  private final AtomicReferenceArray<FillToken> tokens;
  private final AtomicLongArray startNumbers;

  ReplicaKnowledge(int shardCount) {
    tokens = new AtomicReferenceArray<>(shardCount);
    startNumbers = new AtomicLongArray(shardCount);
  }

  FillToken getToken(int shard) {
    return Objects.requireNonNullElse(tokens.get(shard), FillToken.getDefaultInstance());
  }

  void recordToken(int shard, FillToken token) {
    tokens.lazySet(shard, token);
  }

  long getStartNumber(int shard) {
    return startNumbers.get(shard);
  }

  void recordStartNumber(int shard, long startNumber) {
    if (startNumber > startNumbers.get(shard)) {
      startNumbers.accumulateAndGet(shard, startNumber, Math::max);
    }
  }
}
