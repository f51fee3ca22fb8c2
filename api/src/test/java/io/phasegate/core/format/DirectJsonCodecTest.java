package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.phasegate.internal.format.json.DirectJson;
import io.phasegate.internal.format.json.DirectJsonCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the direct codec with Jackson on generated values and on corrupted payloads. */
class DirectJsonCodecTest {
  private static final ObjectMapper MAPPER = JsonCodec.DEFAULT_MAPPER;
  private static final String RARE_CHARACTERS =
      "\"\\/?\n\t\0\u001f\u007f\u0080\u00e9\u20ac\ufffd\ud83d\ude00";
  private static final long[] EXTREME_NUMBERS = {
    0, -1, Long.MAX_VALUE, Long.MIN_VALUE + 1, Integer.MIN_VALUE
  };

  /** Fails every call, so a result proves that the direct codec produced it. */
  private static final Codec<Object> NO_FALLBACK =
      new Codec<>() {
        @Override
        public ByteString encode(Object value) {
          throw new UnsupportedOperationException("value=" + value);
        }

        @Override
        public Object decode(ByteString payload) {
          throw new UnsupportedOperationException("payload=" + payload.toStringUtf8());
        }
      };

  private record Part(String name, int count, @Nullable Boolean flag) {}

  private record Sample(
      long id,
      String text,
      Orders.Status status,
      @Nullable Part part,
      List<@Nullable Part> parts) {}

  record Renamed(@JsonProperty("other") long id) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  interface Sparse {}

  record Inheriting(String name) implements Sparse {}

  record Derived(long id) {
    public long getNextId() {
      return id + 1;
    }
  }

  record Recursive(List<Recursive> children) {}

  record Fraction(double value) {}

  record Document(String json) {
    Document {
      assertThatCode(() -> JsonCodec.of(Long.class).decode(ByteString.copyFromUtf8(json)))
          .doesNotThrowAnyException();
    }
  }

  record Trimmed(String text) {
    Trimmed {
      text = text.trim();
    }
  }

  record Sorted(List<String> names) {
    Sorted {
      names.sort(null);
    }
  }

  record Wrapper(Trimmed trimmed) {}

  record Documents(Document first, Document second) {}

  private final Random random = new Random(1);
  private final Codec<Object> codec = createCodec(Sample.class);

  @Test
  void writesAndReadsTheBytesOfJackson() throws IOException {
    for (int index = 0; index < 20_000; index++) {
      Sample sample = generateSample();
      ByteString expected = ByteString.copyFrom(MAPPER.writeValueAsBytes(sample));

      assertThat(codec.encode(sample)).isEqualTo(expected);
      assertThat(codec.decode(expected)).isEqualTo(sample);
    }
  }

  @Test
  void acceptsCorruptedPayloadOnlyWithTheResultOfJackson() throws IOException {
    int acceptedCount = 0;
    for (int index = 0; index < 100_000; index++) {
      ByteString corrupted = corruptPayload(codec.encode(generateSample()));
      Object decoded;
      try {
        decoded = codec.decode(corrupted);
      } catch (UnsupportedOperationException leftToJackson) {
        continue;
      }
      acceptedCount++;
      assertThat(decoded).isEqualTo(MAPPER.readValue(corrupted.toByteArray(), Sample.class));
    }
    assertThat(acceptedCount).isBetween(25_000, 75_000);
  }

  @Test
  void reportsPayloadAsVerbatimOnlyIfItsValueEncodesToIt() throws IOException {
    DirectJsonCodec parts = (DirectJsonCodec) createCodec(Part.class);
    int verbatimCount = 0;
    for (int index = 0; index < 100_000; index++) {
      ByteString payload =
          corruptPayload(parts.encode(new Part(generateText(), (int) generateNumber(), null)));
      DirectJsonCodec.Decoded decoded;
      try {
        decoded = parts.decodeAndCompare(payload);
      } catch (UnsupportedOperationException leftToJackson) {
        continue;
      }
      if (decoded.isVerbatim()) {
        verbatimCount++;
        assertThat(MAPPER.writeValueAsBytes(decoded.value())).isEqualTo(payload.toByteArray());
      }
    }
    assertThat(verbatimCount).isGreaterThan(10_000);
  }

  @Test
  void reportsNoPayloadAsVerbatimThatConstructorOrEncodingChanges() throws IOException {
    assertThat(isVerbatim(Wrapper.class, "{'trimmed':{'text':'\u00e9'}}")).isTrue();
    assertThat(isVerbatim(Wrapper.class, "{'trimmed':{'text':' a'}}")).isFalse();
    assertThat(isVerbatim(Trimmed.class, "{'text':'\ud83d\ude00'}")).isFalse();
    assertThat(isVerbatim(Trimmed.class, "{'text':'a\\/'}")).isFalse();
    assertThat(isVerbatim(Sorted.class, "{'names':['b','a']}")).isFalse();
    assertThat(isVerbatim(Part.class, "{'name':'','count':-0,'flag':null}")).isFalse();
  }

