package io.phasegate.internal.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration syntax of command options and configuration files. */
public final class Durations {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,9}(?:\\.[0-9]{1,2})?) *([a-z]+)");

  private Durations() {}

  /** Parses a number with a unit, such as {@code 250ms}, {@code 1.5 s} or {@code 2 hours}. */
  public static Duration parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
    ChronoUnit unit =
        switch (matcher.matches() ? matcher.group(2) : "") {
          case "ms" -> ChronoUnit.MILLIS;
          case "s", "sec", "second", "seconds" -> ChronoUnit.SECONDS;
          case "m", "min", "minute", "minutes" -> ChronoUnit.MINUTES;
          case "h", "hour", "hours" -> ChronoUnit.HOURS;
          case "d", "day", "days" -> ChronoUnit.DAYS;
          default ->
              throw new IllegalArgumentException(
                  "duration=\""
                      + text
                      + "\" must be a number, with at most 2 decimals, followed by ms, s, m, h or d");
        };
    return Duration.ofMillis(
        new BigDecimal(matcher.group(1))
            .multiply(BigDecimal.valueOf(unit.getDuration().toMillis()))
            .longValue());
  }
}
