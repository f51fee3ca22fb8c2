package io.phasegate.cli;

import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.Phase;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** The syntax of the values that operator commands accept. */
final class Arguments {
  private Arguments() {}

  /** Returns the form of {@code constant} on a command line, such as {@code before-expand}. */
  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static <E extends Enum<E>> E parseConstant(String text, List<E> constants) {
    return constants.stream()
        .filter(constant -> formatConstant(constant).equalsIgnoreCase(text.replace('_', '-')))
        .findFirst()
        .orElseThrow(
            () ->
                new TypeConversionException(
                    "'"
                        + text
                        + "' is not one of "
                        + constants.stream().map(Arguments::formatConstant).toList()));
  }

  static final class HoldConverter implements ITypeConverter<Hold> {
    @Override
    public Hold convert(String text) {
      return parseConstant(
          text,
          List.of(
              Hold.BEFORE_EXPAND, Hold.BEFORE_SWITCH, Hold.BEFORE_BACKFILL, Hold.BEFORE_CONTRACT));
    }
  }

  static final class PhaseConverter implements ITypeConverter<Phase> {
    @Override
    public Phase convert(String text) {
      return parseConstant(
          text,
          List.of(
              Phase.EXPANDED, Phase.MIGRATING, Phase.MIGRATED, Phase.STABLE, Phase.ROLLED_BACK));
    }
  }

  static final class PositiveIntegerConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,9}") || Long.parseLong(text) > Integer.MAX_VALUE) {
        throw new TypeConversionException(
            "'" + text + "' is not an integer from 1 to " + Integer.MAX_VALUE);
      }
      return Integer.valueOf(text);
    }
  }

  static final class SessionIdConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("[0-9a-fA-F]{1,16}")) {
        throw new TypeConversionException(
            "'" + text + "' is not a session ID of up to 16 hexadecimal digits");
      }
      return Long.parseUnsignedLong(text, 16);
    }
  }
}
