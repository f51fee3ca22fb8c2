package io.phasegate.internal.format;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A value as it was when the application passed it, which later changes of the object do not
 * affect. It holds the encoded record, so the common write encodes only once. Immutable.
 */
public final class ValueSnapshot<T> {
  private final Format<T> format;
  private final boolean isMessage;
  private final FormatState capturedState;
  private final @Nullable Envelope captured;
  private final @Nullable PhasegateException failure;

  private ValueSnapshot(
      Format<T> format,
      boolean isMessage,
      FormatState capturedState,
      @Nullable Envelope captured,
      @Nullable PhasegateException failure) {
    this.format = format;
    this.isMessage = isMessage;
    this.capturedState = capturedState;
    this.captured = captured;
    this.failure = failure;
  }

  /** Encodes {@code value} for {@code fleetState}. {@link #encodeRecord} reports a failure. */
  public static <T> ValueSnapshot<T> capture(Format<T> format, T value, FleetState fleetState) {
    return capture(format, /* isMessage= */ false, value, fleetState);
  }

  private static <T> ValueSnapshot<T> capture(
      Format<T> format, boolean isMessage, T value, FleetState fleetState) {
    Objects.requireNonNull(value, "value is null");
    FormatState state = fleetState.getFormatsMap().get(format.getName());
    if (state == null) {
      int version = format.getNewestVersion();
      state = FormatState.newBuilder().addLiveVersions(version).setWriteVersion(version).build();
    }
    try {
      Envelope captured =
          isMessage ? format.encodeMessage(value, state) : format.encode(value, state, null);
      return new ValueSnapshot<>(format, isMessage, state, captured, null);
    } catch (PhasegateException failure) {
      return new ValueSnapshot<>(format, isMessage, state, null, failure);
    }
  }

  /** Encodes {@code value} in its own version, which runs no converter. */
  public static <T> ValueSnapshot<T> capture(Format<T> format, T value) {
    return capture(format, value, FleetState.getDefaultInstance());
  }

  /** Captures a value that {@link Format#encodeMessage} encodes. */
  public static <T> ValueSnapshot<T> captureMessage(
      Format<T> format, T value, FleetState fleetState) {
    return capture(format, /* isMessage= */ true, value, fleetState);
  }

  /** Returns what {@link Format#encode} would have returned for the value at its capture. */
  public Envelope encodeRecord(FormatState state, @Nullable Envelope previous) {
    if (captured == null) {
      throw Objects.requireNonNull(failure);
    }
    if (state.equals(capturedState)) {
      return previous == null || isMessage
          ? captured
          : format.addHiddenFields(captured, state, previous);
    }
    T value = format.decode(captured);
    if (isMessage) {
      return format.encodeMessage(value, state);
    }
    Envelope encoded = format.encode(value, state, null);
    return previous == null ? encoded : format.addHiddenFields(encoded, state, previous);
  }

  /** Encodes the value, and counts a failure in {@code monitor}. */
  public Envelope encodeRecord(
      FormatState state, @Nullable Envelope previous, ConversionMonitor monitor) {
    return monitor.runConversion(format, () -> encodeRecord(state, previous));
  }
}
