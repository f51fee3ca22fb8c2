package io.phasegate.internal.format.json;

import static io.phasegate.internal.format.shape.StructuredCodec.appendName;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import io.phasegate.internal.format.shape.StructuralEquality;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.protocol.Limits;
import java.io.StringWriter;
import java.lang.annotation.Annotation;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes, by field path, whatever affects the JSON of a type or its meaning and is not in its
 * layout. Serializers are described by their output for a sample and never by a class name, so that
 * a refactoring keeps the extended fingerprint.
 */
public final class JsonEncodings {
  private static final ObjectMapper PLAIN_MAPPER = new ObjectMapper();

  private final ObjectMapper mapper;
  private final SerializerProvider provider;
  private final Map<String, String> descriptions = new TreeMap<>();
  private final Map<String, Set<String>> propertiesByAlias = new HashMap<>();
  private final Set<JavaType> ancestors = new HashSet<>();
  private boolean omitsProperties;

  private interface SampleWriter {
    void writeSample(JsonGenerator generator) throws Exception;
  }

  public JsonEncodings(ObjectMapper mapper, JavaType rootType) {
    Class<?> rootClass = rootType.getRawClass();
    this.mapper = mapper;
    this.provider = mapper.getSerializerProviderInstance();
    describeMapper(rootClass);
    try {
      describeType(rootType, "");
    } catch (JsonMappingException e) {
      throw JsonShapes.createRefusal(rootClass, e);
    }
  }

  public Map<String, String> getDescriptions() {
    return Collections.unmodifiableMap(descriptions);
  }

  public Map<String, Set<String>> getPropertiesByAlias() {
    return propertiesByAlias;
  }

  public boolean omitsProperties() {
    return omitsProperties;
  }

  private void describeMapper(Class<?> rootClass) {
    SerializationConfig config = mapper.getSerializationConfig();
    addUnlessDefault("", "dataFormat", mapper.getFactory().getFormatName(), "JSON");
    if (config.useRootWrapping()) {
      addDescription("", "rootName=" + config.findRootName(rootClass));
    }
    if (config.isEnabled(SerializationFeature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED)) {
      addDescription("", "unwrapsSingleElements");
    }
    // A build with higher limits would store what another build cannot read.
    StreamReadConstraints limits = mapper.getFactory().streamReadConstraints();
    addUnlessDefault(
        "", "maxDepth", limits.getMaxNestingDepth(), StreamReadConstraints.DEFAULT_MAX_DEPTH);
    addUnlessDefault(
        "",
        "maxNumberLength",
        limits.getMaxNumberLength(),
        StreamReadConstraints.DEFAULT_MAX_NUM_LEN);
    addUnlessDefault(
        "", "maxNameLength", limits.getMaxNameLength(), StreamReadConstraints.DEFAULT_MAX_NAME_LEN);
    addUnlessDefault(
        "",
        "maxStringLength",
        Math.min(limits.getMaxStringLength(), Limits.MAX_ENVELOPE_BYTES),
        Limits.MAX_ENVELOPE_BYTES);
  }

  private void describeType(JavaType type, String path) throws JsonMappingException {
    if (!ancestors.add(type)) {
      return;
    }
    TypeSerializer typeSerializer = provider.findTypeSerializer(type);
    if (typeSerializer != null) {
      addDescription(
          path,
          "typeId(%s,%s)"
              .formatted(typeSerializer.getTypeInclusion(), typeSerializer.getPropertyName()));
      if (typeSerializer.getTypeIdResolver() != null) {
        addDescription(path, "use=" + typeSerializer.getTypeIdResolver().getMechanism());
      }
    }
    if (type.isContainerType() && !type.getContentType().isPrimitive()) {
      describeContainer(type, path);
    } else {
      describeConcreteType(type, typeSerializer, path);
      describeSubtypes(type, JsonShapes.findSubtypes(mapper, type), typeSerializer, path);
    }
    ancestors.remove(type);
  }

