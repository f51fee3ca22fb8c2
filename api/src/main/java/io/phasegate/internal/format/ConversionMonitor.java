package io.phasegate.internal.format;

import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts the records on which a codec or converter fails. */
public interface ConversionMonitor {
  /** Runs {@code conversion}, and counts its failure. */
  <R> R runConversion(Format<?> format, Supplier<R> conversion);

  /** Calls {@link Format#decode}, and counts its failure. */
  default <T> T decodeRecord(Format<T> format, Envelope envelope) {
    return runConversion(format, () -> format.decode(envelope));
  }

  /** Calls {@link Format#encode}, and counts its failure. */
  default <T> Envelope encodeRecord(
      Format<T> format, T value, FormatState state, @Nullable Envelope previous) {
    return runConversion(format, () -> format.encode(value, state, previous));
  }
}
