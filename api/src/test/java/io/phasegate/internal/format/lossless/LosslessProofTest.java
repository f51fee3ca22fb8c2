package io.phasegate.internal.format.lossless;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.phasegate.core.format.ConverterFunction;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import org.junit.jupiter.api.Test;

final class LosslessProofTest {
  private static final FormatState BEFORE_SWITCH =
      FormatState.newBuilder().addLiveVersions(1).setWriteVersion(1).build();

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  record Sparse(long id, long cents, String name) {}

  record Flat(long id, long cents, String name) {}

  record Price(long cents) {}

  record Nested(long id, Price price, String name) {}

  record Extended(long id, long cents, String name, String note) {}

  record Trimmed(long id, long cents, String name) {
    Trimmed {
      name = name.trim();
    }
  }

  record Masked(long id, long cents, String name) {
    @Override
    public String name() {
      return "masked";
    }
  }

  private static <S, T> boolean isProven(
      ConverterFunction<S, T> forward, ConverterFunction<T, S> backward) {
    return LosslessProof.isLossless(forward, backward);
  }

  private static Nested nestPrice(Flat flat) {
    Price price = new Price(flat.cents());
    return new Nested(flat.id(), price, flat.name());
  }

  private static Flat flattenPrice(Nested nested) {
    return new Flat(nested.id(), nested.price().cents(), nested.name());
  }

  @Test
  void provesNestingInBothDirections() {
    assertThat(isProven(LosslessProofTest::nestPrice, LosslessProofTest::flattenPrice)).isTrue();
    assertThat(isProven(LosslessProofTest::flattenPrice, LosslessProofTest::nestPrice)).isTrue();
  }

  @Test
  void provesAddedFieldOnlyUpward() {
    ConverterFunction<Flat, Extended> up = old -> new Extended(old.id(), old.cents(), old.name, "");
    ConverterFunction<Extended, Flat> down = row -> new Flat(row.id(), row.cents(), row.name());
    assertThat(isProven(up, down)).isTrue();
    assertThat(isProven(down, up)).isFalse();
  }

  @Test
  void rejectsSwapArithmeticAndBranch() {
    ConverterFunction<Nested, Flat> down = LosslessProofTest::flattenPrice;
    assertThat(isProven((Flat old) -> new Nested(old.cents, new Price(old.id), old.name), down))
        .isFalse();
    assertThat(isProven((Flat old) -> new Nested(old.id, new Price(old.cents / 2), old.name), down))
        .isFalse();
    assertThat(
            isProven(
                (Flat old) -> new Nested(old.id, new Price(old.id == 7 ? 0 : old.cents), old.name),
                down))
        .isFalse();
  }

  @Test
  void rejectsNormalizingConstructorAndOverriddenAccessor() {
    assertThat(
            isProven(
                (Flat old) -> new Trimmed(old.id(), old.cents(), old.name()),
                (Trimmed row) -> new Flat(row.id(), row.cents(), row.name())))
        .isFalse();
    assertThat(
            isProven(
                (Flat old) -> new Masked(old.id(), old.cents(), old.name()),
                (Masked row) -> new Flat(row.id(), row.cents(), row.name())))
        .isFalse();
  }

  @Test
  void rejectsDuplicatedComponentAndCapturedValue() {
    ConverterFunction<Nested, Flat> down = LosslessProofTest::flattenPrice;
    Price captured = new Price(5);

    assertThat(isProven((Flat old) -> new Nested(old.id, new Price(old.id), old.name), down))
        .isFalse();
    assertThat(isProven((Flat old) -> new Nested(old.id, captured, old.name), down)).isFalse();
  }

  @Test
  void requiresReadIfTheCodecCanOmitACopiedComponent() {
    Format<Sparse> format =
        Format.define("item", 1, JsonCodec.of(Flat.class))
            .addVersion(
                2,
                JsonCodec.of(Sparse.class),
                old -> new Sparse(old.id(), old.cents(), old.name()),
                row -> new Flat(row.id(), row.cents(), row.name()));

    assertThat(format.isReadRequired(BEFORE_SWITCH)).isTrue();
  }

  @Test
  void requiresReadIfAComponentIsRemoved() {
    Format<Flat> format =
        Format.define("item", 1, JsonCodec.of(Extended.class))
            .addVersion(
                2,
                JsonCodec.of(Flat.class),
                old -> new Flat(old.id(), old.cents(), old.name()),
                row -> new Extended(row.id(), row.cents(), row.name(), ""));

    assertThat(format.isReadRequired(BEFORE_SWITCH)).isTrue();
  }

  @Test
  void updatesARecordThatAFaultyDownConverterHasWritten() {
    record OldUser(String name, String mail) {}
    record User(String name, String email, String locale) {}
    Format<OldUser> first = Format.define("user", 1, JsonCodec.of(OldUser.class));
    Format<User> faulty =
        first.addVersion(
            2,
            JsonCodec.of(User.class),
            old -> new User(old.name(), old.mail(), "en"),
            user -> new OldUser(user.name(), null));
    Format<User> corrected =
        first.addVersion(
            2,
            JsonCodec.of(User.class),
            old -> new User(old.name(), old.mail(), "en"),
            user -> new OldUser(user.name(), user.email()));
    Envelope stored = faulty.encode(new User("Al", "al@example.org", "de"), BEFORE_SWITCH, null);
    User updated = new User("Alan", "al@example.org", "de");

    assertThat(corrected.isReadRequired(BEFORE_SWITCH)).isFalse();
    assertThat(corrected.decode(corrected.encode(updated, BEFORE_SWITCH, stored)))
        .isEqualTo(updated);
  }

  @Test
  void skipsReadBeforeWriteForMethodReferences() {
    Format<Nested> format =
        Format.define("item", 1, JsonCodec.of(Flat.class))
            .addVersion(
                2,
                JsonCodec.of(Nested.class),
                LosslessProofTest::nestPrice,
                LosslessProofTest::flattenPrice);
    assertThat(format.isReadRequired(BEFORE_SWITCH)).isFalse();
  }
}
