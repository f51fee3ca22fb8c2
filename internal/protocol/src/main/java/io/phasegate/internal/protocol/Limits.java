package io.phasegate.internal.protocol;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ErrorCode;
import java.nio.charset.StandardCharsets;

/** Size limits that clients and stores both enforce. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 1024;

  /** The limit of a serialized envelope: payload and residuals. */
  public static final int MAX_ENVELOPE_BYTES = 1 << 20;

  /** The limit of one batch of records: an atomic commit, a scan or a conversion. */
  public static final int MAX_BATCH_BYTES = 8 << 20;

  /** A listing of pending invalidations ends with the one that reaches this size. */
  public static final int MAX_LISTED_INVALIDATION_BYTES = 1 << 20;

  public static final int MAX_FRAME_BYTES = 64 << 20;

  private Limits() {}

  /**
   * Refuses a key that is empty, is not valid Unicode, or is longer than {@link #MAX_KEY_BYTES} in
   * UTF-8.
   */
  public static void checkKey(String key) {
    if (key.isEmpty()) {
      throw new PhasegateException(ErrorCode.INVALID_ARGUMENT, "key is empty");
    }
    for (int index = 0; index < key.length(); ) {
      int codePoint = key.codePointAt(index);
      // UTF-8 encoders replace an unpaired surrogate by '?', which would name another key.
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT, "key has an unpaired surrogate at index=" + index);
      }
      index += Character.charCount(codePoint);
    }
    // A UTF-16 code unit takes at most 3 bytes, so a short key needs no encoding.
    if (key.length() > MAX_KEY_BYTES / 3) {
      checkSize("keyBytes", key.getBytes(StandardCharsets.UTF_8).length, MAX_KEY_BYTES);
    }
  }

  /** Refuses an envelope that is larger than {@link #MAX_ENVELOPE_BYTES}. */
  public static void checkEnvelope(Envelope envelope) {
    checkSize("envelopeBytes", envelope.getSerializedSize(), MAX_ENVELOPE_BYTES);
  }

  /** Throws LIMIT_EXCEEDED, naming {@code parameter}, if {@code size} is above {@code limit}. */
  public static void checkSize(String parameter, long size, long limit) {
    if (size > limit) {
      throw new PhasegateException(
          ErrorCode.LIMIT_EXCEEDED, parameter + "=" + size + " exceeds the limit of " + limit);
    }
  }

  /** Returns whether {@code key} has at most {@link #MAX_KEY_BYTES} in UTF-8. */
  public static boolean isWithinKeyLimit(String key) {
    return key.length() <= MAX_KEY_BYTES / 3
        || key.getBytes(StandardCharsets.UTF_8).length <= MAX_KEY_BYTES;
  }
}
