package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Orders.Contact;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.spi.LayoutComparison;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormatTest {
  private static final Format<Email> EMAILS = Format.define("user", 1, JsonCodec.of(Email.class));
  private static final Format<String> TEXTS = Format.define("text", 1, new TextCodec());

  record Email(String email) {}

  record Tree(String label, List<Tree> children) {}

  @Test
  void convertsAcrossSkippedVersionNumbersWithoutResiduals() {
    record Renamed(String address) {}
    Format<Renamed> format =
        EMAILS.addVersion(
            5,
            JsonCodec.of(Renamed.class),
            old -> new Renamed(old.email()),
            value -> new Email(value.address()));
    Envelope converted =
        format.convert(createEnvelope(1, "{\"email\":\"a\"}"), States.createState(5, 1, 5));
    assertThat(converted).isEqualTo(createEnvelope(5, "{\"address\":\"a\"}"));
    assertThat(format.getCapability().getVersionsList())
        .extracting(VersionLayout::getVersion)
        .containsExactly(1, 5);
    assertThat(format.isReadRequired(States.createState(5, 5))).isFalse();
  }

  @Test
  void namesFieldAddedWithoutANewVersion() {
    assertThat(
            LayoutComparison.findDifference(
                getLayout(JsonCodec.of(Email.class)), getLayout(JsonCodec.of(Contact.class))))
        .hasValue("field=phone is absent in the registered layout and String in this build");
    assertThat(
            LayoutComparison.findDifference(
                getLayout(ProtobufCodec.of(OrderMessages.V1.Item.getDefaultInstance())),
                getLayout(ProtobufCodec.of(OrderMessages.Item.getDefaultInstance()))))
        .hasValue("field=note is absent in the registered layout and #3 string in this build");
  }

  @Test
  void keepsFingerprintWhenClassIsRenamedOrFieldsAreReordered() {
    record Reordered(String phone, String email) {}
    assertThat(getLayout(JsonCodec.of(Reordered.class)))
        .isEqualTo(getLayout(JsonCodec.of(Contact.class)));
  }

  @Test
  void describesRecursiveType() {
    assertThat(JsonCodec.of(Tree.class).describeLayout())
        .isEqualTo(Map.of("label", "String", "children", "list", "children[]", "recursive(1)"));
  }

  @Test
  void refusesChangedElementsOfAnUnkeyedList() {
    Format<Orders.V1> old = Format.define("order", 1, JsonCodec.of(Orders.V1.class));
    assertThatThrownBy(
            () ->
                old.addVersion(2, JsonCodec.of(Orders.V2.class), Orders.V1::toV2, Orders.V2::toV1))
        .hasMessageContainingAll("INVALID_ARGUMENT", "list=items", "withListKey");
    assertThatThrownBy(() -> JsonCodec.of(Orders.V2.class).withListKey("items", "id"))
        .hasMessageContaining("keyField=id");
  }

  @Test
  void refusesOpaqueCodecWithoutAMergeFunction() {
    assertThatThrownBy(() -> TEXTS.addVersion(2, new TextCodec(), String::strip, String::strip))
        .hasMessageContainingAll("INVALID_ARGUMENT", "opaque");
  }

  @Test
  void appliesMergeFunctionToOpaqueValues() {
    Converter<String, String> up =
        Converter.<String, String>of(name -> name + ":")
            .withMerge((converted, previous) -> converted + previous.split(":", 2)[1])
            .declareLossless();
    Format<String> format =
        TEXTS.addVersion(2, new TextCodec(), up, Converter.of(text -> text.split(":", 2)[0]));
    Envelope stored =
        TEXTS.encode("b", States.ONLY_V1, format.encode("a:555", States.ONLY_V1, null));
    assertThat(format.decode(stored)).isEqualTo("b:555");
    assertThat(format.isReadRequired(States.SWITCHED)).isFalse();
    assertThatThrownBy(() -> format.convert(createEnvelope(1, "a:b"), States.SWITCHED))
        .hasMessageContainingAll("CONVERSION_FAILED", "declared lossless");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "{\"email\":", "{\"email\":\"a\"} 1", "{\"unknown\":1}"})
  void refusesMalformedPayload(String payload) {
    assertThatThrownBy(() -> EMAILS.decode(createEnvelope(1, payload)))
        .hasMessageContainingAll("CONVERSION_FAILED", "format=user");
  }

  @Test
  void refusesResidualOfUnknownEncoding() {
    Format<Contact> format =
        EMAILS.addVersion(
            2,
            JsonCodec.of(Contact.class),
            old -> new Contact(old.email(), ""),
            value -> new Email(value.email()));
    Envelope.Builder stored = createEnvelope(1, "{}").toBuilder();
    stored
        .addResidualsBuilder()
        .setVersion(2)
        .setData(ResidualData.newBuilder().setEncodingVersion(9).build().toByteString());
    assertThatThrownBy(() -> format.decode(stored.build()))
        .hasMessageContaining("encodingVersion=9");
  }

  @Test
  void refusesUnknownVersionsAndOversizedValues() {
    assertThatThrownBy(() -> TEXTS.decode(createEnvelope(2, "a")))
        .hasMessageContainingAll("UNREADABLE_VERSION", "version=2");
    assertThatThrownBy(() -> TEXTS.encode("a", States.CONTRACTED, null))
        .hasMessageContaining("NOT_ADMITTED");
    assertThatThrownBy(
            () -> TEXTS.encode("a".repeat(Limits.MAX_ENVELOPE_BYTES), States.ONLY_V1, null))
        .hasMessageContaining("LIMIT_EXCEEDED");
    assertThatThrownBy(() -> Format.define("a/b", 1, new TextCodec()))
        .hasMessageContaining("format=a/b");
    assertThatThrownBy(() -> Format.define("text", 0, new TextCodec()))
        .hasMessageContaining("version=0");
  }

  private static VersionLayout getLayout(Codec<?> codec) {
    return Format.define("user", 1, codec).getCapability().getVersions(0);
  }

  private static Envelope createEnvelope(int version, String payload) {
    return Envelope.newBuilder()
        .setVersion(version)
        .setPayload(ByteString.copyFromUtf8(payload))
        .build();
  }

  private static final class TextCodec implements Codec<String> {
    @Override
    public ByteString encode(String value) {
      return ByteString.copyFromUtf8(value);
    }

    @Override
    public String decode(ByteString payload) {
      return payload.toStringUtf8();
    }
  }
}
