package io.phasegate.internal.format.json;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.impl.BeanAsArraySerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record or bean as Jackson reads and writes it. A property whose JSON follows from its type
 * alone is <em>plain</em>, and is compared and replaced as an object. Every other part of the JSON
 * is compared and replaced as a node of {@link JsonTrees}.
 */
final class JsonBean {
  /** Precedes the name of a property that is not plain, in the name of the field for its node. */
  static final String NODE_PREFIX = "#json:";

  /** The field for external type IDs and the properties of an any-getter. */
  static final String UNDECLARED_FIELD = "#undeclared";

  /** The annotations with which a property's JSON can differ from that of its type. */
  static final List<Class<? extends Annotation>> ENCODING_ANNOTATIONS =
      List.of(
          JsonDeserialize.class,
          JsonFilter.class,
          JsonFormat.class,
          JsonIdentityInfo.class,
          JsonIdentityReference.class,
          JsonIgnoreProperties.class,
          JsonIncludeProperties.class,
          JsonRawValue.class,
          JsonSerialize.class,
          JsonSubTypes.class,
          JsonTypeInfo.class,
          JsonUnwrapped.class);

  private final ObjectMapper mapper;
  private final JsonTrees trees;
  private final JavaType type;
  private final Map<String, BeanPropertyWriter> properties = new LinkedHashMap<>();

  JsonBean(ObjectMapper mapper, JavaType type, BeanSerializerBase serializer) {
    this.mapper = mapper;
    this.trees = new JsonTrees(mapper.getFactory());
    this.type = type;
    serializer
        .properties()
        .forEachRemaining(writer -> properties.put(writer.getName(), (BeanPropertyWriter) writer));
  }

  Collection<BeanPropertyWriter> getProperties() {
    return properties.values();
  }

  @Nullable AnnotatedMember findAnyGetter() {
    AnnotatedMember getter = mapper.getSerializationConfig().introspect(type).findAnyGetter();
    if (getter != null) {
      getter.fixAccess(true);
    }
    return getter;
  }

  boolean isWrittenAsArray() throws JsonMappingException {
    return mapper.getSerializerProviderInstance().findValueSerializer(type, null)
        instanceof BeanAsArraySerializer;
  }

  static boolean isPlain(BeanPropertyWriter property) {
    return isNamed(property)
        && !property.isVirtual()
        && !hasExternalTypeId(property)
        && ENCODING_ANNOTATIONS.stream().allMatch(type -> property.getAnnotation(type) == null);
  }

  /** Returns whether the JSON has the property under its own name. */
  static boolean isNamed(BeanPropertyWriter property) {
    return !property.isUnwrapping() && property.getAnnotation(JsonAnyGetter.class) == null;
  }

  static boolean hasExternalTypeId(BeanPropertyWriter property) {
    return property.getTypeSerializer() != null
        && property.getTypeSerializer().getTypeInclusion() == JsonTypeInfo.As.EXTERNAL_PROPERTY;
  }

  /** Returns whether Jackson writes {@code property} and never reads it, as for isEmpty(). */
  boolean isDerived(BeanPropertyWriter property) {
    try {
      return isNamed(property)
          && createContext(null).findContextualValueDeserializer(type, null)
              instanceof BeanDeserializerBase deserializer
          && !deserializer.getValueInstantiator().canCreateUsingDelegate()
          && !deserializer.hasProperty(property.getName())
          && deserializer.findProperty(property.getName()) == null
          && !hasExternalTypeId(property)
          && mapper.getDeserializationConfig().introspect(type).findAnySetterAccessor() == null;
    } catch (JsonMappingException noDeserializer) {
      return false;
    }
  }

