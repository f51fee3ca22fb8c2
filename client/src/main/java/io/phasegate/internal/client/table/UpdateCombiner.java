package io.phasegate.internal.client.table;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.PendingResult;
import io.phasegate.internal.format.ConversionMonitor;
import io.phasegate.internal.format.RowAction;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FormatState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Applies a session's concurrent updates of one key in order, in one conditional write. A key
 * admits one such write per read and commit, so without this its update rate would have that limit.
 */
final class UpdateCombiner {
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MAX_WAITING_UPDATE_COUNT = 10_000;

  private final RowCommitter committer;
  private final Executor applicationExecutor;
  private final Format<?> format;
  private final boolean readsValue;

  /** Has an entry for each key with a batch in progress. */
  private final Map<String, Deque<Update>> waitingUpdates = new HashMap<>();

  UpdateCombiner(
      RowCommitter committer, Executor applicationExecutor, Format<?> format, boolean readsValue) {
    this.applicationExecutor = applicationExecutor;
    this.readsValue = readsValue;
    this.committer = committer;
    this.format = format;
  }

  CompletableFuture<WriteResult> submitUpdate(String key, RowAction.Encoder encoder) {
    Update update = new Update(encoder, committer.openWrite(format, key));
    if (!update.result.getFuture().isDone() && !startOrAppend(key, update)) {
      update.result.complete(
          new WriteResult.Refused(
              ErrorCode.OVERLOADED,
              "key=" + key + " has waitingUpdateCount=" + MAX_WAITING_UPDATE_COUNT));
    }
    return update.result.getFuture();
  }

  /** Returns false if the queue of {@code key} is full. */
  private boolean startOrAppend(String key, Update update) {
    synchronized (this) {
      Queue<Update> waiting = waitingUpdates.get(key);
      if (waiting != null) {
        return waiting.size() < MAX_WAITING_UPDATE_COUNT && waiting.add(update);
      }
      waitingUpdates.put(key, new ArrayDeque<>(0));
    }
    new Batch(key, update).start();
    return true;
  }

  private synchronized @Nullable Update pollUpdate(String key) {
    return Objects.requireNonNull(waitingUpdates.get(key)).poll();
  }

  private synchronized void prependUpdate(String key, Update update) {
    Objects.requireNonNull(waitingUpdates.get(key)).addFirst(update);
  }

  private synchronized @Nullable Update pollUpdateOrRemoveKey(String key) {
    Update update = pollUpdate(key);
    if (update == null) {
      waitingUpdates.remove(key);
    }
    return update;
  }

  private final class Batch implements RowAction.Encoder {
    private final String key;
    private final List<Update> updates = new ArrayList<>();
    private int appliedCount;

    /** The number of updates that had started before the batch first read the row. */
    private int initialCount;

    Batch(String key, Update first) {
      this.key = key;
      updates.add(first);
    }

    void start() {
      addWaitingUpdates();
      initialCount = updates.size();
      committer
          .commitRows(
              List.of(new RowMutation(format, key, new RowAction.Write(this, readsValue))),
              request -> request.setSkippedRevisionCount(Math.max(0, appliedCount - 1)))
          .thenAccept(this::completeUpdates);
    }

    private void addWaitingUpdates() {
      Update update;
      while (updates.size() < MAX_BATCH_SIZE && (update = pollUpdate(key)) != null) {
        updates.add(update);
      }
    }

    /**
     * Skips an update that fails or is past its deadline, so that it does not affect the others.
     */
    @Override
    public Envelope encodeRow(
        FormatState state, @Nullable Envelope previous, ConversionMonitor monitor) {
      addWaitingUpdates();
      Envelope updated = null;
      appliedCount = 0;
      for (Update update : updates) {
        try {
          update.refusal = null;
          update.followsOtherUpdate = updated != null;
          update.result.recordSend();
          updated = update.encoder.encodeRow(state, updated == null ? previous : updated, monitor);
          update.appliedNumber = ++appliedCount;
        } catch (PhasegateException refusal) {
          update.refusal = refusal;
        } catch (RuntimeException | Error e) {
          update.refusal =
              new PhasegateException(
                  Failure.newBuilder()
                      .setCode(ErrorCode.CONVERSION_FAILED)
                      .setMessage("a codec or converter of format=" + format + " failed: " + e)
                      .build(),
                  e);
        }
      }
      if (updated == null) {
        throw Objects.requireNonNull(updates.get(0).refusal);
      }
      return updated;
    }

    private void completeUpdates(WriteResult result) {
      if (readsValue && !(result instanceof WriteResult.Acknowledged)) {
        requeueUnconfirmedRefusals();
      }
      Update next = pollUpdateOrRemoveKey(key);
      if (next != null) {
        applicationExecutor.execute(new Batch(key, next)::start);
      }
      for (Update update : updates) {
        update.result.complete(getOwnResult(update, result));
      }
    }

    /**
     * Only a commit confirms the value that a function has refused, if that value is older than its
     * call or is the result of another update.
     */
    private void requeueUnconfirmedRefusals() {
      for (int index = updates.size() - 1; index >= 0; index--) {
        Update update = updates.get(index);
        if (update.refusal != null
            && (index >= initialCount || update.followsOtherUpdate)
            && !update.result.getFuture().isDone()) {
          update.refusal = null;
          prependUpdate(key, updates.remove(index));
        }
      }
    }

    /**
     * The row's revision belongs to the last value alone. With it, the writer of a replaced value
     * could pass a revision check and overwrite a value that it has never seen. The revisions that
     * the commit has skipped keep the order of the writes, and the row never has them.
     */
    private WriteResult getOwnResult(Update update, WriteResult batchResult) {
      if (update.refusal != null) {
        return WriteResult.fromError(update.refusal);
      }
      return batchResult instanceof WriteResult.Acknowledged committed
          ? new WriteResult.Acknowledged(
              committed.revision() - (appliedCount - update.appliedNumber),
              committed.epoch(),
              committed.storedVersion())
          : batchResult;
    }
  }

  private static final class Update {
    final RowAction.Encoder encoder;
    final PendingResult<WriteResult> result;
    @Nullable PhasegateException refusal;
    boolean followsOtherUpdate;

    /** The position among the updates that the batch has applied, from 1. */
    int appliedNumber;

    Update(RowAction.Encoder encoder, PendingResult<WriteResult> result) {
      this.encoder = encoder;
      this.result = result;
    }
  }
}
