package io.phasegate.client.result;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.Failure;

/** The outcome of a write: acknowledged, refused or unknown. */
public sealed interface WriteResult {
  /**
   * The write took effect.
   *
   * @param revision the revision of the written record, or 0 if the store assigns none. Writes that
   *     a later one replaced in the same commit share the revision before that one's.
   * @param epoch the epoch of the request that the store accepted
   * @param storedVersion the format version that was written; 0 unless exactly one record was
   */
  record Acknowledged(long revision, long epoch, int storedVersion) implements WriteResult {}

  /** The write had no effect and never will. A failed condition has the code CONFLICT. */
  record Refused(ErrorCode code, String message) implements WriteResult {}

  /** The write may have taken effect, or still may. */
  record Unknown(ErrorCode code, String message) implements WriteResult {}

  /** Returns the refusal or the unknown outcome that describes {@code error}. */
  static WriteResult fromError(Throwable error) {
    Failure failure = PhasegateException.from(error).getFailure();
    return failure.getOutcomeUnknown()
        ? new Unknown(failure.getCode(), failure.getMessage())
        : new Refused(failure.getCode(), failure.getMessage());
  }

  /**
   * Returns the revision of an acknowledged write.
   *
   * @throws PhasegateException if the write was refused or its outcome is unknown
   */
  default long getOrThrow() {
    if (this instanceof Refused refused) {
      throw new PhasegateException(refused.code(), refused.message());
    }
    if (this instanceof Unknown unknown) {
      throw PhasegateException.createUnknownOutcome(unknown.code(), unknown.message());
    }
    return ((Acknowledged) this).revision();
  }
}
