package io.phasegate.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.protobuf.Api;
import com.google.protobuf.Type;
import io.phasegate.core.format.Converter;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.ProtobufCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(FormatExtension.class)
class FormatTesterTest {
  record UserV1(String name, int fax) {}

  record EditedUserV1(String name, int fax, String email) {}

  record QuotedUserV1(String name, @JsonFormat(shape = JsonFormat.Shape.STRING) int fax) {}

  record UserV2(String displayName, List<String> tags) {}

  private static final Format<UserV1> OLD_FORMAT =
      Format.define("user", 1, JsonCodec.of(UserV1.class));
  private static final Format<EditedUserV1> EDITED_FORMAT =
      Format.define("user", 1, JsonCodec.of(EditedUserV1.class));
  private static final Format<QuotedUserV1> QUOTED_FORMAT =
      Format.define("user", 1, JsonCodec.of(QuotedUserV1.class));
  private static final Build<UserV1> OLD_BUILD = Build.of(OLD_FORMAT, UserV1.class);
  private static final Converter<UserV1, UserV2> UP =
      Converter.of(user -> new UserV2(user.name(), List.of()));
  private static final Converter<UserV2, UserV1> DOWN =
      Converter.of(user -> new UserV1(user.displayName(), 0));

  @Test
  void acceptsChangeThatIsLossyInBothDirections(FormatTester tester) {
    tester.checkChange(OLD_BUILD, createNewBuild(UP, DOWN));
  }

  @Test
  void acceptsListWithoutKeyThatLosesDigits(FormatTester tester) {
    record OldPrices(List<Integer> dollars) {}
    record Prices(List<Long> cents) {}
    Format<OldPrices> oldFormat = Format.define("prices", 1, JsonCodec.of(OldPrices.class));
    Format<Prices> format =
        oldFormat.addVersion(
            2,
            JsonCodec.of(Prices.class),
            old -> new Prices(old.dollars().stream().map(dollars -> dollars * 100L).toList()),
            prices ->
                new OldPrices(prices.cents().stream().map(cents -> (int) (cents / 100)).toList()));

    tester.checkChange(
        new Build<>(oldFormat, random -> new OldPrices(random.ints(3, 0, 3).boxed().toList())),
        new Build<>(format, random -> new Prices(random.longs(3, 0, 300).boxed().toList())));
  }

