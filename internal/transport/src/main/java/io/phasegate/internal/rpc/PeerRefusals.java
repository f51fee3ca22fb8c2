package io.phasegate.internal.rpc;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Distinguishes a process that runs, but refuses this one, from a process that is unreachable. */
public final class PeerRefusals {
  /** In the message, because the code must stay UNAVAILABLE for callers to try other replicas. */
  private static final String PREFIX = "the processes have different releases or certificates: ";

  private static final String RESTORE_PREFIX = "the restore is incomplete: ";

  private PeerRefusals() {}

  static PhasegateException createRestoreRefusal(String reason) {
    return new PhasegateException(ErrorCode.UNAVAILABLE, RESTORE_PREFIX + reason);
  }

  /** Returns the reason with which the calls fail on a connection that {@code error} has closed. */
  public static String describeCloseReason(Throwable error) {
    boolean isIncompatible =
        error instanceof PhasegateException
            || error instanceof NotSslRecordException
            || (error instanceof DecoderException && error.getCause() instanceof SSLException)
            || (error instanceof SSLHandshakeException
                && !(error instanceof SslHandshakeTimeoutException));
    return (isIncompatible ? PREFIX : "")
        + Objects.requireNonNullElse(error.getMessage(), error.toString());
  }

  /** Returns whether a running process has caused the {@code failure} of a call. */
  public static boolean isRefusal(PhasegateException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE ->
          Stream.of(PREFIX, RESTORE_PREFIX)
              .anyMatch(String.valueOf(failure.getMessage())::contains);
      case TIMEOUT -> false;
      default -> true;
    };
  }
}
