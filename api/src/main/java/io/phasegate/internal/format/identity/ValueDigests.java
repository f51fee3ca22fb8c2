package io.phasegate.internal.format.identity;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.merge.StoredNotations;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Hashes decoded values by content. A digest does not depend on class names, field order, the
 * iteration order of maps and sets, or a codec's nonce. Pinned converter identities depend on it.
 */
public final class ValueDigests {
  /** The field name in a message about a value that has no fields. */
  public static final String WHOLE_VALUE = "<value>";

  private static final int MAX_REFLECTION_DEPTH = 16;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final Set<Class<?>> IMMUTABLE_TYPES =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class);

  private static final ClassValue<Boolean> IMMUTABILITY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return isImmutable(type, new HashSet<>());
        }
      };

  private ValueDigests() {}

  /** Returns whether no code can modify {@code value} or anything that it contains. */
  public static boolean isImmutable(Object value) {
    return isImmutableType(value.getClass());
  }

  public static boolean isImmutableType(Class<?> type) {
    return IMMUTABILITY.get(type);
  }

  private static boolean isImmutable(Class<?> type, Set<Class<?>> visitedTypes) {
    if (type.isRecord()) {
      return !visitedTypes.add(type)
          || Arrays.stream(type.getRecordComponents())
              .allMatch(component -> isImmutable(component.getType(), visitedTypes));
    }
    return type.isPrimitive()
        || type.isEnum()
        || IMMUTABLE_TYPES.contains(type)
        || type.getPackageName().equals("java.time")
        || Message.class.isAssignableFrom(type);
  }

  /** Returns one digest for each field of a struct, or a single digest for any other shape. */
  public static long[] computeFieldDigests(Shape shape, Object value) {
    if (!(shape instanceof StructShape struct)) {
      return new long[] {computeDigest(shape, value)};
    }
    long[] digests = new long[struct.getStateFields().size()];
    int index = 0;
    for (StructShape.Field field : struct.getStateFields()) {
      digests[index++] = computeDigest(field.shape(), field.getter().apply(value));
    }
    return digests;
  }

  /** Returns the first field in which two results of {@link #computeFieldDigests} differ. */
  public static Optional<String> findDifferingField(Shape shape, long[] first, long[] second) {
    int index = Arrays.mismatch(first, second);
    if (index < 0) {
      return Optional.empty();
    }
    return Optional.of(
        shape instanceof StructShape struct
            ? struct.getStateFields().get(index).name()
            : WHOLE_VALUE);
  }

  public static long computeDigest(Shape shape, @Nullable Object value) {
    return computeDigest(shape, value, /* ignoresNotation= */ false);
  }

  /** Returns a digest that also holds for the value that a store returns. */
  public static long computeStoredDigest(Shape shape, @Nullable Object value) {
    return computeDigest(shape, value, /* ignoresNotation= */ true);
  }

  private static long computeDigest(Shape shape, @Nullable Object value, boolean ignoresNotation) {
    if (value == null) {
      return 0;
    }
    if (shape instanceof StructShape struct) {
      if (struct.isComparedAsTree()) {
        return hashEncoding(shape.codec(), value);
      }
      long digest =
          value instanceof Message message && !message.getUnknownFields().asMap().isEmpty()
              ? hashScalar(message.getUnknownFields().toByteString())
              : 1;
      for (StructShape.Field field : struct.getStateFields()) {
        Object fieldValue = field.getter().apply(value);
        if (fieldValue != null) {
          digest +=
              combineDigests(
                  field.name().hashCode(),
                  computeDigest(field.shape(), fieldValue, ignoresNotation));
        }
      }
      return digest;
    }
    if (shape instanceof CollectionShape collection) {
      return hashElements(
          value, element -> computeDigest(collection.element(), element, ignoresNotation));
    }
    return value instanceof String || IMMUTABLE_TYPES.contains(value.getClass())
        ? hashScalar(ignoresNotation ? StoredNotations.normalizeScalar(value) : value)
        : hashEncoding(shape.codec(), value);
  }

  @SuppressWarnings("JavaUtilDate") // Applications store this type.
  private static long hashScalar(Object value) {
    if (value instanceof Long || value instanceof Integer) {
      return combineDigests(1, ((Number) value).longValue());
    }
    if (value instanceof Double number) {
      return combineDigests(1, Double.doubleToLongBits(number));
    }
    if (value instanceof Date date) {
      return combineDigests(1, date.getTime());
    }
    return hashBytes(
        value instanceof ByteString bytes
            ? bytes.toByteArray()
            : value.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static long hashBytes(byte[] bytes) {
    long digest = bytes.length + 1L;
    int index = 0;
    for (; index <= bytes.length - Long.BYTES; index += Long.BYTES) {
      digest = combineDigests(digest, (long) LONGS.get(bytes, index));
    }
    long tail = 0;
    for (; index < bytes.length; index++) {
      tail = (tail << Byte.SIZE) | (bytes[index] & 0xff);
    }
    return combineDigests(digest, tail);
  }

  private static long hashEncoding(Codec<Object> codec, Object value) {
    if (value instanceof Map || value instanceof Collection || value instanceof JsonNode) {
      return hashByReflection(value, 0);
    }
    try {
      ByteString encoding = codec.encode(value);
      boolean isRepeatable =
          value instanceof Enum
              || value instanceof EnumValueDescriptor
              || encoding.equals(codec.encode(value));
      return isRepeatable ? hashScalar(encoding) : hashByReflection(value, 0);
    } catch (IOException | RuntimeException encodedOnlyByItsParent) {
      return hashByReflection(value, 0);
    }
  }

  private static long hashElements(Object container, ToLongFunction<@Nullable Object> hashElement) {
    long digest = 1;
    if (container instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        digest +=
            combineDigests(
                hashByReflection(entry.getKey(), 0), hashElement.applyAsLong(entry.getValue()));
      }
    } else if (container instanceof Set<?> set) {
      for (Object element : set) {
        digest += combineDigests(1, hashElement.applyAsLong(element));
      }
    } else if (container instanceof Collection<?> collection) {
      for (Object element : collection) {
        digest = combineDigests(digest, hashElement.applyAsLong(element));
      }
    } else {
      for (int index = 0; index < Array.getLength(container); index++) {
        digest = combineDigests(digest, hashElement.applyAsLong(Array.get(container, index)));
      }
    }
    return digest;
  }

  /** Hashes a value that has no shape, or whose encoding differs between calls. */
  private static long hashByReflection(@Nullable Object value, int depth) {
    if (value == null || depth > MAX_REFLECTION_DEPTH) {
      return 0;
    }
    if (IMMUTABLE_TYPES.contains(value.getClass())) {
      return hashScalar(value);
    }
    if (value instanceof Map || value instanceof Collection || value.getClass().isArray()) {
      return hashElements(value, element -> hashByReflection(element, depth + 1));
    }
    if (value instanceof Optional<?> optional) {
      return combineDigests(1, hashByReflection(optional.orElse(null), depth + 1));
    }
    if (value instanceof EnumValueDescriptor constant) {
      return hashScalar(constant.getNumber());
    }
    if (value instanceof JsonNode node && node.isContainerNode()) {
      return hashByReflection(
          node.isArray()
              ? StreamSupport.stream(node.spliterator(), false).toList()
              : node.properties().stream()
                  .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
          depth);
    }
    if (value instanceof Enum<?> constant) {
      return hashScalar(constant.name());
    }
    if (value instanceof JsonNode
        || value instanceof ByteString
        || value instanceof Date
        || value.getClass().getPackageName().equals("java.time")) {
      return hashScalar(value);
    }
    if (value instanceof MessageLite message) {
      return hashScalar(message.toByteString());
    }
    return hashInstanceFields(value, depth);
  }

  private static long hashInstanceFields(Object value, int depth) {
    long digest = 1;
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && !field.isSynthetic()
            && field.trySetAccessible()) {
          try {
            digest +=
                combineDigests(
                    field.getName().hashCode(), hashByReflection(field.get(value), depth + 1));
          } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot read field=" + field, e);
          }
        }
      }
    }
    return digest;
  }

  public static long combineDigests(long first, long second) {
    long mixed = (first * 0x9e3779b97f4a7c15L + second) * 0xbf58476d1ce4e5b9L;
    return mixed ^ (mixed >>> 31);
  }
}
