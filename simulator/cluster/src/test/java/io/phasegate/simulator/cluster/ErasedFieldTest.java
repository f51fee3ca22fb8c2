package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import org.junit.jupiter.api.Test;

/** A put that skips its read must not carry the parts of an erased field over. */
class ErasedFieldTest extends AccountFixture {
  record Dollars(long dollars) {}

  record Cents(long cents, String coupon) {}

  @Test
  void putOfOldBuildRemovesPartsOfErasedField() {
    Format<Dollars> oldFormat = Format.define(FORMAT, 1, JsonCodec.of(Dollars.class));
    Format<Cents> newFormat =
        oldFormat.addVersion(
            2,
            JsonCodec.of(Cents.class),
            old -> new Cents(old.dollars() * 100, ""),
            value -> new Dollars(value.cents() / 100));
    Application<Dollars> oldApplication = startApplication("old", oldFormat);
    Application<Cents> newApplication = startApplication("new", newFormat);
    newApplication.put("key", new Cents(1999, "A")).getOrThrow();

    oldApplication.put("key", new Dollars(0)).getOrThrow();
    // The merge would restore the cents now if the residual still had them.
    oldApplication.put("key", new Dollars(19)).getOrThrow();

    assertThat(newApplication.get("key")).contains(new Cents(1900, "A"));
  }
}
