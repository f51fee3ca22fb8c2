package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.util.StdConverter;
import io.phasegate.internal.format.identity.Layouts;
import io.phasegate.internal.spi.LayoutComparison;
import io.phasegate.protocol.VersionLayout;
import java.math.BigDecimal;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Types with one fingerprint and incompatible payloads have different extended fingerprints. */
class ExtendedFingerprintTest {
  enum Role {
    VIEWER,
    ADMIN
  }

  enum ReorderedRole {
    ADMIN,
    VIEWER
  }

  enum WiderRole {
    VIEWER,
    ADMIN,
    OWNER
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum IndexedRole {
    VIEWER,
    ADMIN
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum ReorderedIndexedRole {
    ADMIN,
    VIEWER
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes(@JsonSubTypes.Type(value = TypeCard.class, name = "card"))
  interface TypePayment {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = KindCard.class, name = "card"))
  interface KindPayment {}

  record TypeCard(int number) implements TypePayment {}

  record KindCard(int number) implements KindPayment {}

  record Time(Date value) {}

  static class ToCents extends StdConverter<BigDecimal, Long> {
    @Override
    public Long convert(BigDecimal amount) {
      return amount.movePointRight(2).longValue();
    }
  }

  static final class RenamedToCents extends ToCents {}

  static final class ToDollars extends StdConverter<BigDecimal, Long> {
    @Override
    public Long convert(BigDecimal amount) {
      return amount.longValue();
    }
  }

  record Cents(@JsonSerialize(converter = ToCents.class) BigDecimal value) {}

  record Nested(@JsonValue List<Nested> children) {}

  @Test
  void coversOrderOfEnumWrittenByIndex() {
    record First(@JsonFormat(shape = JsonFormat.Shape.NUMBER) List<Role> value) {}
    record Second(@JsonFormat(shape = JsonFormat.Shape.NUMBER) List<ReorderedRole> value) {}
    ObjectMapper mapper =
        JsonMapper.builder().enable(SerializationFeature.WRITE_ENUMS_USING_INDEX).build();
    checkIncompatible(IndexedRole.class, ReorderedIndexedRole.class, "VIEWER=0");
    checkIncompatible(First.class, Second.class, "field=value");
    checkIncompatible(
        JsonCodec.of(Role.class, mapper), JsonCodec.of(ReorderedRole.class, mapper), "VIEWER=0");
  }

  @Test
  void coversMapKeysAndSets() {
    record Roles(Map<Role, Integer> value) {}
    record WiderRoles(Map<WiderRole, Integer> value) {}
    record Numbers(Map<Long, Integer> value) {}
    record Texts(Map<String, Integer> value) {}
    record Items(List<String> value) {}
    record UniqueItems(Set<String> value) {}
    checkIncompatible(Roles.class, WiderRoles.class, "OWNER");
    checkIncompatible(Numbers.class, Texts.class, "field=value is key=Long");
    checkIncompatible(UniqueItems.class, Items.class, "field=value is set");
  }

  @Test
  void coversAnnotationsAndSerializers() {
    record Day(@JsonFormat(pattern = "dd.MM.yyyy") Date value) {}
    record NumberId(@JsonValue long id) {}
    record TextId(@JsonValue String id) {}
    record Wrapped(Time value) {}
    record Unwrapped(@JsonUnwrapped Time value) {}
    record Required(@JsonProperty(required = true) Date value) {}
    record Dollars(@JsonSerialize(converter = ToDollars.class) BigDecimal value) {}
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Point(int x, int y) {}
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record SwappedPoint(int y, int x) {}
    checkIncompatible(Time.class, Day.class, "dd.MM.yyyy");
    checkIncompatible(NumberId.class, TextId.class, "long");
    checkIncompatible(Wrapped.class, Unwrapped.class, "@JsonUnwrapped");
    checkIncompatible(Time.class, Required.class, "required");
    checkIncompatible(Cents.class, Dollars.class, "writes=123456");
    checkIncompatible(Point.class, SwappedPoint.class, "array[x, y]");
    checkIncompatible(TypePayment.class, KindPayment.class, "kind");
  }

  @Test
  void coversMapperSettings() {
    checkIncompatible(
        JsonCodec.of(Time.class),
        JsonCodec.of(
            Time.class,
            JsonMapper.builder().disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS).build()),
        "field=value");
    checkIncompatible(
        JsonCodec.of(Time.class),
        JsonCodec.of(
            Time.class, JsonMapper.builder().enable(SerializationFeature.WRAP_ROOT_VALUE).build()),
        "rootName");
  }

  @ParameterizedTest
  @CsvSource({"label: LABEL_REQUIRED,required", "default_value: \"7\",default=7"})
  void coversProto2Options(String option, String expectedText) throws Exception {
    String file =
        "name: 'order.proto' message_type {name: 'Order' field {name: 'count' number: 1 type: TYPE_INT32 ";
    checkIncompatible(
        ProtobufCodec.of(GeneratedProtobufTypesTest.defineType(file + "}}")),
        ProtobufCodec.of(GeneratedProtobufTypesTest.defineType(file + option + "}}")),
        expectedText);
  }

  @Test
  void ignoresRefactoringsThatKeepTheBytes() {
    record RenamedCents(@JsonSerialize(converter = RenamedToCents.class) BigDecimal value) {}
    record Before(Role role, Map<Role, Long> counts, Cents price, Nested nested) {}
    record After(
        Map<ReorderedRole, Long> counts,
        @JsonProperty("role") ReorderedRole renamed,
        RenamedCents price,
        Nested nested) {}
    assertThat(Layouts.createLayout(1, JsonCodec.of(After.class, new ObjectMapper())))
        .isEqualTo(Layouts.createLayout(1, JsonCodec.of(Before.class)));
  }

  private static void checkIncompatible(
      Class<?> registered, Class<?> offered, String expectedText) {
    checkIncompatible(JsonCodec.of(registered), JsonCodec.of(offered), expectedText);
  }

  private static void checkIncompatible(
      Codec<?> registeredCodec, Codec<?> offeredCodec, String expectedText) {
    VersionLayout registered = Layouts.createLayout(1, registeredCodec);
    VersionLayout offered = Layouts.createLayout(1, offeredCodec);
    assertThat(LayoutComparison.findDifference(registered, offered))
        .get()
        .asString()
        .contains(expectedText);
    assertThat(
            LayoutComparison.findDifference(
                registered.toBuilder().clearExtendedFingerprint().clearEncodings().build(),
                offered))
        .isEmpty();
  }
}
