package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import com.google.protobuf.StringValue;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.phasegate.internal.format.json.JsonTrees;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A conversion preserves what is stored or fails, and a write stores only what decodes. */
@SuppressWarnings("JavaUtilDate")
class StoredValueTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Legacy(
      int count,
      double ratio,
      JsonNode tree,
      Map<String, Object> map,
      Set<String> tags,
      Date time,
      UUID id,
      @JsonAlias("title") String name) {}

  record Cart(List<String> items) {
    public boolean isEmpty() {
      return items == null || items.isEmpty();
    }
  }

  record Link(Link next) {}

  record Mixed(Map<String, String> attributes, BigInteger serial) {}

  record Named(String name) {}

  static final class ReadOnly {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String id;
  }

  static final class WithoutCreator {
    public final String name;

    WithoutCreator(String name, int length) {
      this.name = name.substring(length);
    }
  }

  private static final Format<Legacy> LEGACY =
      Upgrade.of(Legacy.class, Legacy.class, old -> old, value -> value).newBuild();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'tree':{'amount':1.123456789012345678},'map':{'amount':12345678901234567.89}}",
        "{'tree':[19.90,1e400],'ratio':5}",
        "{'ratio':0.10000000000000001,'count':'7'}",
        "{'tags':['b','c','a'],'undeclared':null}",
        "{'time':'2024-05-06T09:08:09.123+02:00'}",
        "{'id':'0A0B0C0D-0000-4000-8000-000000000000','title':'a'}"
      })
  void restoresPayloadInRollback(String payload) throws IOException {
    Envelope stored = createEnvelope(payload);
    Envelope restored = LEGACY.convert(LEGACY.convert(stored, States.SWITCHED), States.EXPANDED);
    JsonTrees trees = new JsonTrees(new JsonFactory());
    assertThat(trees.decode(restored.getPayload())).isEqualTo(trees.decode(stored.getPayload()));
    assertThat(restored.getResidualsList()).isEmpty();
  }

  @Test
  void keepsUntypedDecimalAfterContract() {
    Envelope stored =
        createEnvelope("{'tree':1.123456789012345678,'map':{'a':12345678901234567.89,'b':0.5}}");
    Legacy value = LEGACY.decode(LEGACY.convertForStaging(stored, States.CONTRACTED));
    assertThat(value.tree().decimalValue()).isEqualTo("1.123456789012345678");
    assertThat(value.map())
        .isEqualTo(Map.of("a", new BigDecimal("12345678901234567.89"), "b", 0.5));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "count|{'count':null}",
        "optedOut|{'optedOut':true}",
        "ratio|{'ratio':1.123456789012345678}",
        "ratio|{'ratio':9007199254740993}",
        "tags|{'tags':['a','a']}",
        "time|{'time':'2024-05-06T07:08:09.123456Z'}"
      })
  void refusesToConvertPayloadThatDecodingChanges(String field, String payload) {
    Envelope stored = createEnvelope(payload);
    assertThat(LEGACY.decode(stored)).isNotNull();
    assertThatThrownBy(() -> LEGACY.convert(stored, States.SWITCHED))
        .hasMessageContainingAll("CONVERSION_FAILED", "field=" + field);
    assertThatThrownBy(() -> LEGACY.convertForStaging(stored, States.CONTRACTED))
        .hasMessageContainingAll("CONVERSION_FAILED", "field=" + field);
  }

  @Test
  void refusesToStageRecordForWhichDownThrows() {
    Format<Named> format =
        Upgrade.of(
                Named.class,
                Named.class,
                old -> old,
                value -> {
                  if ("unconvertible".equals(value.name())) {
                    throw new IllegalArgumentException("name is unconvertible");
                  }
                  return new Named("");
                })
            .newBuild();
    assertThat(format.convertForStaging(createEnvelope("{'name':'a'}"), States.CONTRACTED))
        .isEqualTo(createEnvelope("{'name':'a'}").toBuilder().setVersion(2).build());
    assertThatThrownBy(
            () ->
                format.convertForStaging(
                    createEnvelope("{'name':'unconvertible'}"), States.CONTRACTED))
        .hasMessageContainingAll("CONVERSION_FAILED", "name is unconvertible");
  }

  @Test
  void readsRecordWithDerivedProperty() {
    Format<Cart> format = Format.define("cart", 1, JsonCodec.of(Cart.class));
    assertThat(format.decode(format.encode(new Cart(List.of("a")), States.ONLY_V1, null)))
        .isEqualTo(new Cart(List.of("a")));
  }

  @Test
  void refusesToWriteValueThatDoesNotDecode() {
    checkWriteRefused(JsonCodec.of(Mixed.class), new Mixed(Map.of(), BigInteger.TWO.pow(4096)));
    checkWriteRefused(JsonCodec.of(Mixed.class), new Mixed(Map.of("a\ud800", ""), null));
    checkWriteRefused(JsonCodec.of(Mixed.class), new Mixed(Map.of("k".repeat(50_001), ""), null));
    checkWriteRefused(JsonCodec.of(Cart.class, new ObjectMapper()), new Cart(List.of()));
    checkWriteRefused(
        JsonCodec.of(Link.class),
        Stream.iterate(new Link(null), Link::new).skip(1000).findFirst().orElseThrow());
    ReadOnly readOnly = new ReadOnly();
    readOnly.id = "a";
    checkWriteRefused(JsonCodec.of(ReadOnly.class), readOnly);
    record Prefixed(String name) {
      Prefixed {
        name = "prefix" + name;
      }
    }
    checkWriteRefused(JsonCodec.of(Prefixed.class), new Prefixed("a"));
    Value nested = Value.newBuilder().setBoolValue(true).build();
    for (int depth = 0; depth < 34; depth++) {
      nested =
          Value.newBuilder().setStructValue(Struct.newBuilder().putFields("a", nested)).build();
    }
    checkWriteRefused(ProtobufCodec.of(Value.getDefaultInstance()), nested);
    checkWriteRefused(
        ProtobufCodec.of(StringValue.getDefaultInstance()), StringValue.of("a\ud800"));
  }

  @Test
  void refusesVersionWhoseTypeNeverDecodes() {
    Format<Named> format = Format.define("record", 1, JsonCodec.of(Named.class));
    assertThatThrownBy(
            () ->
                format.addVersion(
                    2,
                    JsonCodec.of(WithoutCreator.class),
                    old -> new WithoutCreator("", 0),
                    value -> new Named(value.name)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "version=2", "WithoutCreator");
    assertThatThrownBy(
            () ->
                format.addVersion(
                    2,
                    JsonCodec.of(Cart.class, new ObjectMapper()),
                    old -> new Cart(List.of()),
                    value -> new Named("")))
        .hasMessageContainingAll("INVALID_ARGUMENT", "version=2", "\"empty\"");
  }

  @Test
  void restoresUnknownProtobufFieldAndRefusesTruncatedInteger() {
    Format<Int64Value> format =
        Upgrade.of(
                ProtobufCodec.of(Int32Value.getDefaultInstance()),
                ProtobufCodec.of(Int64Value.getDefaultInstance()),
                old -> Int64Value.of(old.getValue()),
                value -> Int32Value.of((int) value.getValue()))
            .newBuild();
    Envelope stored = createEnvelope(ByteString.fromHex("0801482a"));
    assertThat(format.convert(format.convert(stored, States.SWITCHED), States.EXPANDED))
        .isEqualTo(stored);
    Int64Value edited = format.decode(stored).toBuilder().setValue(2).build();
    assertThat(format.convert(format.encode(edited, States.SWITCHED, stored), States.EXPANDED))
        .isEqualTo(createEnvelope(ByteString.fromHex("0802482a")));
    assertThatThrownBy(
            () ->
                format.convert(
                    createEnvelope(Int64Value.of(1L << 40).toByteString()), States.SWITCHED))
        .hasMessageContainingAll("CONVERSION_FAILED", "field=value");
  }

  @Test
  void prefersDeclaredOneofMemberToOneStoredAsUnknownField() throws Exception {
    String file =
        "name: 'payment.proto' syntax: 'proto3' message_type {name: 'Payment' oneof_decl {name: 'method'} field {name: 'card' number: 1 type: TYPE_STRING oneof_index: 0}";
    Message oldType = GeneratedProtobufTypesTest.defineType(file + "}");
    Message newType =
        GeneratedProtobufTypesTest.defineType(
            file + " field {name: 'iban' number: 2 type: TYPE_STRING oneof_index: 0}}");
    Format<Message> format =
        Upgrade.of(
                ProtobufCodec.of(oldType),
                ProtobufCodec.of(newType),
                old -> GeneratedProtobufTypesTest.reparseMessage(old, newType, true),
                value -> GeneratedProtobufTypesTest.reparseMessage(value, oldType, true))
            .newBuild();
    ByteString card = ByteString.fromHex("0a0163");
    ByteString iban = ByteString.fromHex("120178");
    assertThat(format.decode(createEnvelope(iban)).toByteString()).isEqualTo(iban);
    assertThat(format.decode(createEnvelope(card.concat(iban))).toByteString()).isEqualTo(card);
    assertThat(format.encode(newType, States.EXPANDED, createEnvelope(iban)))
        .isEqualTo(createEnvelope(ByteString.EMPTY));
  }

  @Test
  void refusesOpaquePayloadThatEncodesDifferentlyUnlessCodecAcceptsIt() {
    class TrimmingCodec implements Codec<String> {
      @Override
      public ByteString encode(String value) {
        return ByteString.copyFromUtf8(value);
      }

      @Override
      public String decode(ByteString payload) {
        return payload.toStringUtf8().strip();
      }
    }
    class PaddedCodec extends TrimmingCodec {
      @Override
      public boolean isEquivalent(ByteString stored, ByteString encoded) {
        return decode(stored).equals(decode(encoded));
      }
    }
    Converter<String, String> identity =
        Converter.<String, String>of(text -> text).declareLossless();
    Function<Codec<String>, Envelope> converter =
        codec ->
            Format.define("text", 1, codec)
                .addVersion(2, codec, identity, identity)
                .convert(createEnvelope("text "), States.SWITCHED);
    assertThatThrownBy(() -> converter.apply(new TrimmingCodec()))
        .hasMessageContainingAll("CONVERSION_FAILED", "isEquivalent");
    assertThat(converter.apply(new PaddedCodec()).getPayload().toStringUtf8()).isEqualTo("text");
  }

  private static <T> void checkWriteRefused(Codec<T> codec, T value) {
    Format<T> format = Format.define("record", 1, codec);
    assertThatThrownBy(() -> format.encode(value, States.ONLY_V1, null))
        .hasMessageContaining("CONVERSION_FAILED");
  }

  private static Envelope createEnvelope(String payload) {
    return createEnvelope(ByteString.copyFromUtf8(payload.replace('\'', '"')));
  }

  private static Envelope createEnvelope(ByteString payload) {
    return Envelope.newBuilder().setVersion(1).setPayload(payload).build();
  }

  @Test
  void stagesNoRecordThatContradictsALosslessDeclaration() {
    record OldAddress(String zip) {}
    record Address(int zip) {}
    Format<OldAddress> oldBuild = Format.define("record", 1, JsonCodec.of(OldAddress.class));
    Format<Address> newBuild =
        oldBuild.addVersion(
            2,
            JsonCodec.of(Address.class),
            Converter.<OldAddress, Address>of(old -> new Address(Integer.parseInt(old.zip())))
                .declareLossless(),
            Converter.of(address -> new OldAddress(Integer.toString(address.zip()))));
    Envelope stored = oldBuild.encode(new OldAddress("02134"), States.ONLY_V1, null);

    assertThatThrownBy(() -> newBuild.convertForStaging(stored, States.CONTRACTED))
        .hasMessageContaining("is declared lossless but loses field=[zip]");
  }
}
