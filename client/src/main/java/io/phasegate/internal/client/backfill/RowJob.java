package io.phasegate.internal.client.backfill;

import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.function.BiFunction;

/** A named function from the key and value of a row to its new value. */
public record RowJob<T>(Format<T> format, String name, BiFunction<String, T, T> function) {
  Envelope applyToRow(String key, Envelope stored, FormatState state) {
    return format.encode(function.apply(key, format.decodeWithoutLoss(stored)), state, stored);
  }
}
