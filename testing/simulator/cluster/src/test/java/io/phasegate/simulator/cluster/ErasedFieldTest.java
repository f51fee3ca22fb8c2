package io.phasegate.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import org.junit.jupiter.api.Test;

/** A put that skips its read must not carry the parts of an erased field over. */
class ErasedFieldTest extends AccountFixture {
  record FullName(String name) {}

  record SplitName(String first, String last, String coupon) {}

  @Test
  void putOfOldBuildRemovesPartsOfErasedField() {
    Format<FullName> oldFormat = Format.define(FORMAT, 1, JsonCodec.of(FullName.class));
    Format<SplitName> newFormat =
        oldFormat.addVersion(
            2,
            JsonCodec.of(SplitName.class),
            old -> new SplitName(old.name(), "", ""),
            value -> new FullName((value.first() + " " + value.last()).strip()));
    Application<FullName> oldApplication = startApplication("old", oldFormat);
    Application<SplitName> newApplication = startApplication("new", newFormat);
    newApplication.put("key", new SplitName("Mary", "Smith", "A")).getOrThrow();

    oldApplication.put("key", new FullName("")).getOrThrow();
    // The merge would restore the parts now if the residual still had them.
    oldApplication.put("key", new FullName("Mary Smith")).getOrThrow();

    assertThat(newApplication.get("key")).contains(new SplitName("Mary Smith", "", "A"));
  }
}
