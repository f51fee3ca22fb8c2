package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.merge.FieldDiff;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuralEquality;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the data of a value that its JSON omits, which no comparison of payloads can show. */
public final class JsonOmissions {
  private JsonOmissions() {}

  /**
   * Describes a field of {@code value} that {@code decoded} lacks. Null and empty are equivalent.
   *
   * @param acceptsDefaults whether a null field may decode to any value
   */
  public static Optional<String> findLoss(
      JsonCodec<?> codec, Object value, Object decoded, boolean acceptsDefaults)
      throws IOException {
    if (StructuralEquality.isEqual(value, decoded)) {
      return Optional.empty();
    }
    Shape shape = codec.getShape();
    if (value.getClass() != decoded.getClass() && shape instanceof StructShape) {
      Optional<String> loss = findSubclassField(codec.getMapper(), value, decoded);
      if (loss.isPresent()) {
        return loss;
      }
    }
    if (!codec.omitsProperties()) {
      return Optional.empty();
    }
    ValueNode written = new ValueNode(shape, value);
    ValueNode read = new ValueNode(shape, decoded);
    for (ResidualField field : FieldDiff.findDifferencesByIndex(shape, value, decoded)) {
      ValueNode writtenPart = written.findNode(field.getPathList());
      if (FieldDiff.isOrder(written, field)
          || (acceptsDefaults && writtenPart == null)
          || !isOmission(writtenPart, read.findNode(field.getPathList()))) {
        continue;
      }
      return Optional.of(
          "decoding changes the value of field=%s, which the JSON omits"
              .formatted(
                  Objects.requireNonNullElse(
                      ValuePatterns.findPattern(written, field.getPathList()),
                      ValueDigests.WHOLE_VALUE)));
    }
    return Optional.empty();
  }

  /** Jackson writes the root value as its declared class. */
  private static Optional<String> findSubclassField(
      ObjectMapper mapper, Object value, Object decoded) {
    Set<String> names = new HashSet<>();
    listProperties(mapper, decoded).forEach(property -> names.add(property.getName()));
    for (BeanPropertyDefinition property : listProperties(mapper, value)) {
      if (property.hasField() && !names.contains(property.getName())) {
        property.getAccessor().fixAccess(true);
        if (property.getAccessor().getValue(value) != null) {
          return Optional.of(
              "decoding discards field=%s of subclass=%s"
                  .formatted(property.getName(), value.getClass().getName()));
        }
      }
    }
    return Optional.empty();
  }

  private static List<BeanPropertyDefinition> listProperties(ObjectMapper mapper, Object value) {
    return mapper
        .getSerializationConfig()
        .introspect(mapper.constructType(value.getClass()))
        .findProperties();
  }

  /** Any other difference is one of notation, which the comparison of the payloads has accepted. */
  private static boolean isOmission(@Nullable ValueNode written, @Nullable ValueNode read) {
    if (written != null && isZero(written.getValue())) {
      return read == null || !isZero(read.getValue());
    }
    return isEmpty(written) && !isEmpty(read);
  }

  private static boolean isZero(Object value) {
    return value.equals(false)
        || (value instanceof Number number && number.doubleValue() == 0)
        || (value instanceof JsonTrees.NumberText text && text.text().matches("-?0(\\.0*)?"));
  }

  public static boolean isEmptyTextOrCollection(@Nullable ValueNode node) {
    return node != null && !(node.getShape() instanceof StructShape) && isEmpty(node);
  }

  /** An unwrapped object that is null reads as one with no field set. */
  private static boolean isEmpty(@Nullable ValueNode node) {
    if (node == null) {
      return true;
    }
    Object value = node.getValue();
    if (node.getShape() instanceof StructShape struct) {
      return struct.getComparedFields().stream()
          .map(field -> node.findNode(List.of(field.name())))
          .allMatch(child -> child == null || isZero(child.getValue()) || isEmpty(child));
    }
    return value == JsonTrees.Null.INSTANCE
        || value.equals("")
        || (value instanceof JsonNode tree
            && (tree.isNull()
                || tree.isMissingNode()
                || (tree.isContainerNode() && tree.isEmpty())))
        || (value instanceof Collection<?> elements && elements.isEmpty())
        || (value instanceof Map<?, ?> entries && entries.isEmpty())
        || (value.getClass().isArray() && Array.getLength(value) == 0);
  }
}
