package io.phasegate.internal.client.cache;

import io.phasegate.client.result.ReadResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.OperationRunner;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes cache hits, and converts the entries that do not have the write version. */
final class HitDecoder<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HitDecoder.class);

  private final OperationRunner runner;
  private final Format<T> format;
  private final IntervalLimiter conversionLimiter;

  private record WriteVersion(Attempt attempt, int version) {}

  /** A lookup in the session's state would take several cache misses for each hit. */
  private volatile @Nullable WriteVersion writeVersion;

  HitDecoder(OperationRunner runner, Format<T> format, IntervalLimiter conversionLimiter) {
    this.runner = runner;
    this.format = format;
    this.conversionLimiter = conversionLimiter;
  }

  Supplier<ReadResult<T>> deferDecoding(
      Attempt attempt, ReplicaGroup group, String key, EntryReply hit) {
    return () -> decodeHit(attempt, group, key, hit);
  }

  ReadResult<T> decodeHit(Attempt attempt, ReplicaGroup group, String key, EntryReply hit) {
    Envelope envelope = Replies.parseEnvelope(hit);
    T value = runner.getMetrics().decodeRecord(format, envelope);
    if (envelope.getVersion() != getWriteVersion(attempt)
        && runner.getCompletedEpoch() >= attempt.state().getEpoch()
        && conversionLimiter.tryAcquire()) {
      convertEntry(attempt, group, key, hit.getRevision(), envelope);
    }
    return new ReadResult.Value<>(value, hit.getRevision(), envelope.getVersion());
  }

  @SuppressWarnings("ReferenceEquality") // A session has one attempt object for each epoch.
  private int getWriteVersion(Attempt attempt) {
    WriteVersion known = writeVersion;
    if (known == null || known.attempt() != attempt) {
      known = new WriteVersion(attempt, attempt.getFormatState(format.getName()).getWriteVersion());
      writeVersion = known;
    }
    return known.version();
  }

  ReadResult<T> decodeWithoutConversion(EntryReply hit) {
    Envelope envelope = Replies.parseEnvelope(hit);
    return new ReadResult.Value<>(
        runner.getMetrics().decodeRecord(format, envelope),
        hit.getRevision(),
        envelope.getVersion());
  }

  /** Replaces the envelope on each replica that still holds that revision and version. */
  private void convertEntry(
      Attempt attempt, ReplicaGroup group, String key, long revision, Envelope envelope) {
    try {
      group.startCall(
          QuorumCall.of(
              CacheQuorum.createCommand(EntryCommand.Kind.CONVERT, attempt, format, key)
                  .setRevision(revision)
                  .setExpectedVersion(envelope.getVersion())
                  .setEnvelope(format.convert(envelope, attempt.getFormatState(format.getName())))
                  .build()));
    } catch (PhasegateException e) {
      LOGGER.debug(
          "Leaving an entry of format={} to the backfill, which quarantines it",
          format.getName(),
          e);
    }
  }
}