  @Test
  void copiesValueAsEncodingAndDecodingWould() throws Exception {
    DirectJson type = ((DirectJsonCodec) codec).type();
    for (int index = 0; index < 10_000; index++) {
      Sample sample = generateSample();

      assertThat(type.copyValue(sample))
          .isEqualTo(MAPPER.readValue(codec.encode(sample).toByteArray(), Sample.class));
    }
  }

  @Test
  void handlesPayloadsAroundTheSizeOfTheReusedBuffer() throws IOException {
    Codec<Object> parts = createCodec(Part.class);
    for (int length = 4_000; length < 4_200; length++) {
      Part part = new Part("n".repeat(length), Integer.MIN_VALUE, true);
      ByteString encoded = parts.encode(part);
      codec.encode(generateSample());

      assertThat(encoded.toByteArray()).isEqualTo(MAPPER.writeValueAsBytes(part));
      assertThat(parts.decode(encoded)).isEqualTo(part);
    }
  }

  @Test
  void permitsConstructorThatUsesAnotherCodec() throws IOException {
    Codec<Object> documents = createCodec(Documents.class);
    Documents value = new Documents(new Document("123456789"), new Document("7"));

    assertThat(documents.decode(documents.encode(value))).isEqualTo(value);
  }

  @Test
  void leavesOtherFormsToJackson() throws IOException {
    ByteString reordered = ByteString.copyFromUtf8("{ \"count\": 3, \"name\": \"a\" }");
    JsonCodec<Long> numbers = JsonCodec.of(Long.class);

    assertThat(JsonCodec.of(Part.class).decode(reordered)).isEqualTo(new Part("a", 3, null));
    assertThat(numbers.decode(numbers.encode(Long.MIN_VALUE))).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void leavesCustomizedTypesToJackson() {
    assertThat(
            List.of(
                Renamed.class, Inheriting.class, Derived.class, Recursive.class, Fraction.class))
        .allSatisfy(type -> assertThat(createCodec(type)).isSameAs(NO_FALLBACK));
  }

  private static boolean isVerbatim(Class<?> type, String json) throws IOException {
    return ((DirectJsonCodec) createCodec(type))
        .decodeAndCompare(ByteString.copyFromUtf8(json.replace('\'', '"')))
        .isVerbatim();
  }

  private static Codec<Object> createCodec(Class<?> type) {
    return DirectJsonCodec.createCodec(MAPPER, MAPPER.constructType(type), NO_FALLBACK);
  }

  private ByteString corruptPayload(ByteString valid) {
    byte[] syntax = "\"\\{}[],:-0019.enu ".getBytes(StandardCharsets.US_ASCII);
    int offset = random.nextInt(valid.size());
    byte inserted =
        random.nextBoolean() ? syntax[random.nextInt(syntax.length)] : (byte) random.nextInt();
    return valid
        .substring(0, offset)
        .concat(ByteString.copyFrom(new byte[] {inserted}, 0, random.nextInt(2)))
        .concat(
            valid.substring(random.nextInt(20) == 0 ? valid.size() : offset + random.nextInt(2)));
  }

  private Sample generateSample() {
    List<@Nullable Part> parts = new ArrayList<>();
    while (random.nextBoolean()) {
      parts.add(generatePart());
    }
    return new Sample(
        generateNumber(),
        generateText(),
        random.nextBoolean() ? Orders.Status.OPEN : Orders.Status.REFUNDED,
        generatePart(),
        parts);
  }

  private @Nullable Part generatePart() {
    Boolean flag = random.nextInt(3) == 0 ? null : random.nextBoolean();
    return random.nextInt(4) == 0 ? null : new Part(generateText(), (int) generateNumber(), flag);
  }

  private long generateNumber() {
    return random.nextInt(4) == 0
        ? EXTREME_NUMBERS[random.nextInt(EXTREME_NUMBERS.length)]
        : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private String generateText() {
    StringBuilder text = new StringBuilder();
    for (int remaining = random.nextInt(40); remaining > 0; remaining--) {
      if (random.nextInt(30) == 0) {
        int start = random.nextInt(RARE_CHARACTERS.length() - 1);
        text.append(RARE_CHARACTERS, start, start + 1 + random.nextInt(2));
      } else {
        text.append((char) random.nextInt(' ', '\\'));
      }
    }
    return text.toString();
  }
}