  @Test
  void rejectsMergeThatDiscardsWriteOfOldBuild(FormatTester tester) {
    Build<UserV2> build =
        createNewBuild(
            UP.withMerge((converted, previous) -> previous),
            Converter.of(user -> new UserV1(user.displayName().toLowerCase(Locale.ROOT), 0)));

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, build))
        .hasMessageContainingAll("seed=1", "user[1] writes", "'name'");
  }

  static final class NonceAppender extends StdConverter<String, String> {
    @Override
    public String convert(String text) {
      return text + "/" + UUID.randomUUID();
    }
  }

  static final class NonceRemover extends StdConverter<String, String> {
    @Override
    public String convert(String text) {
      return text.substring(0, text.lastIndexOf('/'));
    }
  }

  @Test
  void rejectsMergeThatDiscardsWriteOfOldBuildWithNonce(FormatTester tester) {
    record Secret(
        @JsonSerialize(converter = NonceAppender.class)
            @JsonDeserialize(converter = NonceRemover.class)
            String name,
        long amount) {}
    Format<Secret> oldFormat = Format.define("secret", 1, JsonCodec.of(Secret.class));
    Format<Secret> newFormat =
        oldFormat.addVersion(
            2,
            JsonCodec.of(Secret.class),
            Converter.<Secret, Secret>of(old -> new Secret(old.name(), old.amount() * 100))
                .withMerge((converted, previous) -> previous),
            Converter.of(value -> new Secret(value.name(), value.amount() / 100)));

    assertThatThrownBy(
            () ->
                tester.checkChange(
                    Build.of(oldFormat, Secret.class), Build.of(newFormat, Secret.class)))
        .hasMessageContaining("'amount'");
  }

  @Test
  void rejectsMergeThatLosesNewField(FormatTester tester) {
    Build<UserV2> build = createNewBuild(UP.withMerge((converted, previous) -> converted), DOWN);

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, build))
        .hasMessageContaining("field=tags");
  }

  @Test
  void rejectsMergeThatLosesNewFieldAfterUnrelatedEdit(FormatTester tester) {
    record Tagged(String name, String lowerName, List<String> tags) {}
    Function<String, String> toLowerCase = name -> name.toLowerCase(Locale.ROOT);
    Format<Tagged> format =
        OLD_FORMAT.addVersion(
            2,
            JsonCodec.of(Tagged.class),
            Converter.<UserV1, Tagged>of(user -> new Tagged(user.name(), "", List.of()))
                .withMerge(
                    (converted, previous) ->
                        toLowerCase.apply(converted.name()).startsWith(previous.lowerName())
                            ? previous
                            : converted),
            Converter.<Tagged, UserV1>of(user -> new UserV1(user.name(), 0)));
    Build<Tagged> build =
        new Build<>(
            format,
            random -> {
              String name = "Name" + random.nextInt();
              return new Tagged(name, toLowerCase.apply(name), List.of("tag"));
            });

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, build))
        .hasMessageContaining("the new build loses field=tags");
  }

  @Test
  void rejectsMergeThatLosesOldFieldInRollback(FormatTester tester) {
    Build<UserV2> build = createNewBuild(UP, DOWN.withMerge((converted, previous) -> converted));

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, build))
        .hasMessageContaining("field=fax");
  }

  @Test
  void rejectsConverterWithRandomResultOrModifiedArgument(FormatTester tester) {
    Converter<UserV1, UserV2> randomUp =
        Converter.of(user -> new UserV2(UUID.randomUUID().toString(), List.of()));
    Converter<UserV2, UserV1> modifyingDown =
        Converter.of(
            user -> {
              user.tags().add("seen");
              return new UserV1(user.displayName(), 0);
            });

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, createNewBuild(randomUp, DOWN)))
        .hasMessageContaining("field=displayName");
    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, createNewBuild(UP, modifyingDown)))
        .hasMessageContaining("field=tags");
  }

  @Test
  void rejectsConverterThatThrows(FormatTester tester) {
    Build<UserV2> build =
        createNewBuild(UP, Converter.of(user -> new UserV1(user.tags().get(0), 0)));

    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, build))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("IndexOutOfBounds");
  }

  @Test
  void rejectsFalseLosslessDeclarationOfProtobufConverter(FormatTester tester) {
    Format<Type> oldFormat =
        Format.define("schema", 1, ProtobufCodec.of(Type.getDefaultInstance()));
    Format<Api> newFormat =
        oldFormat.addVersion(
            2,
            ProtobufCodec.of(Api.getDefaultInstance()),
            Converter.<Type, Api>of(type -> Api.newBuilder().setName(type.getName()).build())
                .declareLossless(),
            Converter.<Api, Type>of(api -> Type.newBuilder().setName(api.getName()).build())
                .declareLossless());

    assertThatThrownBy(
            () ->
                tester.checkChange(
                    Build.of(oldFormat, Type.getDefaultInstance()),
                    Build.of(newFormat, Api.getDefaultInstance())))
        .hasMessageContaining("declared lossless but loses");
  }

  @Test
  void rejectsBuildsThatCannotRunTogether(FormatTester tester) {
    assertThatThrownBy(() -> tester.checkChange(OLD_BUILD, OLD_BUILD))
        .hasMessageContaining("and a later one");
    assertThatThrownBy(
            () ->
                tester.checkChange(
                    Build.of(EDITED_FORMAT, EditedUserV1.class), createNewBuild(UP, DOWN)))
        .hasMessageContainingAll("released version=1", "email");
  }

  @Test
  void rejectsChangedLayoutEvenWhileRecording(@TempDir Path directory) {
    FormatTester tester = new FormatTester(1, 1, new ReleasedLayouts(directory, false));
    FormatTester recorder = new FormatTester(1, 1, new ReleasedLayouts(directory, true));
    assertThatThrownBy(() -> tester.checkReleasedLayouts(OLD_FORMAT))
        .hasMessageContaining("-Dphasegate.recordLayouts=true");

    recorder.checkReleasedLayouts(OLD_FORMAT);

    assertThatThrownBy(() -> recorder.checkReleasedLayouts(EDITED_FORMAT))
        .hasMessageContainingAll("released version=1 of format=user", "email");
    tester.checkReleasedLayouts(OLD_FORMAT);
  }

  @Test
  void rejectsChangedEncodingOfSameFields(FormatTester tester, @TempDir Path directory) {
    FormatTester recorder = new FormatTester(1, 1, new ReleasedLayouts(directory, true));
    recorder.checkReleasedLayouts(OLD_FORMAT);

    assertThatThrownBy(() -> recorder.checkReleasedLayouts(QUOTED_FORMAT))
        .hasMessageContainingAll("released version=1", "fax", "STRING");
    assertThatThrownBy(
            () ->
                tester.checkChange(
                    Build.of(QUOTED_FORMAT, QuotedUserV1.class), createNewBuild(UP, DOWN)))
        .hasMessageContainingAll("released version=1", "fax", "STRING");
  }

  static class Offer {
    public long cents;
  }

  static final class TaxedOffer extends Offer {
    public long tax;
  }

  @Test
  void rejectsFirstRefinementOfRecordedLayout(@TempDir Path directory) {
    record Listing(@JsonDeserialize(as = Offer.class) Offer offer) {}
    record RefinedListing(@JsonDeserialize(as = TaxedOffer.class) Offer offer) {}
    FormatTester recorder = new FormatTester(1, 1, new ReleasedLayouts(directory, true));
    recorder.checkReleasedLayouts(Format.define("listing", 1, JsonCodec.of(Listing.class)));

    assertThatThrownBy(
            () ->
                recorder.checkReleasedLayouts(
                    Format.define("listing", 1, JsonCodec.of(RefinedListing.class))))
        .hasMessageContainingAll("released version=1", "tax");
  }

  @Test
  void acceptsAndExtendsFileWithoutEncodings(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("user.v1.json"), "{\"fax\": \"int\", \"name\": \"String\"}");
    FormatTester tester = new FormatTester(1, 1, new ReleasedLayouts(directory, false));
    tester.checkReleasedLayouts(QUOTED_FORMAT);

    new FormatTester(1, 1, new ReleasedLayouts(directory, true))
        .checkReleasedLayouts(QUOTED_FORMAT);

    tester.checkReleasedLayouts(QUOTED_FORMAT);
    assertThatThrownBy(() -> tester.checkReleasedLayouts(OLD_FORMAT))
        .hasMessageContaining("STRING");
  }

  private static Build<UserV2> createNewBuild(
      Converter<UserV1, UserV2> up, Converter<UserV2, UserV1> down) {
    return Build.of(OLD_FORMAT.addVersion(2, JsonCodec.of(UserV2.class), up, down), UserV2.class);
  }
}
