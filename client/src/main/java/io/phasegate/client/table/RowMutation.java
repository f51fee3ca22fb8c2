package io.phasegate.client.table;

import io.phasegate.client.operation.ClientMetrics;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;
import io.phasegate.protocol.FormatState;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The change of one row in an atomic batch. Immutable. */
public final class RowMutation {
  final Format<?> format;
  final String key;
  final Action action;
  final OptionalLong expectedRevision;

  sealed interface Action {}

  /** Stores what {@code encoder} returns, which needs the stored value if {@code readsValue}. */
  record Write(Encoder encoder, boolean readsValue) implements Action {}

  record Delete() implements Action {}

  record Check() implements Action {}

  /** Computes the record that replaces {@code previous}, or throws a {@code PhasegateException}. */
  @FunctionalInterface
  interface Encoder {
    Envelope encodeRow(FormatState state, @Nullable Envelope previous, ClientMetrics metrics);
  }

  private RowMutation(Format<?> format, String key, Action action, OptionalLong expectedRevision) {
    this.format = Objects.requireNonNull(format, "format is null");
    this.key = Objects.requireNonNull(key, "key is null");
    this.action = action;
    this.expectedRevision = expectedRevision;
  }

  RowMutation(Format<?> format, String key, Action action) {
    this(format, key, action, OptionalLong.empty());
  }

  /** Stores {@code value}, and keeps the stored fields that its type cannot represent. */
  public static <T> RowMutation put(Format<T> format, String key, T value) {
    return new RowMutation(
        format,
        key,
        new Write(ValueSnapshot.capture(format, value)::encodeRecord, /* readsValue= */ false));
  }

  /**
   * Atomically stores {@code function} of the current value, which is empty for an absent row. The
   * function can run several times, on another thread, so it must have no side effects.
   */
  public static <T> RowMutation update(
      Format<T> format, String key, Function<Optional<T>, T> function) {
    return new RowMutation(
        format, key, new Write(createUpdateEncoder(format, function), /* readsValue= */ true));
  }

  /** Removes the row with the fields of all versions. An absent row is not an error. */
  public static RowMutation delete(Format<?> format, String key) {
    return new RowMutation(format, key, new Delete());
  }

  /** Changes nothing, but makes the batch conditional on the row's revision. */
  public static RowMutation checkRevision(Format<?> format, String key, long revision) {
    return new RowMutation(format, key, new Check()).ifRevision(revision);
  }

  /**
   * Makes the batch conditional on this row having {@code revision}, or being absent if it is 0.
   */
  public RowMutation ifRevision(long revision) {
    return new RowMutation(format, key, action, OptionalLong.of(revision));
  }

  public Format<?> getFormat() {
    return format;
  }

  public String getKey() {
    return key;
  }

  /** Returns whether the mutation computes the row's value from the stored one. */
  public boolean isUpdate() {
    return action instanceof Write write && write.readsValue();
  }

  /** Returns whether the mutation is only a condition. */
  public boolean isCheck() {
    return action instanceof Check;
  }

  static <T> Encoder createUpdateEncoder(Format<T> format, Function<Optional<T>, T> function) {
    Objects.requireNonNull(function, "function is null");
    return (state, previous, metrics) -> {
      Optional<T> current =
          Optional.ofNullable(previous).map(row -> metrics.decodeRecord(format, row));
      return metrics.encodeRecord(format, applyFunction(function, current), state, previous);
    };
  }

  private static <T> T applyFunction(Function<Optional<T>, T> function, Optional<T> current) {
    try {
      return Objects.requireNonNull(function.apply(current), "its result is null");
    } catch (PhasegateException refusal) {
      throw refusal;
    } catch (RuntimeException e) {
      throw new PhasegateException(
          Failure.newBuilder()
              .setCode(ErrorCode.INVALID_ARGUMENT)
              .setMessage("the update function failed: " + e)
              .build(),
          e);
    }
  }
}
