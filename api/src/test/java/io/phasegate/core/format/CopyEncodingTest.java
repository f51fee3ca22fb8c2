package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.FormatState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A format with proven converters must behave like one whose same converters are unproven. */
class CopyEncodingTest {
  record Flat(long priceInCentsWithTaxAndShipping, String name, List<String> tags) {}

  record Price(long cents) {}

  record Nested(Price price, String name, List<String> tags) {}

  record Renamed(Price cost, String title, List<String> labels) {}

  private static final Format<Flat> FIRST = Format.define("item", 1, JsonCodec.of(Flat.class));
  private static final Format<Renamed> PROVEN =
      FIRST
          .addVersion(
              2,
              JsonCodec.of(Nested.class),
              CopyEncodingTest::nestPrice,
              CopyEncodingTest::flattenPrice)
          .addVersion(
              4,
              JsonCodec.of(Renamed.class),
              CopyEncodingTest::renameFields,
              CopyEncodingTest::restoreNames);
  private static final Format<Renamed> UNPROVEN =
      FIRST
          .addVersion(
              2,
              JsonCodec.of(Nested.class),
              Converter.of(CopyEncodingTest::nestPrice),
              Converter.of(CopyEncodingTest::flattenPrice))
          .addVersion(
              4,
              JsonCodec.of(Renamed.class),
              Converter.of(CopyEncodingTest::renameFields),
              Converter.of(CopyEncodingTest::restoreNames));

  private static Nested nestPrice(Flat flat) {
    return new Nested(new Price(flat.priceInCentsWithTaxAndShipping()), flat.name(), flat.tags());
  }

  private static Flat flattenPrice(Nested nested) {
    return new Flat(nested.price().cents(), nested.name(), nested.tags());
  }

  private static Renamed renameFields(Nested nested) {
    return new Renamed(nested.price(), nested.name(), nested.tags());
  }

  private static Nested restoreNames(Renamed renamed) {
    return new Nested(renamed.cost(), renamed.title(), renamed.labels());
  }

  private static Object encodeOrDescribeFailure(
      Format<Renamed> format, Renamed value, FormatState state) {
    try {
      return format.encode(value, state, null);
    } catch (PhasegateException failure) {
      return failure.getMessage();
    }
  }

  @Test
  void givesTheEnvelopesAndFailuresOfTheGeneralEncoding() {
    List<Renamed> values =
        new ArrayList<>(
            List.of(
                new Renamed(new Price(5), "oak", List.of("table")),
                new Renamed(new Price(0), null, null),
                new Renamed(null, "no price", List.of()),
                new Renamed(new Price(5), "lone surrogate \uD800", List.of())));
    // Some of these fit in version 4, and not in version 1.
    for (int marginBytes = 40; marginBytes <= 80; marginBytes += 10) {
      values.add(
          new Renamed(
              new Price(5), "x".repeat(Limits.MAX_ENVELOPE_BYTES - marginBytes), List.of()));
    }
    assertThat(PROVEN.hasFieldsOfOldestLiveVersion(States.ONLY_V1)).isTrue();
    assertThat(UNPROVEN.hasFieldsOfOldestLiveVersion(States.ONLY_V1)).isFalse();

    for (FormatState state :
        List.of(
            States.ONLY_V1,
            States.EXPANDED,
            States.SWITCHED,
            States.CONTRACTED,
            States.createState(4, 1, 2, 4),
            States.createState(4, 4),
            States.createState(3, 2, 3))) {
      for (Renamed value : values) {
        assertThat(encodeOrDescribeFailure(PROVEN, value, state))
            .as("index=%d in state=%s", values.indexOf(value), state)
            .isEqualTo(encodeOrDescribeFailure(UNPROVEN, value, state));
      }
    }
  }
}
