package io.phasegate.client.cache;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.operation.OperationRunner;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.CacheEntry;
import io.phasegate.protocol.FormatState;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes cache hits, and converts the entries that do not have the write version. */
final class HitDecoder<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HitDecoder.class);

  /** Limits the extra load right after a switch, when every entry has the old version. */
  private static final Duration CONVERSION_INTERVAL = Duration.ofMillis(50);

  private final OperationRunner runner;
  private final Format<T> format;
  private final IntervalLimiter conversionLimiter;

  HitDecoder(OperationRunner runner, Format<T> format) {
    this.runner = runner;
    this.format = format;
    this.conversionLimiter = new IntervalLimiter(runner.getEnvironment(), CONVERSION_INTERVAL);
  }

  ReadResult<T> decodeHit(Attempt attempt, QuorumRead read, CacheEntry entry) {
    ReadResult<T> result = decodeEntry(entry);
    FormatState state = attempt.getFormatState(format.getName());
    if (entry.getEnvelope().getVersion() != state.getWriteVersion()
        && runner.getCompletedEpoch() >= attempt.state().getEpoch()
        && conversionLimiter.tryAcquire()) {
      try {
        read.convertEntry(attempt.header(), entry, format.convert(entry.getEnvelope(), state));
      } catch (PhasegateException e) {
        LOGGER.debug(
            "Leaving an entry of format={} to the backfill, which quarantines it",
            format.getName(),
            e);
      }
    }
    return result;
  }

  private ReadResult<T> decodeEntry(CacheEntry entry) {
    return new ReadResult.Value<>(
        runner.getMetrics().decodeRecord(format, entry.getEnvelope()),
        entry.getRevision(),
        entry.getEnvelope().getVersion());
  }
}
