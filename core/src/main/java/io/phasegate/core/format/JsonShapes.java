package io.phasegate.core.format;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives shapes from the serializers that Jackson uses for a type. */
final class JsonShapes {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  private final ObjectMapper mapper;
  private final Map<JavaType, String> keyFields;
  private final Map<JavaType, StructShape> structs = new LinkedHashMap<>();

  JsonShapes(ObjectMapper mapper, Map<JavaType, String> keyFields) {
    this.mapper = mapper;
    this.keyFields = keyFields;
  }

  JsonShapes withKey(StructShape element, String keyField) {
    Map<JavaType, String> extended = new HashMap<>(keyFields);
    structs.forEach(
        (type, shape) -> {
          if (shape.equals(element)) {
            extended.put(type, keyField);
          }
        });
    return new JsonShapes(mapper, extended);
  }

  Shape getShape(Class<?> type) {
    try {
      Shape shape = getShape(mapper.constructType(type));
      if (!shape.hasExactEquals()) {
        // A type in a cycle can be complete before the field that makes the cycle inexact is added.
        structs.values().forEach(StructShape::distrustEquals);
      }
      return shape;
    } catch (JsonMappingException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "Jackson cannot serialize type=" + type.getName() + ": " + e.getMessage());
    }
  }

  private Shape getShape(JavaType type) throws JsonMappingException {
    StructShape existing = structs.get(type);
    if (existing != null) {
      return existing;
    }
    if (type.isTypeOrSubTypeOf(Map.class)) {
      return new CollectionShape.MapShape(
          createCodec(type),
          getShape(type.getContentType()),
          key -> key instanceof String text ? text : encodeMapKey(key),
          entries -> convertIfNeeded(entries, type, type.getKeyType().hasRawClass(String.class)));
    }
    if (type.isTypeOrSubTypeOf(Collection.class) || type.isTypeOrSubTypeOf(Object[].class)) {
      return new CollectionShape.ListShape(
          createCodec(type),
          getShape(type.getContentType()),
          keyFields.get(type.getContentType()),
          elements -> convertIfNeeded(elements, type, true));
    }
    if (type.hasRawClass(Optional.class)) {
      return createOptionalShape(type);
    }
    List<NamedType> subtypes = findSubtypes(type);
    return subtypes.stream().allMatch(subtype -> type.hasRawClass(subtype.getType()))
        ? createConcreteShape(type)
        : createUnionShape(type, subtypes);
  }

  private Shape createConcreteShape(JavaType type) throws JsonMappingException {
    Codec<Object> codec = createCodec(type);
    if (!(mapper.getSerializerProviderInstance().findValueSerializer(type)
        instanceof BeanSerializerBase serializer)) {
      return new Shape.Scalar(codec, describeScalar(type), hasExactEquals(type.getRawClass()));
    }
    List<BeanPropertyWriter> properties = new ArrayList<>();
    serializer.properties().forEachRemaining(writer -> properties.add((BeanPropertyWriter) writer));
    StructShape struct =
        new StructShape(
            codec,
            decodeEmptyValue(codec),
            JsonCopiers.createCopier(mapper, type, properties, codec));
    structs.putIfAbsent(type, struct);
    if (!hasExactEquals(type.getRawClass())) {
      struct.distrustEquals();
    }
    for (BeanPropertyWriter property : properties) {
      struct.addField(
          new StructShape.Field(
              property.getName(),
              getShape(property.getType()),
              property.getMember()::getValue,
              ""));
    }
    return struct;
  }

  /** Models a polymorphic type as a struct with one field per subtype, of which one is set. */
  private Shape createUnionShape(JavaType type, List<NamedType> subtypes)
      throws JsonMappingException {
    StructShape union =
        new StructShape(
            createCodec(type),
            null,
            (value, changes) ->
                changes.values().stream().filter(Objects::nonNull).findFirst().orElse(value));
    structs.put(type, union);
    for (NamedType subtype : subtypes) {
      Class<?> subclass = subtype.getType();
      union.addField(
          new StructShape.Field(
              "<" + (subtype.hasName() ? subtype.getName() : subclass.getSimpleName()) + ">",
              createConcreteShape(mapper.constructType(subclass)),
              value -> value.getClass() == subclass ? value : null,
              ""));
    }
    return union;
  }

  private Shape createOptionalShape(JavaType type) throws JsonMappingException {
    String name = "<present>";
    StructShape optional =
        new StructShape(
            createCodec(type),
            Optional.empty(),
            (value, changes) -> Optional.ofNullable(changes.get(name)));
    optional.addField(
        new StructShape.Field(
            name,
            getShape(type.containedTypeOrUnknown(0)),
            value -> ((Optional<?>) value).orElse(null),
            ""));
    return optional;
  }

  private List<NamedType> findSubtypes(JavaType type) {
    SerializationConfig config = mapper.getSerializationConfig();
    return mapper
        .getSubtypeResolver()
        .collectAndResolveSubtypesByClass(
            config, config.introspectClassAnnotations(type).getClassInfo())
        .stream()
        .filter(subtype -> type.isTypeOrSuperTypeOf(subtype.getType()))
        .filter(subtype -> mapper.constructType(subtype.getType()).isConcrete())
        .sorted(Comparator.comparing(subtype -> subtype.getType().getName()))
        .toList();
  }

  /** Omits the names of application classes, so that renaming a class keeps the fingerprint. */
  private String describeScalar(JavaType type) {
    Class<?> rawClass = type.getRawClass();
    if (rawClass.isEnum()) {
      return Arrays.stream(rawClass.getEnumConstants())
          .map(constant -> mapper.<JsonNode>valueToTree(constant).asText())
          .sorted()
          .collect(Collectors.joining(",", "enum(", ")"));
    }
    return rawClass.getPackageName().startsWith("java.") ? rawClass.getSimpleName() : "custom";
  }

  /** The compiler generates a record's {@code equals} as a final method. */
  private static boolean hasExactEquals(Class<?> type) {
    if (type.isRecord()) {
      return Arrays.stream(type.getMethods())
          .filter(method -> method.getName().equals("equals"))
          .allMatch(method -> Modifier.isFinal(method.getModifiers()));
    }
    return type.isEnum() || (type != Object.class && type.getPackageName().startsWith("java."));
  }

  private String encodeMapKey(Object key) {
    return mapper.<JsonNode>valueToTree(Map.of(key, 0)).fieldNames().next();
  }

  private Object convertIfNeeded(Object container, JavaType type, boolean hasDeclaredKeyType) {
    return hasDeclaredKeyType && type.getRawClass().isInstance(container)
        ? container
        : mapper.convertValue(container, type);
  }

  private static @Nullable Object decodeEmptyValue(Codec<Object> codec) {
    try {
      return codec.decode(EMPTY_OBJECT);
    } catch (IOException requiredFieldMissing) {
      return null;
    }
  }

  private Codec<Object> createCodec(JavaType type) {
    Codec<Object> codec = new ValueCodec(mapper.readerFor(type), mapper.writerFor(type));
    return mapper.equals(JsonCodec.DEFAULT_MAPPER)
        ? DirectJsonCodec.createCodec(mapper, type, codec)
        : codec;
  }

  private record ValueCodec(ObjectReader reader, ObjectWriter writer) implements Codec<Object> {
    @Override
    public ByteString encode(Object value) throws IOException {
      return UnsafeByteOperations.unsafeWrap(writer.writeValueAsBytes(value));
    }

    @Override
    public Object decode(ByteString payload) throws IOException {
      return reader.readValue(payload.toByteArray());
    }
  }
}
