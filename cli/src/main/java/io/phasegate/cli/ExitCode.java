package io.phasegate.cli;

import io.phasegate.protocol.ErrorCode;

/** The exit codes of every command. */
final class ExitCode {
  static final int SUCCESS = 0;

  /** A check failed, or an unexpected error occurred. */
  static final int FAILURE = 1;

  /** An argument or an input file is invalid. */
  static final int USAGE = 2;

  /** The request is not valid in the cluster's current state, and had no effect. */
  static final int REFUSED = 3;

  static final int TIMEOUT = 4;
  static final int UNAVAILABLE = 5;
  static final int PERMISSION_DENIED = 6;

  private ExitCode() {}

  static int fromErrorCode(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT, LIMIT_EXCEEDED -> USAGE;
      case TIMEOUT -> TIMEOUT;
      case UNAVAILABLE, OVERLOADED, DISK_FULL, NOT_LEADER, LAGGING -> UNAVAILABLE;
      case PERMISSION_DENIED -> PERMISSION_DENIED;
      case INTERNAL, UNRECOGNIZED -> FAILURE;
      default -> REFUSED;
    };
  }
}
