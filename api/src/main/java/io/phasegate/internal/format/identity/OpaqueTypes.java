package io.phasegate.internal.format.identity;

import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Message;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.ProtobufCodec;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.shape.StructuredCodec;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the type of an opaque codec's values, so that its converters can be run on samples. */
final class OpaqueTypes {
  private OpaqueTypes() {}

  /**
   * Returns a version from which to generate samples for {@code opaque}. Its codec is one that the
   * opaque codec wraps, or JSON for the class that the opaque codec declares or holds.
   */
  static Optional<Version> findSampleSource(Version opaque) {
    Stream<Object> decodedTypes =
        Arrays.stream(opaque.codec().getClass().getMethods())
            .filter(method -> method.getName().equals("decode") && !method.isBridge())
            .<Object>map(Method::getReturnType);
    return Stream.concat(decodedTypes, listFieldValues(opaque.codec()))
        .flatMap(candidate -> createSampleSource(opaque, candidate).stream())
        .findFirst();
  }

  private static Stream<Object> listFieldValues(Object codec) {
    return Stream.<Class<?>>iterate(codec.getClass(), Objects::nonNull, Class::getSuperclass)
        .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
        .filter(field -> !Modifier.isStatic(field.getModifiers()) && field.trySetAccessible())
        .sorted(Comparator.comparing(Field::getName))
        .map(field -> readField(field, codec));
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read field=" + field, e);
    }
  }

  private static Optional<Version> createSampleSource(Version opaque, @Nullable Object candidate) {
    try {
      if (candidate instanceof StructuredCodec<?> codec) {
        return Optional.of(Version.create(opaque.number(), codec));
      }
      if (candidate instanceof Class<?> type && type != Object.class && !type.isInterface()) {
        Codec<?> codec =
            Message.class.isAssignableFrom(type)
                ? ProtobufCodec.of(
                    (Message) type.getMethod("getDefaultInstance").invoke(null),
                    ExtensionRegistry.getEmptyRegistry())
                : JsonCodec.of(type);
        return Optional.of(Version.create(opaque.number(), codec));
      }
    } catch (ReflectiveOperationException | RuntimeException unsupportedType) {
      // The next candidate may be supported.
    }
    return Optional.empty();
  }
}
