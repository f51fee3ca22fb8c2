package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.google.protobuf.ByteString;
import io.phasegate.core.format.Codec;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes and decodes plain records with {@link DirectJson}, and leaves every other input and every
 * failure to {@code fallback}, so the results are Jackson's.
 */
public record DirectJsonCodec(DirectJson type, Codec<Object> fallback) implements Codec<Object> {
  private static final Map<Type, DirectJson> SCALARS =
      Map.of(
          String.class, DirectJson.Scalar.STRING,
          long.class, DirectJson.Scalar.LONG,
          Long.class, DirectJson.Scalar.LONG,
          int.class, DirectJson.Scalar.INTEGER,
          Integer.class, DirectJson.Scalar.INTEGER,
          boolean.class, DirectJson.Scalar.BOOLEAN,
          Boolean.class, DirectJson.Scalar.BOOLEAN);

  /** {@code isVerbatim} is true only if {@code value} encodes to the bytes that were decoded. */
  public record Decoded(Object value, boolean isVerbatim) {}

  /**
   * Returns {@code fallback} if {@code type} is unsupported. {@code mapper} has default settings.
   */
  public static Codec<Object> createCodec(
      ObjectMapper mapper, JavaType type, Codec<Object> fallback) {
    try {
      return new DirectJsonCodec(describeType(mapper, type, new HashSet<>()), fallback);
    } catch (IOException | NoSuchMethodException unsupportedType) {
      return fallback;
    }
  }

  @Override
  public ByteString encode(Object value) throws IOException {
    try (JsonBuffer output = JsonBuffer.openBuffer(ByteString.EMPTY)) {
      type.writeValue(value, output);
      return output.toByteString();
    } catch (IOException | ReflectiveOperationException | RuntimeException e) {
      return fallback.encode(value);
    }
  }

  @Override
  public Object decode(ByteString payload) throws IOException {
    try (JsonBuffer input = JsonBuffer.openBuffer(payload)) {
      Object value = type.readValue(input);
      JsonBuffer.checkMatch(input.isExhausted());
      return value;
    } catch (IOException | ReflectiveOperationException | IllegalArgumentException e) {
      return fallback.decode(payload);
    }
  }

  /** Like {@link #decode}, and often proves that the result encodes to {@code payload} again. */
  public Decoded decodeAndCompare(ByteString payload) throws IOException {
    try (JsonBuffer input = JsonBuffer.openBuffer(payload)) {
      input.isVerbatim = true;
      Object value = type.readValue(input);
      JsonBuffer.checkMatch(input.isExhausted());
      return new Decoded(value, input.isVerbatim);
    } catch (IOException | ReflectiveOperationException | IllegalArgumentException e) {
      return new Decoded(fallback.decode(payload), /* isVerbatim= */ false);
    }
  }

  /** Returns whether the constructors, given the encoded components, build an equal value. */
  public boolean isReconstructible(Object value) {
    try {
      return value.equals(type.copyValue(value));
    } catch (ReflectiveOperationException | RuntimeException leftToJackson) {
      return false;
    }
  }

  private static DirectJson describeType(
      ObjectMapper mapper, JavaType type, Set<Class<?>> enclosingRecords)
      throws IOException, NoSuchMethodException {
    Class<?> rawClass = type.getRawClass();
    DirectJson scalar = SCALARS.get(rawClass);
    if (scalar != null) {
      return scalar;
    }
    if (rawClass == List.class) {
      return new DirectJson.ListType(describeType(mapper, type.getContentType(), enclosingRecords));
    }
    JsonBuffer.checkMatch((rawClass.isEnum() || rawClass.isRecord()) && !hasAnnotation(rawClass));
    if (rawClass.isEnum()) {
      return new DirectJson.EnumType(
          Arrays.stream(rawClass.getEnumConstants())
              .collect(
                  Collectors.toMap(constant -> ((Enum<?>) constant).name(), constant -> constant)));
    }
    JsonBuffer.checkMatch(enclosingRecords.add(rawClass));
    DirectJson described = describeRecord(mapper, type, enclosingRecords);
    enclosingRecords.remove(rawClass);
    return described;
  }

  /** Requires that Jackson's properties are exactly the components, in their order. */
  private static DirectJson describeRecord(
      ObjectMapper mapper, JavaType type, Set<Class<?>> enclosingRecords)
      throws IOException, NoSuchMethodException {
    Iterator<?> properties =
        mapper.getSerializerProviderInstance().findValueSerializer(type).properties();
    List<DirectJson.Component> components = new ArrayList<>();
    for (RecordComponent component : type.getRawClass().getRecordComponents()) {
      Method accessor = component.getAccessor();
      if (!properties.hasNext()
          || !(properties.next() instanceof BeanPropertyWriter property)
          || !property.getName().equals(component.getName())
          || !accessor.equals(property.getMember().getMember())
          || !accessor.trySetAccessible()) {
        throw new JsonBuffer.MismatchException();
      }
      String prefix =
          (components.isEmpty() ? "{" : ",") + mapper.writeValueAsString(component.getName()) + ":";
      components.add(
          new DirectJson.Component(
              prefix.getBytes(StandardCharsets.UTF_8),
              accessor,
              describeType(mapper, property.getType(), enclosingRecords)));
    }
    Constructor<?> constructor =
        type.getRawClass()
            .getDeclaredConstructor(
                components.stream()
                    .map(component -> component.accessor().getReturnType())
                    .toArray(Class<?>[]::new));
    JsonBuffer.checkMatch(
        !components.isEmpty() && !properties.hasNext() && constructor.trySetAccessible());
    return new DirectJson.RecordType(constructor, components);
  }

  /**
   * Returns whether {@code type}, a member or an interface has an annotation that Jackson may read.
   */
  private static boolean hasAnnotation(Class<?> type) {
    List<AnnotatedElement> elements = new ArrayList<>(List.of(type.getDeclaredFields()));
    elements.add(type);
    Stream.<Executable>concat(
            Arrays.stream(type.getDeclaredMethods()), Arrays.stream(type.getDeclaredConstructors()))
        .forEach(
            executable -> {
              elements.add(executable);
              elements.addAll(List.of(executable.getParameters()));
            });
    return elements.stream().anyMatch(element -> element.getAnnotations().length > 0)
        || Arrays.stream(type.getInterfaces()).anyMatch(DirectJsonCodec::hasAnnotation);
  }
}
