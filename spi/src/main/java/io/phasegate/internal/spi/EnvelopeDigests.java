package io.phasegate.internal.spi;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The digests on which a put can be conditional. Rows and logged commands contain them. */
public final class EnvelopeDigests {
  private static final int DIGEST_BYTES = 16;

  private EnvelopeDigests() {}

  /** Returns the truncated SHA-256 hash of the serialized {@code envelope}. */
  public static ByteString computeDigest(Envelope envelope) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(envelope.toByteArray());
      return ByteString.copyFrom(hash, 0, DIGEST_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JVM lacks the mandatory algorithm=SHA-256", e);
    }
  }
}
