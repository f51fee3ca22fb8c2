package io.phasegate.internal.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoredResidualsTest {
  record FullName(String name) {}

  record Customer(String name, String currency) {}

  record SplitName(String first, String last, String coupon) {}

  @Test
  void listsWrittenDefaultThatAPurgeRemoves() {
    Envelope stored =
        Format.define("user", 1, JsonCodec.of(FullName.class))
            .addVersion(
                2,
                JsonCodec.of(Customer.class),
                old -> new Customer(old.name(), "EUR"),
                value -> new FullName(value.name()))
            .encode(
                new Customer("Mary", "EUR"),
                FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build(),
                null);

    assertThat(StoredResiduals.countResidualFields(stored.getResiduals(0)))
        .isEqualTo(Map.of("currency", new StoredResiduals.FieldCounts(0, 1)));
    assertThat(StoredResiduals.removeFields(stored, 2, Set.of("currency")).getResidualsList())
        .isEmpty();
  }

  @Test
  void purgeLeavesNoCopyOfTheFieldsInDependencies() {
    Envelope stored =
        Format.define("user", 1, JsonCodec.of(FullName.class))
            .addVersion(
                2,
                JsonCodec.of(SplitName.class),
                old -> new SplitName(old.name(), "", ""),
                value -> new FullName((value.first() + " " + value.last()).strip()))
            .encode(
                new SplitName("Mary", "Smith", "WELCOME"),
                FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build(),
                null);
    assertThat(stored.getResiduals(0).getHasDependencies()).isTrue();

    Envelope purged = StoredResiduals.removeFields(stored, 2, Set.of("first", "last"));

    assertThat(purged.getResiduals(0).getData().toStringUtf8())
        .contains("WELCOME")
        .doesNotContain("Mary", "Smith");
  }
}
