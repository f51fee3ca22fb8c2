package io.phasegate.client.table;

import io.phasegate.core.Internal;
import io.phasegate.core.format.Format;
import io.phasegate.internal.format.RowAction;
import io.phasegate.internal.format.RowAction.Check;
import io.phasegate.internal.format.RowAction.Delete;
import io.phasegate.internal.format.RowAction.Write;
import io.phasegate.internal.format.ValueSnapshot;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** The change of one row in an atomic batch. Immutable. */
public final class RowMutation {
  private final Format<?> format;
  private final String key;
  private final RowAction action;
  private final OptionalLong expectedRevision;

  private RowMutation(
      Format<?> format, String key, RowAction action, OptionalLong expectedRevision) {
    this.format = Objects.requireNonNull(format, "format is null");
    this.key = Objects.requireNonNull(key, "key is null");
    this.action = action;
    this.expectedRevision = expectedRevision;
  }

  @Internal
  public RowMutation(Format<?> format, String key, RowAction action) {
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
        format,
        key,
        new Write(RowAction.createUpdateEncoder(format, function), /* readsValue= */ true));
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
  @Internal
  public boolean isUpdate() {
    return action instanceof Write write && write.readsValue();
  }

  /** Returns whether the mutation is only a condition. */
  @Internal
  public boolean isCheck() {
    return action instanceof Check;
  }

  @Internal
  public RowAction getAction() {
    return action;
  }

  /** Returns the revision that {@link #ifRevision} set. */
  public OptionalLong getExpectedRevision() {
    return expectedRevision;
  }
}
