package io.phasegate.internal.format.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuralEquality;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives shapes from the serializers that Jackson uses for a type. */
public final class JsonShapes {
  private static final ByteString EMPTY_OBJECT = ByteString.copyFromUtf8("{}");

  private final ObjectMapper mapper;
  private final Map<JavaType, String> keyFields;
  private final Map<JavaType, StructShape> structs = new LinkedHashMap<>();
  private final JsonTrees trees;
  private final JsonTreeShapes treeShapes;

  private enum Comparison {
    BY_PROPERTY,
    BY_TREE
  }

  public JsonShapes(ObjectMapper mapper, Map<JavaType, String> keyFields) {
    this.mapper = mapper;
    this.keyFields = keyFields;
    this.trees = new JsonTrees(mapper.getFactory());
    this.treeShapes = new JsonTreeShapes(trees, keyFields.values());
  }

  public ObjectMapper getMapper() {
    return mapper;
  }

  public JsonShapes withKey(StructShape element, String keyField) {
    Map<JavaType, String> extended = new HashMap<>(keyFields);
    structs.forEach(
        (type, shape) -> {
          if (shape.equals(element)) {
            extended.put(type, keyField);
          }
        });
    return new JsonShapes(mapper, extended);
  }

  public Shape getShape(Class<?> type) {
    try {
      Shape shape = getShape(mapper.constructType(type));
      if (!shape.hasExactEquals()) {
        // A type in a cycle can be complete before the field that makes the cycle inexact is added.
        structs.values().forEach(StructShape::distrustEquals);
      }
      return shape;
    } catch (JsonMappingException e) {
      throw createRefusal(type, e);
    }
  }

