package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only version 2 has a currency, and its converter is corrected after a put of version 3. */
class CarriedDefaultTest {
  record First(long cents) {}

  record Second(long cents, String currency) {}

  record Third(long cents) {}

  private static final Format<First> FIRST = Format.define("price", 1, JsonCodec.of(First.class));
  private static final FormatState STATE =
      FormatState.newBuilder().addAllLiveVersions(List.of(1, 2, 3)).setWriteVersion(1).build();

  private static Format<Second> defineSecond(String currency) {
    return FIRST.addVersion(
        2,
        JsonCodec.of(Second.class),
        first -> new Second(first.cents(), currency),
        second -> new First(second.cents()));
  }

  @ParameterizedTest
  @CsvSource({"false, EUR", "true, USD"})
  void putOfBuildThatCannotSeeFieldKeepsItDerivedOrWritten(boolean isWritten, String expected) {
    Format<Second> faulty = defineSecond("USD");
    Format<Third> third =
        faulty.addVersion(
            3,
            JsonCodec.of(Third.class),
            second -> new Third(second.cents()),
            value -> new Second(value.cents(), ""));
    Envelope previous =
        isWritten
            ? faulty.encode(new Second(1, "USD"), STATE, null)
            : FIRST.encode(new First(1), STATE, null);

    Envelope stored =
        third.addHiddenFields(third.encode(new Third(2), STATE, null), STATE, previous);

    assertThat(defineSecond("EUR").decode(stored)).isEqualTo(new Second(2, expected));
  }
}
