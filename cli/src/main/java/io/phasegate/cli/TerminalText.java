package io.phasegate.cli;

import java.util.regex.Pattern;

/** Keeps a terminal from interpreting the names, keys and messages that applications supply. */
final class TerminalText {
  /** Control characters, line and paragraph separators, and the bidirectional overrides. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\x{202A}-\\x{202E}\\x{2066}-\\x{2069}]");

  private TerminalText() {}

  /** Uses JSON's escape syntax, so a line of JSON keeps its meaning. */
  static String escapeLine(String line) {
    return CONTROL_CHARACTER
        .matcher(line)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}
