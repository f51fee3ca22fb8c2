package io.phasegate.internal.membership;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import java.nio.ByteBuffer;

/**
 * Authenticates the requests of a session. Its ID is public, and is a hash of a secret that only
 * the member holds, so any coordinator replica can check a request without state.
 */
public final class SessionSecrets {
  private SessionSecrets() {}

  /**
   * Returns a registration with a new secret, and {@code identity} with its session ID and cluster
   * versions.
   */
  public static RegisterRequest.Builder createRegistration(
      Environment environment, MemberIdentity.Builder identity) {
    long secret = environment.nextSecureRandomLong();
    return RegisterRequest.newBuilder()
        .setSessionSecret(secret)
        .setIdentity(
            identity
                .clone()
                .setSessionId(deriveSessionId(secret))
                .setClusterVersions(environment.getClusterVersions()));
  }

  /** Throws PERMISSION_DENIED unless {@code secret} is that of {@code sessionId}. */
  public static void checkSecret(long sessionId, long secret) {
    if (sessionId != deriveSessionId(secret)) {
      throw new PhasegateException(
          ErrorCode.PERMISSION_DENIED,
          "sessionSecret does not match sessionId=%x".formatted(sessionId));
    }
  }

  private static long deriveSessionId(long secret) {
    return Digests.computeNonZeroDigest(ByteBuffer.allocate(Long.BYTES).putLong(secret).array());
  }
}