  private void describeSubtypes(
      JavaType type,
      Collection<NamedType> subtypes,
      @Nullable TypeSerializer typeSerializer,
      String path)
      throws JsonMappingException {
    for (NamedType subtype : subtypes) {
      JavaType concreteType = mapper.constructType(subtype.getType());
      if (!type.hasRawClass(subtype.getType()) && ancestors.add(concreteType)) {
        describeConcreteType(
            concreteType, typeSerializer, appendName(path, JsonShapes.getSubtypeField(subtype)));
        ancestors.remove(concreteType);
      }
    }
  }

  private void describeContainer(JavaType type, String path) throws JsonMappingException {
    if (type.isTypeOrSubTypeOf(Set.class)) {
      addDescription(path, "set");
    }
    if (type.isMapLikeType() && !type.getKeyType().hasRawClass(String.class)) {
      JavaType keyType = type.getKeyType();
      Object sample = JsonSamples.findSample(keyType);
      Function<Object, String> encoder =
          key ->
              describeOutput(
                  generator -> generator.writeString(JsonShapes.encodeMapKey(mapper, key)));
      addDescription(
          path,
          "key="
              + (keyType.isEnumType()
                  ? describeConstants(keyType, encoder)
                  : describeClass(keyType.getRawClass())
                      + (sample == null ? "" : encoder.apply(sample))));
    }
    describeType(type.getContentType(), path + StructuredCodec.ELEMENT_SUFFIX);
  }

  private void describeConcreteType(
      JavaType type, @Nullable TypeSerializer typeSerializer, String path)
      throws JsonMappingException {
    if (typeSerializer != null && typeSerializer.getTypeIdResolver() != null && type.isConcrete()) {
      addDescription(
          path,
          "id="
              + describeOutput(
                  generator ->
                      generator.writeString(
                          typeSerializer
                              .getTypeIdResolver()
                              .idFromValueAndType(null, type.getRawClass()))));
    }
    BeanDescription bean = mapper.getSerializationConfig().introspect(type);
    AnnotatedMember jsonValue = bean.findJsonValueAccessor();
    if (type.isEnumType()) {
      addUnlessDefault(
          path,
          "constants",
          describeConstants(type, this::describeValue),
          describeConstants(type, constant -> "\"" + ((Enum<?>) constant).name() + "\""));
    } else if (provider.findValueSerializer(type) instanceof BeanSerializerBase serializer) {
      describeBean(bean, new JsonBean(mapper, type, serializer), path);
    } else if (jsonValue != null) {
      describeHiddenType(jsonValue.getType(), appendName(path, "<value>"));
    } else {
      describeScalar(type, path);
    }
  }

