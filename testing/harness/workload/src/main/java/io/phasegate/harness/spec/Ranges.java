package io.phasegate.harness.spec;

/** Validates numeric parameters. */
public final class Ranges {
  private Ranges() {}

  /** Throws IllegalArgumentException unless {@code value} is in the inclusive range. */
  public static void checkRange(String parameter, Number value, Number minimum, Number maximum) {
    if (!(value.doubleValue() >= minimum.doubleValue()
        && value.doubleValue() <= maximum.doubleValue())) {
      throw new IllegalArgumentException(
          parameter + "=" + value + " must be between " + minimum + " and " + maximum);
    }
  }
}
