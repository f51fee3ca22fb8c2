package io.phasegate.client.backfill;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.ExemptMessages;
import io.phasegate.protocol.ConvertedRecord;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.QuarantinedRecord;
import io.phasegate.protocol.ScannedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts a batch of records on one thread, from which another thread can take over if a converter
 * hangs. Thread-safe.
 */
final class BatchConversion {
  private static final int MAX_REASON_LENGTH = 400;

  private final Function<ScannedRecord, Envelope> function;
  private final List<ScannedRecord> records;
  private final Result result;
  private final CompletableFuture<Result> completion = new CompletableFuture<>();
  private @Nullable Thread owner;
  private int index;
  private int checkedIndex = -1;
  private @Nullable StallTimer stallTimer;

  record Result(List<ConvertedRecord> records, List<QuarantinedRecord> failures) {}

  BatchConversion(Format<?> format, FormatState state, List<ScannedRecord> records) {
    this(record -> format.convert(record.getEnvelope(), state), records);
  }

  BatchConversion(Function<ScannedRecord, Envelope> function, List<ScannedRecord> records) {
    this.function = function;
    this.records = records;
    this.result = new Result(new ArrayList<>(records.size()), new ArrayList<>());
  }

  CompletableFuture<Result> getCompletion() {
    return completion;
  }

  /** Converts the remaining records. Returns false if this thread was abandoned meanwhile. */
  boolean convertRemaining() {
    int firstIndex;
    synchronized (this) {
      owner = Thread.currentThread();
      firstIndex = index;
    }
    for (ScannedRecord record : records.subList(firstIndex, records.size())) {
      if (!convertRecord(record)) {
        return false;
      }
      if (completion.isDone()) {
        break;
      }
    }
    completion.complete(result);
    return true;
  }

  /** Returns the time spent on the current record. The previous call was {@code interval} ago. */
  synchronized Duration measureStall(Duration interval) {
    if (owner == null || index == records.size()) {
      return Duration.ZERO;
    }
    if (stallTimer == null || index != checkedIndex) {
      checkedIndex = index;
      stallTimer = new StallTimer(owner);
      return Duration.ZERO;
    }
    return stallTimer.sampleThread(interval);
  }

  /**
   * Fails the record that the last check found, if it is still in progress, and interrupts its
   * thread.
   */
  synchronized boolean abandonStalledRecord(String reason) {
    if (owner == null || index != checkedIndex || index == records.size()) {
      return false;
    }
    owner.interrupt();
    owner = null;
    result.failures().add(describeFailure(records.get(index++), reason));
    return true;
  }

  private boolean convertRecord(ScannedRecord record) {
    Envelope stored = record.getEnvelope();
    ConvertedRecord.Builder converted = ConvertedRecord.newBuilder();
    try {
      converted.setEnvelope(function.apply(record));
    } catch (RuntimeException | Error e) {
      if (isResourceFailure(e)) {
        return failBatch(e);
      }
      return addOutcome(
          result.failures(),
          describeFailure(record, String.valueOf(PhasegateException.from(e).getMessage())));
    }
    converted
        .setLocator(record.getLocator())
        .setExpectedRevision(record.getRevision())
        .setExpectedVersion(stored.getVersion());
    converted.addAllExpectedResidualVersions(ExemptMessages.listResidualVersions(stored));
    return addOutcome(result.records(), converted.build());
  }

  private static boolean isResourceFailure(Throwable failure) {
    return failure instanceof OutOfMemoryError
        || (failure.getCause() != null && isResourceFailure(failure.getCause()));
  }

  /** Ends the lease, so that the batch is converted again, possibly by another worker. */
  private boolean failBatch(Throwable cause) {
    synchronized (this) {
      if (!Thread.currentThread().equals(owner)) {
        return false;
      }
      owner = null;
    }
    completion.completeExceptionally(
        new PhasegateException(ErrorCode.OVERLOADED, "a converter thread failed with " + cause));
    return true;
  }

  private synchronized <T> boolean addOutcome(List<T> outcomes, T outcome) {
    if (!Thread.currentThread().equals(owner)) {
      return false;
    }
    outcomes.add(outcome);
    index++;
    return true;
  }

  /** Describes a record whose converted form the store has refused. */
  static QuarantinedRecord describeRefusal(ConvertedRecord record, PhasegateException refusal) {
    return describeFailure(
        record.getLocator(),
        record.getExpectedRevision(),
        record.getExpectedVersion(),
        String.valueOf(refusal.getMessage()));
  }

  private static QuarantinedRecord describeFailure(ScannedRecord record, String reason) {
    return describeFailure(
        record.getLocator(), record.getRevision(), record.getEnvelope().getVersion(), reason);
  }

  private static QuarantinedRecord describeFailure(
      ByteString locator, long revision, int version, String reason) {
    return QuarantinedRecord.newBuilder()
        .setLocator(locator)
        .setRevision(revision)
        .setVersion(version)
        .setReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)))
        .build();
  }
}