  static PhasegateException createRefusal(Class<?> type, JsonMappingException cause) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "Jackson cannot serialize type=" + type.getName() + ": " + cause.getMessage());
  }

  static String getSubtypeField(NamedType subtype) {
    return "<" + (subtype.hasName() ? subtype.getName() : subtype.getType().getSimpleName()) + ">";
  }

  Shape getShape(JavaType type) throws JsonMappingException {
    StructShape existing = structs.get(type);
    if (existing != null) {
      return existing;
    }
    if (type.isTypeOrSubTypeOf(Map.class)) {
      return createMapShape(type);
    }
    if (type.isTypeOrSubTypeOf(Collection.class) || type.isTypeOrSubTypeOf(Object[].class)) {
      return createListShape(type);
    }
    if (type.hasRawClass(Optional.class)) {
      return createOptionalShape(type);
    }
    List<NamedType> subtypes = findSubtypes(mapper, type);
    return subtypes.stream().allMatch(subtype -> type.hasRawClass(subtype.getType()))
        ? createConcreteShape(type, findComparison(type))
        : createUnionShape(type, subtypes);
  }

  private Shape createMapShape(JavaType type) throws JsonMappingException {
    Codec<Object> codec = createCodec(type);
    Shape element = getShape(type.getContentType());
    boolean acceptsEntries =
        type.getKeyType().hasRawClass(String.class)
            && type.isTypeOrSuperTypeOf(LinkedHashMap.class);
    return new CollectionShape.MapShape(
        codec,
        element,
        key -> key instanceof String text ? text : encodeMapKey(mapper, key),
        entries -> {
          if (acceptsEntries) {
            return entries;
          }
          Map<String, Object> nodes = new LinkedHashMap<>();
          entries.forEach((key, value) -> nodes.put(key, encodeNode(element, value)));
          return decodeNode(codec, nodes);
        });
  }

  private Shape createListShape(JavaType type) throws JsonMappingException {
    Codec<Object> codec = createCodec(type);
    Shape element = getShape(type.getContentType());
    String key = keyFields.get(type.getContentType());
    return new CollectionShape.ListShape(
        codec,
        element,
        key == null ? null : () -> Objects.requireNonNull(((StructShape) element).findField(key)),
        elements -> {
          if (type.getRawClass().isInstance(elements)) {
            return elements;
          }
          return type.isTypeOrSuperTypeOf(LinkedHashSet.class)
              ? new LinkedHashSet<>(elements)
              : decodeNode(
                  codec, elements.stream().map(value -> encodeNode(element, value)).toList());
        });
  }

  /** A type with a type ID and no listed subtype has values of classes that are not known here. */
  private Comparison findComparison(JavaType type) throws JsonMappingException {
    return !type.isFinal()
            && mapper.getSerializerProviderInstance().findTypeSerializer(type) != null
        ? Comparison.BY_TREE
        : Comparison.BY_PROPERTY;
  }

  private Shape createConcreteShape(JavaType type, Comparison comparison)
      throws JsonMappingException {
    Codec<Object> codec = createCodec(type);
    if (!(mapper.getSerializerProviderInstance().findValueSerializer(type)
        instanceof BeanSerializerBase serializer)) {
      if (hasExactEquals(type.getRawClass()) && !type.isRecordType()) {
        return new Shape.Scalar(codec, describeScalar(type), true);
      }
      StructShape tree = treeShapes.createTreeStruct(codec);
      return new Shape.Scalar(codec, describeScalar(type), false, value -> tree);
    }
    JsonBean bean = new JsonBean(mapper, type, serializer);
    StructShape struct =
        new StructShape(
            codec,
            decodeEmptyValue(codec),
            treeShapes.createTreeCopier(codec, JsonCopiers.createCopier(type, bean)));
    structs.putIfAbsent(type, struct);
    if (!hasExactEquals(type.getRawClass())) {
      struct.distrustEquals();
    }
    // An object ID refers to another part of the payload, so no part can be serialized alone.
    if (comparison == Comparison.BY_TREE || serializer.usesObjectId()) {
      for (BeanPropertyWriter property : bean.getProperties()) {
        struct.addDeclaredField(createField(property));
      }
      struct.addImplicitField(treeShapes.createTreeField(codec));
    } else {
      addProperties(struct, bean);
      struct.setDecodingError(bean.findDecodingError());
      for (BeanPropertyWriter property : bean.getProperties()) {
        if (type.isRecordType() && ValueDigests.isImmutableType(property.getType().getRawClass())) {
          struct.markImmutable(Objects.requireNonNull(struct.findField(property.getName())));
        }
      }
    }
    return struct;
  }

  private void addProperties(StructShape struct, JsonBean bean) throws JsonMappingException {
    List<AnnotatedMember> undeclaredOrigins = new ArrayList<>();
    AnnotatedMember anyGetter = bean.findAnyGetter();
    if (anyGetter != null) {
      undeclaredOrigins.add(anyGetter);
      struct.addStateField(
          new StructShape.Field(
              JsonBean.UNDECLARED_FIELD, treeShapes.getNodeShape(), anyGetter::getValue, ""));
    }
    // The nodes of an unwrapped property cannot be told from undeclared ones.
    boolean hasUndeclaredNodes =
        !undeclaredOrigins.isEmpty()
            || bean.getProperties().stream().anyMatch(JsonBean::hasExternalTypeId);
    for (BeanPropertyWriter property : bean.getProperties()) {
      StructShape.Field field = createField(property);
      boolean isDerived = bean.isDerived(property);
      if (property.isUnwrapping()
          ? !hasUndeclaredNodes
          : JsonBean.isPlain(property) && !isDerived) {
        struct.addField(field);
        continue;
      }
      struct.addDeclaredField(field);
      if (JsonBean.isNamed(property) && !isDerived) {
        struct.addImplicitField(
            new StructShape.Field(
                JsonBean.NODE_PREFIX + field.name(),
                treeShapes.getNodeShape(),
                value -> bean.getNode(value, field.name()),
                "",
                field.getter()));
      }
      if (!JsonBean.isNamed(property) || JsonBean.hasExternalTypeId(property)) {
        undeclaredOrigins.add(property.getMember());
      }
    }
    if (!undeclaredOrigins.isEmpty()) {
      struct.addImplicitField(
          new StructShape.Field(
              JsonBean.UNDECLARED_FIELD,
              treeShapes.getNodeShape(),
              bean::getUndeclaredNodes,
              "",
              value -> undeclaredOrigins.stream().map(member -> member.getValue(value)).toList()));
    }
  }

  private StructShape.Field createField(BeanPropertyWriter property) throws JsonMappingException {
    return new StructShape.Field(
        property.getName(), getShape(property.getType()), property.getMember()::getValue, "");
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
              getSubtypeField(subtype),
              createConcreteShape(mapper.constructType(subclass), Comparison.BY_PROPERTY),
              value -> value.getClass() == subclass ? value : null,
              ""));
    }
    Set<Class<?>> listedClasses =
        subtypes.stream().map(NamedType::getType).collect(Collectors.toSet());
    union.addImplicitField(
        new StructShape.Field(
            "#unlisted",
            treeShapes.createTreeStruct(union.codec()),
            value -> listedClasses.contains(value.getClass()) ? null : value,
            ""));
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

  static List<NamedType> findSubtypes(ObjectMapper mapper, JavaType type) {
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
    return type.isEnum()
        || (StructuralEquality.isJdkClass(type)
            && !type.isInterface()
            && !StructuralEquality.isNetworkAddressClass(type)
            && !List.of(Object.class, AtomicReference.class).contains(type));
  }

  static String encodeMapKey(ObjectMapper mapper, Object key) {
    SerializerProvider provider = mapper.getSerializerProviderInstance();
    try (TokenBuffer buffer = new TokenBuffer(mapper, false)) {
      buffer.writeStartObject();
      provider.findKeySerializer(key.getClass(), null).serialize(key, buffer, provider);
      JsonParser parser = buffer.asParserOnFirstToken();
      return parser.nextFieldName();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Object encodeNode(Shape shape, @Nullable Object value) {
    try {
      return value == null ? JsonTrees.Null.INSTANCE : trees.decode(shape.codec().encode(value));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Object decodeNode(Codec<Object> codec, Object node) {
    try {
      return codec.decode(trees.encode(node));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Object decodeEmptyValue(Codec<Object> codec) {
    try {
      return codec.decode(EMPTY_OBJECT);
    } catch (IOException | RuntimeException requiredFieldMissing) {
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
      try (JsonParser parser = new ExactNumberParser(reader.createParser(payload.toByteArray()))) {
        return reader.readValue(parser);
      }
    }
  }
}
