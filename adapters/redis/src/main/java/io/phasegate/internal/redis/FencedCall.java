package io.phasegate.internal.redis;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.function.Consumer;

/** A function call that may run only under a fence for which {@code fenceCheck} does not throw. */
record FencedCall(FunctionCall call, Consumer<FleetState> fenceCheck) {
  /** Appends {@code envelope} to {@code call}, and requires a fence that permits that write. */
  static FencedCall createWrite(
      FunctionCall call, RequestHeader header, String format, Envelope envelope) {
    return new FencedCall(
        call.addEnvelope(envelope),
        fence -> {
          FenceRules.checkWrite(fence, header, format, envelope.getVersion());
          Limits.checkEnvelope(envelope);
        });
  }

  boolean isPermitted(FleetState fence) {
    try {
      fenceCheck.accept(fence);
      return true;
    } catch (PhasegateException e) {
      return false;
    }
  }
}
