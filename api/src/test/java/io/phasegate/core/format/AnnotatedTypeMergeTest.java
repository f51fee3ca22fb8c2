package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonManagedReference;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each type has a text "hidden" that down erases, and a text "before" that the old build edits. */
@SuppressWarnings("JavaUtilDate")
class AnnotatedTypeMergeTest {
  static class Invoice {
    public BigDecimal total;
    public String name;
    public String memo;
  }

  static final class Extensible {
    private final Map<String, Object> properties = new HashMap<>();
    public int count;

    @JsonAnyGetter
    public Map<String, Object> getProperties() {
      return properties;
    }

    @JsonAnySetter
    public void putProperty(String name, Object value) {
      properties.put(name, value);
    }
  }

  @JsonDeserialize(builder = Built.Builder.class)
  static final class Built {
    public final String name;
    public final String memo;

    private Built(Builder builder) {
      name = builder.name;
      memo = builder.memo;
    }

    @JsonPOJOBuilder
    static final class Builder {
      public String name;
      public String memo;

      Built build() {
        return new Built(this);
      }
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
  interface Open {}

  record Note(String name, String memo) implements Open {}

  record Pair(String name, String memo) {}

  record External(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "kind")
          @JsonSubTypes(@JsonSubTypes.Type(value = Pair.class, name = "pair"))
          Object body) {}

  record Wrapper(@JsonValue Map<String, String> entries) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Wrapper {}
  }

  record Untyped(JsonNode tree, Object value) {}

  @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
  static final class Cyclic extends Invoice {
    public Cyclic next;
  }

  static final class Parent {
    @JsonManagedReference public Child child;
  }

  static final class Child extends Invoice {
    @JsonBackReference public Parent parent;
  }

  static final class NonceAdder extends StdConverter<String, String> {
    @Override
    public String convert(String text) {
      return UUID.randomUUID() + ":" + text;
    }
  }

  static final class NonceRemover extends StdConverter<String, String> {
    @Override
    public String convert(String text) {
      return text.substring(text.indexOf(':') + 1);
    }
  }

  record Encrypted(
      @JsonSerialize(converter = NonceAdder.class) @JsonDeserialize(converter = NonceRemover.class)
          String name,
      @JsonSerialize(converter = NonceAdder.class) @JsonDeserialize(converter = NonceRemover.class)
          String memo) {}

  record Grouped(Set<Invoice> invoices, String name, String memo) {}

  static Stream<Arguments> listCases() {
    String texts = "'name':'before','memo':'hidden'";
    return Stream.of(
        Arguments.of(Invoice.class, "{'total':19.90," + texts + "}"),
        Arguments.of(Extensible.class, "{'count':1," + texts + "}"),
        Arguments.of(Built.class, "{" + texts + "}"),
        Arguments.of(Open.class, "{'@c':'.AnnotatedTypeMergeTest$Note'," + texts + "}"),
        Arguments.of(External.class, "{'kind':'pair','body':{" + texts + "}}"),
        Arguments.of(Wrapper.class, "{" + texts + "}"),
        Arguments.of(Untyped.class, "{'tree':{" + texts + "},'value':{'a':{" + texts + "}}}"),
        Arguments.of(Cyclic.class, "{'@id':1,'next':{'@id':2,'next':1," + texts + "}}"),
        Arguments.of(Parent.class, "{'child':{" + texts + "}}"),
        Arguments.of(Encrypted.class, "{" + texts + "}"),
        Arguments.of(
            Grouped.class,
            "{'invoices':[{'total':1.0},{'total':2.0},{'total':3.0}]," + texts + "}"));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  <T> void keepsHiddenFieldBesideAnEdit(Class<T> type, String json) {
    for (JsonCodec<T> codec : List.of(JsonCodec.of(type), JsonCodec.of(type, new ObjectMapper()))) {
      Upgrade<T, T> upgrade =
          Upgrade.of(codec, codec, old -> old, value -> eraseHiddenText(codec, value));
      String edited = json.replace("before", "after");
      assertThat(
              upgrade.readAfterEdit(
                  decodeText(codec, json), decodeText(codec, edited.replace("hidden", ""))))
          .usingRecursiveComparison()
          .isEqualTo(decodeText(codec, edited));
    }
  }

  @Test
  void keepsWhatTheOldVersionsCodecRoundsOrOmits() {
    record Old(
        String name, @JsonFormat(pattern = "yyyy-MM-dd") Date time, @JsonIgnore String memo) {}
    record New(String name, Date time, String memo) {}
    Upgrade<Old, New> upgrade =
        Upgrade.of(
            Old.class,
            New.class,
            old -> new New(old.name(), old.time(), old.memo()),
            value -> new Old(value.name(), value.time(), value.memo()));
    assertThat(
            upgrade.readAfterEdit(
                new New("a", new Date(1234), "rent"), new Old("b", new Date(0), null)))
        .isEqualTo(new New("b", new Date(1234), "rent"));
  }

  @Test
  void keepsFieldsThatAreValidOnlyTogetherWhenAnEditInvalidatesAnother() {
    record Old(int total) {}
    record New(int total, Integer latitude, int discount, Integer longitude) {
      New {
        if ((discount != 0 && discount > total) || (latitude == null) != (longitude == null)) {
          throw new IllegalArgumentException("the fields are inconsistent");
        }
      }
    }
    Upgrade<Old, New> upgrade =
        Upgrade.of(
            Old.class,
            New.class,
            old -> new New(old.total(), null, 0, null),
            value -> new Old(value.total()));
    assertThat(upgrade.readAfterEdit(new New(10, 59, 8, 11), new Old(5)))
        .isEqualTo(new New(5, 59, 0, 11));
  }

  @Test
  void convertsWithOpaqueCodecThatUsesANonce() {
    Codec<Pair> codec =
        new Codec<>() {
          @Override
          public ByteString encode(Pair value) {
            return ByteString.copyFromUtf8(
                "nonce" + UUID.randomUUID() + ":" + value.name() + ":" + value.memo());
          }

          @Override
          public Pair decode(ByteString payload) {
            String[] parts = payload.toStringUtf8().split(":", -1);
            return new Pair(parts[1], parts[2]);
          }
        };
    Converter<Pair, Pair> identity = Converter.<Pair, Pair>of(value -> value).declareLossless();
    Format<Pair> format = Format.define("pair", 1, codec).addVersion(2, codec, identity, identity);
    Envelope migrated =
        format.convert(format.encode(new Pair("a", "b"), States.ONLY_V1, null), States.SWITCHED);
    assertThat(format.decode(migrated)).isEqualTo(new Pair("a", "b"));
    assertThat(migrated.getResidualsList()).isEmpty();
  }

  private static <T> T eraseHiddenText(Codec<T> codec, T value) {
    try {
      return codec.decode(
          ByteString.copyFromUtf8(codec.encode(value).toStringUtf8().replace("hidden", "")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T decodeText(Codec<T> codec, String json) {
    try {
      return codec.decode(ByteString.copyFromUtf8(json.replace('\'', '"')));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
