package io.phasegate.client.result;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.Optional;

/** The outcome of a read: a decoded value, a miss or an explicit refusal. */
public sealed interface ReadResult<T> {
  /**
   * The record, converted to the application's type.
   *
   * @param revision identifies the write that stored the value; a conversion keeps it
   * @param storedVersion the format version in which the store holds the record
   */
  record Value<T>(T value, long revision, int storedVersion) implements ReadResult<T> {}

  /** No record has the key. */
  record Miss<T>() implements ReadResult<T> {}

  /** The read was refused or timed out. It says nothing about whether the record exists. */
  record Refusal<T>(ErrorCode code, String message) implements ReadResult<T> {}

  /** Returns the refusal that describes {@code error}. */
  static <T> ReadResult<T> fromError(Throwable error) {
    PhasegateException failure = PhasegateException.from(error);
    return new Refusal<>(failure.getCode(), failure.getFailure().getMessage());
  }

  /**
   * Returns the value, or empty for a miss.
   *
   * @throws PhasegateException if this is a refusal
   */
  default Optional<T> getOrThrow() {
    if (this instanceof Refusal<T> refusal) {
      throw new PhasegateException(refusal.code(), refusal.message());
    }
    return this instanceof Value<T> found ? Optional.of(found.value()) : Optional.empty();
  }
}
