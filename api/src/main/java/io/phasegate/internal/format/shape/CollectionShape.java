package io.phasegate.internal.format.shape;

import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.identity.Layouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A type with any number of elements of one shape. */
public sealed interface CollectionShape extends Shape {
  Shape element();

  @Override
  default boolean hasExactEquals() {
    return element().hasExactEquals();
  }

  /** Returns whether elements have an identity. Otherwise the collection is restored as a unit. */
  boolean isKeyed();

  /** Returns a new map from path segment to element, in iteration order. Requires a key. */
  Map<String, Object> toEntries(Object collection);

  Object fromEntries(Map<String, Object> entries);

  /** A JSON object with arbitrary property names. */
  record MapShape(
      Codec<Object> codec,
      Shape element,
      Function<Object, String> keyEncoder,
      Function<Map<String, Object>, Object> factory)
      implements CollectionShape {
    @Override
    public boolean isKeyed() {
      return true;
    }

    @Override
    public Map<String, Object> toEntries(Object collection) {
      Map<String, Object> entries = new LinkedHashMap<>();
      ((Map<?, ?>) collection).forEach((key, value) -> entries.put(keyEncoder.apply(key), value));
      return entries;
    }

    @Override
    public Object fromEntries(Map<String, Object> entries) {
      return factory.apply(entries);
    }
  }

  /** A list, set, array or repeated field, whose elements are identified by {@code key}. */
  record ListShape(
      Codec<Object> codec,
      Shape element,
      @Nullable Supplier<StructShape.Field> key,
      Function<List<Object>, Object> factory)
      implements CollectionShape {
    /** Starts a path segment that names the key of the list's elements. */
    public static final String KEY_PREFIX = "#key=";

    /** Names no field, so all keys are equal and the elements are identified by their order. */
    public static final String INDEX_KEY_SEGMENT = KEY_PREFIX;

    @Override
    public boolean isKeyed() {
      return key != null;
    }

    /** Returns this shape with the key that {@code segment} names, or null if it names none. */
    public @Nullable ListShape findKeyedShape(String segment) {
      if (segment.equals(INDEX_KEY_SEGMENT)) {
        StructShape.Field absentKey = new StructShape.Field("", element, value -> null, "");
        return new ListShape(codec, element, () -> absentKey, factory);
      }
      StructShape.Field field =
          segment.startsWith(KEY_PREFIX) && element instanceof StructShape struct
              ? struct.findField(segment.substring(KEY_PREFIX.length()))
              : null;
      return field == null ? null : new ListShape(codec, element, () -> field, factory);
    }

    @Override
    public Map<String, Object> toEntries(Object collection) {
      StructShape.Field keyField = Objects.requireNonNull(key).get();
      Map<String, Object> entries = new LinkedHashMap<>();
      Map<String, Integer> duplicateCounts = new HashMap<>();
      for (Object value : getElements(collection)) {
        String segment = hashKey(keyField, value);
        if (entries.containsKey(segment)) {
          segment += "." + duplicateCounts.merge(segment, 1, Integer::sum);
        }
        entries.put(segment, value);
      }
      return entries;
    }

    @Override
    public Object fromEntries(Map<String, Object> entries) {
      return factory.apply(new ArrayList<>(entries.values()));
    }

    public static Collection<?> getElements(Object collection) {
      return collection instanceof Object[] array
          ? Arrays.asList(array)
          : (Collection<?>) collection;
    }

    /** Both versions have the key, so a residual must not keep it after the element is erased. */
    public static String hashKey(StructShape.Field keyField, @Nullable Object element) {
      Object key = element == null ? null : keyField.getter().apply(element);
      if (key == null) {
        return "null";
      }
      try {
        String text =
            key instanceof String || key instanceof Number
                ? key.toString()
                : keyField.shape().codec().encode(key).toString(StandardCharsets.ISO_8859_1);
        return hashKeyText(text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    public static String hashKeyText(String text) {
      return Long.toHexString(Layouts.hashText(text));
    }
  }
}
