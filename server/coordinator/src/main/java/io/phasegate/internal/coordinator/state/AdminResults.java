package io.phasegate.internal.coordinator.state;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.protocol.ErrorCode;

/** Creates the outcomes of operator commands. */
final class AdminResults {
  private AdminResults() {}

  static AdminResult.Builder createChanged(String message) {
    return AdminResult.newBuilder().setChanged(true).setMessage(message);
  }

  static AdminResult.Builder createUnchanged(String message) {
    return AdminResult.newBuilder().setMessage(message);
  }

  static PhasegateException createRefusal(String message) {
    return new PhasegateException(ErrorCode.FAILED_PRECONDITION, message);
  }
}
