package io.phasegate.internal.membership;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The 64-bit digests of the session protocol, in which zero means that there is none. */
final class Digests {
  private Digests() {}

  /** Returns the first 8 bytes of the SHA-256 of {@code input}, with the lowest bit set. */
  static long computeNonZeroDigest(byte[] input) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(input)).getLong() | 1;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the Java platform must provide SHA-256", e);
    }
  }
}
