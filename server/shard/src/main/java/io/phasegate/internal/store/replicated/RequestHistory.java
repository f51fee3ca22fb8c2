package io.phasegate.internal.store.replicated;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.store.driver.protocol.DeduplicatedRequest;
import io.phasegate.internal.store.driver.protocol.DeduplicatedResponse;
import io.phasegate.protocol.ErrorCode;
import java.util.function.Supplier;

/**
 * Applies a request at most once, with bounded storage and no clock.
 *
 * <p>The history position counts the deduplicated requests that the shard has applied. Each request
 * carries a position from before its first attempt, and its response is stored under that position.
 * Responses more than {@code capacity} positions old are deleted, and a request that old is
 * refused, so a retry is either answered from the history or not applied.
 */
final class RequestHistory {
  static final long DEFAULT_CAPACITY = 1 << 21;
  private static final int DELETIONS_PER_CAPACITY = 8;
  private static final byte[] POSITION_KEY = Keys.createKey(Keys.HISTORY_POSITION);

  private final long capacity;

  RequestHistory(long capacity) {
    this.capacity = capacity;
  }

  static DeduplicatedResponse getPosition(ShardTransaction transaction) {
    return DeduplicatedResponse.newBuilder()
        .setHistoryPosition(transaction.getLong(POSITION_KEY))
        .build();
  }

  /** Returns the response of an earlier attempt of {@code request}, or runs {@code operation}. */
  DeduplicatedResponse applyOnce(
      ShardTransaction transaction, DeduplicatedRequest request, Supplier<MessageLite> operation) {
    long position = transaction.getLong(POSITION_KEY);
    long oldestPosition = Math.max(0, position - capacity);
    if (request.getHistoryPosition() > position) {
      // The position is from lost state, so this state has no attempt of the request.
      throw new PhasegateException(
          ErrorCode.HISTORY_EXPIRED,
          "historyPosition=%d is above the shard's position=%d"
              .formatted(request.getHistoryPosition(), position));
    }
    if (request.getHistoryPosition() < oldestPosition) {
      throw PhasegateException.createUnknownOutcome(
          ErrorCode.HISTORY_EXPIRED,
          "historyPosition="
              + request.getHistoryPosition()
              + " is outside the shard's history, which is from "
              + oldestPosition
              + " to "
              + position);
    }
    byte[] key =
        Keys.createKey(
            Keys.HISTORY_ENTRY,
            Keys.encodeLong(request.getHistoryPosition()),
            Keys.encodeLong(request.getDriverId()),
            Keys.encodeLong(request.getSequence()));
    RecentRequests recent = transaction.getState().getRecentRequests();
    byte[] response =
        recent.mayContain(request.getHistoryPosition(), position, key)
            ? transaction.get(key)
            : null;
    if (response == null) {
      response = operation.get().toByteArray();
      transaction.put(key, response);
      recent.recordRequest(position, key);
      transaction.putLong(POSITION_KEY, ++position);
      if (oldestPosition > 0 && position % (capacity / DELETIONS_PER_CAPACITY) == 0) {
        transaction.deleteRange(
            Keys.createKey(Keys.HISTORY_ENTRY),
            Keys.createKey(Keys.HISTORY_ENTRY, Keys.encodeLong(oldestPosition)));
      }
    }
    return DeduplicatedResponse.newBuilder()
        .setHistoryPosition(position)
        .setResponse(UnsafeByteOperations.unsafeWrap(response))
        .build();
  }
}