  /** Returns the node of a named property, or null if the JSON omits it. */
  @Nullable Object getNode(Object value, String name) {
    try {
      return toTree(value).get(name);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<String, Object> getUndeclaredNodes(Object value) {
    try {
      Map<String, Object> nodes = toTree(value);
      nodes.keySet().removeIf(this::isDeclared);
      return nodes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies {@code value} through its JSON. {@code changes} has objects and nodes by field name. */
  Object copyWith(Object value, Map<String, @Nullable Object> changes) throws IOException {
    Object serialized = serializeValue(value);
    Map<String, Object> nodes = toProperties(serialized);
    for (Map.Entry<String, @Nullable Object> change : changes.entrySet()) {
      BeanPropertyWriter property = properties.get(change.getKey());
      if (property != null && property.isUnwrapping()) {
        nodes
            .keySet()
            .removeAll(unwrapValue(property, property.getMember().getValue(value)).keySet());
        nodes.putAll(unwrapValue(property, change.getValue()));
      } else {
        replaceField(nodes, change.getKey(), change.getValue());
      }
    }
    return deserializeTree(serialized instanceof List ? new ArrayList<>(nodes.values()) : nodes);
  }

  /** Returns Jackson's message if the type has no creator, or refuses a property that it writes. */
  @Nullable String findDecodingError() {
    Map<String, Object> derivedNodes = new HashMap<>();
    properties.values().stream()
        .filter(this::isDerived)
        .forEach(property -> derivedNodes.put(property.getName(), JsonTrees.Null.INSTANCE));
    try {
      if (!derivedNodes.isEmpty() && isWrittenAsArray()) {
        return "type=%s is written as an array, and has no setter for fields=%s"
            .formatted(type.getRawClass().getName(), derivedNodes.keySet());
      }
      deserializeTree(derivedNodes);
      return null;
    } catch (InvalidDefinitionException | UnrecognizedPropertyException e) {
      return e.getOriginalMessage();
    } catch (IOException | RuntimeException requiredFieldMissing) {
      return null;
    }
  }

  private Object deserializeTree(Object tree) throws IOException {
    try (JsonParser parser =
        new ExactNumberParser(mapper.createParser(trees.encode(tree).toByteArray()))) {
      DeserializationContext context = createContext(parser);
      parser.nextToken();
      return context.findContextualValueDeserializer(type, null).deserialize(parser, context);
    }
  }

  private void replaceField(Map<String, Object> nodes, String field, @Nullable Object replacement)
      throws IOException {
    BeanPropertyWriter property = properties.get(field);
    if (property != null) {
      if (replacement == null && property.willSuppressNulls()) {
        nodes.remove(field);
      } else {
        byte[] json =
            mapper.writerFor(property.getType()).withoutRootName().writeValueAsBytes(replacement);
        nodes.put(field, trees.decode(UnsafeByteOperations.unsafeWrap(json)));
      }
    } else if (field.equals(UNDECLARED_FIELD)) {
      nodes.keySet().removeIf(name -> !isDeclared(name));
      nodes.putAll(toProperties(Objects.requireNonNull(replacement)));
    } else {
      nodes.compute(field.substring(NODE_PREFIX.length()), (name, current) -> replacement);
    }
  }

  /** Returns the nodes that an unwrapped property adds to its parent. */
  private Map<String, Object> unwrapValue(BeanPropertyWriter property, @Nullable Object value)
      throws IOException {
    if (value == null) {
      return Map.of();
    }
    SerializerProvider provider = mapper.getSerializerProviderInstance();
    JsonSerializer<Object> serializer =
        provider
            .findValueSerializer(value.getClass(), property)
            .unwrappingSerializer(
                provider
                    .getAnnotationIntrospector()
                    .findUnwrappingNameTransformer(property.getMember()));
    ByteString.Output output = ByteString.newOutput();
    try (JsonGenerator generator = mapper.createGenerator(output)) {
      generator.writeStartObject();
      if (!serializer.isUnwrappingSerializer()) {
        generator.writeFieldName(property.getName());
      }
      serializer.serialize(value, generator, provider);
    }
    return toProperties(trees.decode(output.toByteString()));
  }

  private boolean isDeclared(String name) {
    BeanPropertyWriter property = properties.get(name);
    return property != null && isNamed(property);
  }

  private Map<String, Object> toTree(Object value) throws IOException {
    return toProperties(serializeValue(value));
  }

  /** Omits the type ID and the root name, either of which can wrap the properties. */
  private Object serializeValue(Object value) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    try (JsonGenerator generator = mapper.createGenerator(output)) {
      SerializerProvider provider = mapper.getSerializerProviderInstance();
      provider.findValueSerializer(type, null).serialize(value, generator, provider);
    }
    return trees.decode(output.toByteString());
  }

  @SuppressWarnings("unchecked") // JsonTrees creates only such maps.
  private Map<String, Object> toProperties(Object tree) {
    if (!(tree instanceof List<?> elements)) {
      return (Map<String, Object>) tree;
    }
    Map<String, Object> nodes = new LinkedHashMap<>();
    properties.keySet().forEach(name -> nodes.put(name, elements.get(nodes.size())));
    return nodes;
  }

  private DeserializationContext createContext(@Nullable JsonParser parser) {
    return ((DefaultDeserializationContext) mapper.getDeserializationContext())
        .createInstance(mapper.getDeserializationConfig(), parser, mapper.getInjectableValues());
  }
}
