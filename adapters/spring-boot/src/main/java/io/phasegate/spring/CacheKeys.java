package io.phasegate.spring;

import java.lang.reflect.Array;
import java.time.MonthDay;
import java.time.ZoneId;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.cache.interceptor.SimpleKey;

/** Turns the keys of Spring caches into text. */
final class CacheKeys {
  private CacheKeys() {}

  /** Returns whether the text of {@code key} is its {@code toString}. */
  static boolean isPlain(Object key) {
    return key instanceof CharSequence || key instanceof Number || key instanceof UUID;
  }

  /**
   * Returns a text that differs for different keys, and is the same in every process. {@code
   * toString} guarantees neither: {@code SimpleKey} joins its parameters without quotes.
   */
  static String formatComposite(@Nullable Object key) {
    if (key == null) {
      return "null";
    } else if (key instanceof Enum<?> constant) {
      return constant.getDeclaringClass().getName() + "." + constant.name();
    } else if (isPlain(key)
        || key instanceof Boolean
        || key instanceof Character
        || key instanceof Temporal
        || key instanceof TemporalAmount
        || key instanceof MonthDay
        || key instanceof ZoneId) {
      return key.getClass().getSimpleName() + ":" + key.toString().length() + ":" + key;
    } else if (key instanceof SimpleKey) {
      return "Parameters:"
          + formatComposite(new DirectFieldAccessor(key).getPropertyValue("params"));
    } else if (key instanceof List<?> elements) {
      return formatElements(elements.stream());
    } else if (key.getClass().isArray()) {
      return "Array"
          + formatElements(
              IntStream.range(0, Array.getLength(key)).mapToObj(index -> Array.get(key, index)));
    } else if (key instanceof Record) {
      DirectFieldAccessor fields = new DirectFieldAccessor(key);
      return key.getClass().getName()
          + formatElements(
              Stream.of(key.getClass().getRecordComponents())
                  .map(component -> fields.getPropertyValue(component.getName())));
    }
    throw new IllegalArgumentException(
        "a cache key has type=%s; expected a string, number, boolean, UUID, enum or java.time value, or a list, array or record of those"
            .formatted(key.getClass().getName()));
  }

  private static String formatElements(Stream<?> elements) {
    return elements.map(CacheKeys::formatComposite).collect(Collectors.joining(",", "[", "]"));
  }
}
