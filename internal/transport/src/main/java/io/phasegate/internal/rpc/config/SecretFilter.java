package io.phasegate.internal.rpc.config;

import java.util.regex.Pattern;

/**
 * Removes what may be a secret from an error message that quotes a part of a configuration file.
 */
final class SecretFilter {
  static final String REPLACEMENT = "<redacted>";

  /**
   * A secret may contain quotes and spaces, so the match extends to the message's last "@", or from
   * a URL's query or a secret's name to the end of the message.
   */
  private static final Pattern SECRET =
      Pattern.compile(
          "(?is)(?<=[=\"'/]|\\S:)(?=\\S).*(?=@)|(?<=\\?)\\w+=.*"
              + "|(?<=(?:password|passwd|pwd|secret|token)[=:]|bearer )\\S.*");

  private SecretFilter() {}

  static String redactSecrets(String message) {
    return SECRET.matcher(message).replaceAll(REPLACEMENT);
  }
}
