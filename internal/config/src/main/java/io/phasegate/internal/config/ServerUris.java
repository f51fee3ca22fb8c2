package io.phasegate.internal.config;

import java.util.regex.Pattern;

/** Takes the public part from the URI of an external server. */
public final class ServerUris {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "([a-z]+://)?([^?#]*@)?(\\[[\\w:.%]+]|[\\p{L}\\w.-]+)(:\\d*)?(/\\d*)?([?#][^@]*)?");

  private ServerUris() {}

  /**
   * Returns whether {@code uri} has a host, and at most a numeric port and database. In any other
   * text, a password can be anywhere.
   */
  public static boolean isWellFormed(String uri) {
    return SYNTAX.matcher(SecretSyntax.REFERENCE.matcher(uri.strip()).replaceAll("0")).matches();
  }

  /** Keeps the host, port and path of {@code uri}. */
  static String removeCredentials(String uri) {
    return SecretSyntax.restorePaths(uri)
        .strip()
        .replaceFirst("(?s)^(.*@|[a-z]+://)", "")
        .replaceFirst("(?s)[?#].*", "");
  }
}