  private void describeScalar(JavaType type, String path) throws JsonMappingException {
    if (type.isTypeOrSubTypeOf(JsonNode.class)
        || type.getRawClass().getPackageName().equals("java.sql")) {
      addDescription(path, type.getRawClass().getName());
    }
    Object sample = JsonSamples.findSample(type);
    if (sample != null) {
      addUnlessDefault(
          path,
          "sample",
          describeValue(sample),
          type.isRecordType()
              ? ""
              : describeOutput(generator -> PLAIN_MAPPER.writeValue(generator, sample)));
    } else if (!StructuralEquality.isJdkClass(type.getRawClass())
        && !type.isTypeOrSubTypeOf(JsonNode.class)) {
      // A custom serializer's output is not known, but it can only write what the class holds.
      addDescription(
          path,
          Arrays.stream(type.getRawClass().getDeclaredFields())
              .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0)
              .map(field -> describeClass(field.getType()))
              .sorted()
              .collect(Collectors.joining(",", "holds(", ")")));
    }
    for (int index = 0; index < type.containedTypeCount(); index++) {
      describeHiddenType(type.containedType(index), appendName(path, "<" + index + ">"));
    }
  }

  /** Describes a type that the layout does not reach. */
  private void describeHiddenType(JavaType type, String path) throws JsonMappingException {
    addDescription(
        path,
        "layout" + StructuredCodec.describeLayout(new JsonShapes(mapper, Map.of()).getShape(type)));
    describeType(type, path);
  }

  private void describeBean(BeanDescription description, JsonBean bean, String path)
      throws JsonMappingException {
    if (bean.isWrittenAsArray()) {
      addDescription(
          path, "array" + bean.getProperties().stream().map(BeanPropertyWriter::getName).toList());
    }
    JsonIdentityInfo identity = description.getClassAnnotations().get(JsonIdentityInfo.class);
    if (identity != null) {
      addDescription(path, describeAttribute(identity));
    }
    AnnotatedMember anyGetter = bean.findAnyGetter();
    if (anyGetter != null) {
      describeHiddenType(anyGetter.getType(), appendName(path, "<any>"));
    }
    for (BeanPropertyWriter property : bean.getProperties()) {
      String propertyPath = appendName(path, property.getName());
      describeInclusion(description, property, propertyPath);
      describeAnnotations(property, propertyPath);
      describeType(property.getType(), propertyPath);
      JsonAlias aliases = property.getAnnotation(JsonAlias.class);
      for (String alias : aliases == null ? new String[0] : aliases.value()) {
        propertiesByAlias.computeIfAbsent(alias, unused -> new HashSet<>()).add(property.getName());
      }
    }
  }

  /** Describes when the property is omitted, and what its absence or null means. */
  private void describeInclusion(BeanDescription bean, BeanPropertyWriter property, String path) {
    SerializationConfig config = mapper.getSerializationConfig();
    JsonInclude.Value inclusion =
        bean.findPropertyInclusion(
                config.getDefaultInclusion(bean.getBeanClass(), property.getType().getRawClass()))
            .withOverrides(
                config.getAnnotationIntrospector().findPropertyInclusion(property.getMember()));
    Set<JsonInclude.Include> defaults =
        Set.of(JsonInclude.Include.ALWAYS, JsonInclude.Include.USE_DEFAULTS);
    if (!defaults.contains(inclusion.getValueInclusion())) {
      omitsProperties = true;
      addDescription(path, "include=" + inclusion.getValueInclusion());
    }
    if (!defaults.contains(inclusion.getContentInclusion()) && property.getType().isMapLikeType()) {
      addDescription(path, "includeContent=" + inclusion.getContentInclusion());
    }
    // A default of another type may be a generated ID or the current time.
    if (inclusion.getValueInclusion() == JsonInclude.Include.NON_DEFAULT
        && (property.getType().isEnumType()
            || (property.getType().isPrimitive() && !property.getType().hasRawClass(long.class)))
        && bean.getType().isConcrete()) {
      Object instance = bean.instantiateBean(true);
      if (instance != null) {
        addDescription(path, "default=" + describeValue(property.getMember().getValue(instance)));
      }
    }
    if (property.isRequired()) {
      addDescription(path, "required");
    }
    JsonSetter setter = property.getAnnotation(JsonSetter.class);
    if (setter != null) {
      addUnlessDefault(path, "nulls", setter.nulls(), Nulls.DEFAULT);
      addUnlessDefault(path, "contentNulls", setter.contentNulls(), Nulls.DEFAULT);
    }
  }

  private void describeAnnotations(BeanPropertyWriter property, String path)
      throws JsonMappingException {
    if (JsonBean.isPlain(property)) {
      return;
    }
    for (Class<? extends Annotation> annotationType : JsonBean.ENCODING_ANNOTATIONS) {
      Annotation annotation = property.getAnnotation(annotationType);
      if (annotation != null) {
        addDescription(path, describeAttribute(annotation));
      }
    }
    JavaType innermostType = property.getType();
    while (innermostType.getContentType() != null) {
      innermostType = innermostType.getContentType();
    }
    JsonSubTypes subtypes = property.getAnnotation(JsonSubTypes.class);
    for (JsonSubTypes.Type subtype :
        subtypes == null ? new JsonSubTypes.Type[0] : subtypes.value()) {
      describeHiddenType(
          mapper.constructType(subtype.value()),
          appendName(
              path, JsonShapes.getSubtypeField(new NamedType(subtype.value(), subtype.name()))));
    }
    Object sample = JsonSamples.findSample(property.getType());
    if (innermostType.isEnumType()) {
      JavaType enumType = innermostType;
      addDescription(
          path,
          describeConstants(enumType, constant -> describeProperty(property, enumType, constant)));
    } else if (sample != null
        && JsonBean.isNamed(property)
        && !isBeanOutput(property, innermostType)) {
      addDescription(path, "writes=" + describeProperty(property, property.getType(), sample));
    }
  }

  /** The output of a bean serializer depends on the order of its properties, which may change. */
  private static boolean isBeanOutput(BeanPropertyWriter property, JavaType innermostType) {
    return innermostType.isRecordType() && property.getAnnotation(JsonSerialize.class) == null;
  }

  private String describeProperty(BeanPropertyWriter property, JavaType type, Object sample) {
    return describeOutput(
        generator -> {
          JsonSerializer<Object> serializer =
              property.hasSerializer() && type.equals(property.getType())
                  ? property.getSerializer()
                  : provider.findPrimaryPropertySerializer(type, property);
          serializer.serialize(sample, generator, provider);
        });
  }

  private static String describeConstants(JavaType type, Function<Object, String> encoder) {
    return Arrays.stream(type.getRawClass().getEnumConstants())
        .map(constant -> ((Enum<?>) constant).name() + "=" + encoder.apply(constant))
        .sorted()
        .collect(Collectors.joining(",", "enum(", ")"));
  }

  private String describeValue(@Nullable Object value) {
    return describeOutput(generator -> provider.defaultSerializeValue(value, generator));
  }

  private String describeOutput(SampleWriter writer) {
    String output = writeText(writer);
    return output.equals(writeText(writer)) ? output : "randomized";
  }

  private String writeText(SampleWriter writer) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = PLAIN_MAPPER.createGenerator(text).setCodec(mapper)) {
      writer.writeSample(generator);
    } catch (Exception sampleRejected) {
      return "rejected";
    }
    return text.toString();
  }

  /** Omits attributes at their defaults, so that a newer Jackson with more of them agrees. */
  private static String describeAttribute(Object value) {
    if (value instanceof Object[] elements) {
      return Arrays.stream(elements)
          .map(JsonEncodings::describeAttribute)
          .sorted()
          .toList()
          .toString();
    }
    if (!(value instanceof Annotation annotation)) {
      return value instanceof Class<?> type ? describeClass(type) : value.toString();
    }
    Map<String, String> attributes = new TreeMap<>();
    for (Method method : annotation.annotationType().getDeclaredMethods()) {
      try {
        Object attribute = method.invoke(annotation);
        if (!Objects.deepEquals(attribute, method.getDefaultValue())) {
          attributes.put(method.getName(), describeAttribute(attribute));
        }
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read attribute=" + method, e);
      }
    }
    return "@" + annotation.annotationType().getSimpleName() + attributes;
  }

  private static String describeClass(Class<?> type) {
    return StructuralEquality.isJdkClass(type) || type.getPackageName().startsWith("com.fasterxml.")
        ? type.getSimpleName()
        : "custom";
  }

  private void addUnlessDefault(String path, String name, Object value, Object defaultValue) {
    if (!defaultValue.equals(value)) {
      addDescription(path, name + "=" + value);
    }
  }

  private void addDescription(String path, String description) {
    descriptions.merge(path, description, (first, second) -> first + " " + second);
  }
}
