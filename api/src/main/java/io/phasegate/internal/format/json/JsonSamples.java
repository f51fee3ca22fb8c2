package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.JavaType;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Comparator;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Fixed values whose encodings describe a serializer. Extended fingerprints depend on them. */
final class JsonSamples {
  private static final Instant INSTANT = Instant.parse("2001-11-23T16:45:56.123456789Z");
  private static final int MAX_DEPTH = 3;

  @SuppressWarnings("JavaUtilDate") // Applications store these types.
  private static final List<Object> SCALARS =
      List.of(
          "Sample 1",
          true,
          'c',
          (byte) 12,
          (short) 1234,
          123_456,
          1_234_567_890_123L,
          1.25f,
          1234.5625,
          new BigDecimal("1234.56780"),
          new BigInteger("123456789012345678901"),
          new byte[] {-5, -1, 0, 1},
          new char[] {'a', 'b'},
          new UUID(0x0123456789abcdefL, 0x1122334455667788L),
          Date.from(INSTANT),
          GregorianCalendar.from(INSTANT.atZone(ZoneOffset.UTC)),
          INSTANT,
          INSTANT.atOffset(ZoneOffset.ofHours(2)),
          INSTANT.atZone(ZoneOffset.ofHours(2)),
          LocalDateTime.ofInstant(INSTANT, ZoneOffset.UTC),
          LocalDate.ofInstant(INSTANT, ZoneOffset.UTC),
          LocalTime.ofInstant(INSTANT, ZoneOffset.UTC),
          Duration.ofMillis(90_500));

  private JsonSamples() {}

  /** Returns null if {@code type} has no sample. A bean has none: its defaults may be random. */
  static @Nullable Object findSample(JavaType type) {
    if (type.hasRawClass(List.class) || type.hasRawClass(Set.class)) {
      Object element = findSample(type.getContentType());
      if (element == null) {
        return null;
      }
      return type.hasRawClass(Set.class) ? Set.of(element) : List.of(element);
    }
    if (type.hasRawClass(Map.class)) {
      Object key = findSample(type.getKeyType());
      Object value = findSample(type.getContentType());
      return key == null || value == null ? null : Map.of(key, value);
    }
    return findSample(type.getRawClass(), 0);
  }

  private static @Nullable Object findSample(Class<?> type, int depth) {
    if (type.isEnum()) {
      return Arrays.stream(type.getEnumConstants())
          .min(Comparator.comparing(constant -> ((Enum<?>) constant).name()))
          .orElse(null);
    }
    if (type.isRecord() && depth < MAX_DEPTH) {
      return createRecord(type, depth);
    }
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    return SCALARS.stream()
        .filter(
            sample ->
                sample.getClass() == (type == Calendar.class ? GregorianCalendar.class : boxedType))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Object createRecord(Class<?> type, int depth) {
    Class<?>[] componentTypes =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> constructor = type.getDeclaredConstructor(componentTypes);
      constructor.setAccessible(true);
      return constructor.newInstance(
          Arrays.stream(componentTypes)
              .map(component -> findSample(component, depth + 1))
              .toArray());
    } catch (ReflectiveOperationException sampleRejected) {
      return null;
    }
  }
}
