package io.phasegate.internal.format;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FormatState;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a mutation does to its row. */
public sealed interface RowAction {
  /** Stores what {@code encoder} returns, which needs the stored value if {@code readsValue}. */
  record Write(Encoder encoder, boolean readsValue) implements RowAction {}

  record Delete() implements RowAction {}

  record Check() implements RowAction {}

  /** Computes the record that replaces {@code previous}, or throws a {@code PhasegateException}. */
  @FunctionalInterface
  interface Encoder {
    Envelope encodeRow(FormatState state, @Nullable Envelope previous, ConversionMonitor monitor);
  }

  static <T> Encoder createUpdateEncoder(Format<T> format, Function<Optional<T>, T> function) {
    Objects.requireNonNull(function, "function is null");
    return (state, previous, monitor) -> {
      Optional<T> current =
          Optional.ofNullable(previous).map(row -> monitor.decodeRecord(format, row));
      return monitor.encodeRecord(format, applyFunction(function, current), state, previous);
    };
  }

  private static <T> T applyFunction(Function<Optional<T>, T> function, Optional<T> current) {
    try {
      return Objects.requireNonNull(function.apply(current), "its result is null");
    } catch (PhasegateException refusal) {
      throw refusal;
    } catch (Throwable e) {
      throw new PhasegateException(
          Failure.newBuilder()
              .setCode(ErrorCode.INVALID_ARGUMENT)
              .setMessage("the update function failed: " + e)
              .build(),
          e);
    }
  }
}
