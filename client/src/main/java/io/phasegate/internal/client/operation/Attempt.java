package io.phasegate.internal.client.operation;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RequestHeader;

/**
 * The one immutable state from which an attempt takes both its epoch and its versions. Mixing two
 * states would let a record of an old write version pass a newer fence.
 */
public record Attempt(FleetState state, RequestHeader header) {
  /** See {@link Generations#getGenerationId(FleetState)}. */
  public long getGeneration() {
    return Generations.getGenerationId(state);
  }

  /** Returns the versions of {@code format}, or throws UNKNOWN_FORMAT. */
  public FormatState getFormatState(String format) {
    FormatState formatState = state.getFormatsMap().get(format);
    if (formatState == null) {
      throw new PhasegateException(
          ErrorCode.UNKNOWN_FORMAT,
          "format=" + format + " is not registered at epoch=" + state.getEpoch());
    }
    return formatState;
  }
}
