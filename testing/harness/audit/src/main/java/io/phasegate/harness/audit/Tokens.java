package io.phasegate.harness.audit;

import java.util.Optional;

/** The rules by which a message's token determines its effects. */
final class Tokens {
  static final int LOG_COUNT = 200;
  static final String LOG_PREFIX = "log";
  private static final String FOLLOW_UP_SUFFIX = "+";

  private Tokens() {}

  /** Returns the row to which the handler appends {@code token}. */
  static String getTargetKey(String token) {
    return LOG_PREFIX + Math.floorMod(token.hashCode(), LOG_COUNT);
  }

  /** Returns the token that the handler sends, or empty if {@code token} is itself a follow-up. */
  static Optional<String> findFollowUp(String token) {
    return token.endsWith(FOLLOW_UP_SUFFIX)
        ? Optional.empty()
        : Optional.of(token + FOLLOW_UP_SUFFIX);
  }
}
