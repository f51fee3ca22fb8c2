package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.util.Converter;
import io.phasegate.internal.format.shape.StructuralEquality;
import io.phasegate.internal.format.shape.StructuredCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes the types that Jackson reads or writes in place of declared ones: those that an
 * annotation's {@code as}, {@code contentAs}, {@code keyAs} or converter names, or that a module
 * maps an abstract type to. The layout and the encodings have only the declared type.
 */
public final class JsonRefinements {
  private final ObjectMapper mapper;
  private final DeserializationConfig readConfig;
  private final SerializationConfig writeConfig;
  private final Map<String, String> descriptions = new TreeMap<>();
  private final Set<JavaType> ancestors = new HashSet<>();

  private JsonRefinements(ObjectMapper mapper) {
    this.mapper = mapper;
    this.readConfig = mapper.getDeserializationConfig();
    this.writeConfig = mapper.getSerializationConfig();
  }

  public static Map<String, String> describeRefinements(ObjectMapper mapper, Class<?> rootClass) {
    JsonRefinements refinements = new JsonRefinements(mapper);
    try {
      refinements.visitType(mapper.constructType(rootClass), "");
    } catch (JsonMappingException e) {
      throw JsonShapes.createRefusal(rootClass, e);
    }
    return refinements.descriptions;
  }

  private void visitType(JavaType type, String path) throws JsonMappingException {
    if (!ancestors.add(type)) {
      return;
    }
    if (type.getContentType() != null) {
      visitType(type.getContentType(), path + StructuredCodec.ELEMENT_SUFFIX);
    } else if (!StructuralEquality.isJdkClass(type.getRawClass())) {
      visitClass(type, path);
    } else if (type.hasRawClass(Optional.class)) {
      visitType(type.containedTypeOrUnknown(0), path + StructuredCodec.ELEMENT_SUFFIX);
    }
    ancestors.remove(type);
  }

  private void visitClass(JavaType type, String path) throws JsonMappingException {
    visitAnnotations(
        type,
        readConfig.introspectClassAnnotations(type).getClassInfo(),
        writeConfig.introspectClassAnnotations(type).getClassInfo(),
        path);
    visitRefinement(
        type,
        mapper.getDeserializationContext().getFactory().mapAbstractType(readConfig, type),
        path);
    for (NamedType subtype : JsonShapes.findSubtypes(mapper, type)) {
      visitType(
          mapper.constructType(subtype.getType()),
          StructuredCodec.appendName(path, JsonShapes.getSubtypeField(subtype)));
    }
    if (mapper.getSerializerProviderInstance().findValueSerializer(type)
        instanceof BeanSerializerBase serializer) {
      Map<String, Annotated> setters = new HashMap<>();
      for (BeanPropertyDefinition property : readConfig.introspect(type).findProperties()) {
        setters.put(property.getName(), property.getPrimaryMember());
      }
      for (BeanPropertyWriter property : new JsonBean(mapper, type, serializer).getProperties()) {
        String propertyPath = StructuredCodec.appendName(path, property.getName());
        Annotated getter = property.getMember();
        visitAnnotations(
            property.getType(),
            Objects.requireNonNullElse(setters.get(property.getName()), getter),
            getter,
            propertyPath);
        visitType(property.getType(), propertyPath);
      }
    }
  }

  private void visitAnnotations(JavaType type, Annotated reader, Annotated writer, String path)
      throws JsonMappingException {
    AnnotationIntrospector readRules = readConfig.getAnnotationIntrospector();
    AnnotationIntrospector writeRules = writeConfig.getAnnotationIntrospector();
    visitRefinement(type, readRules.refineDeserializationType(readConfig, reader, type), path);
    visitRefinement(type, writeRules.refineSerializationType(writeConfig, writer, type), path);
    visitConverter(type, writeRules.findSerializationConverter(writer), path);
    if (writer instanceof AnnotatedMember member) {
      visitConverter(type, writeRules.findSerializationContentConverter(member), path);
    }
  }

  private void visitConverter(JavaType type, @Nullable Object converter, String path)
      throws JsonMappingException {
    if (converter instanceof Class<?> converterClass) {
      JavaType[] parameters =
          mapper
              .getTypeFactory()
              .findTypeParameters(mapper.constructType(converterClass), Converter.class);
      if (parameters.length == 2) {
        visitRefinement(type, parameters[1], path);
      }
    }
  }

  /** A container's class does not affect the JSON, so only its keys and elements count. */
  private void visitRefinement(JavaType declared, JavaType refined, String path)
      throws JsonMappingException {
    if (declared.getContentType() != null && refined.getContentType() != null) {
      if (declared.getKeyType() != null && refined.getKeyType() != null) {
        visitRefinement(
            declared.getKeyType(), refined.getKeyType(), StructuredCodec.appendName(path, "<key>"));
      }
      visitRefinement(
          declared.getContentType(),
          refined.getContentType(),
          path + StructuredCodec.ELEMENT_SUFFIX);
    } else if (!declared.hasRawClass(refined.getRawClass())) {
      descriptions.put(
          path,
          "layout%s encodings%s"
              .formatted(
                  StructuredCodec.describeLayout(
                      new JsonShapes(mapper, Map.of()).getShape(refined)),
                  new JsonEncodings(mapper, refined).getDescriptions()));
      visitType(refined, StructuredCodec.appendName(path, "<as>"));
    }
  }
}
