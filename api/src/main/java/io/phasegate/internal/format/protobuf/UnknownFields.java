package io.phasegate.internal.format.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fields of a Protobuf message that its type does not declare. */
public final class UnknownFields {
  /** The implicit field of every message: a map from field number to a set with that field only. */
  public static final StructShape.Field FIELD =
      new StructShape.Field(
          "#unknown",
          new CollectionShape.MapShape(
              new MapCodec(),
              new Shape.Scalar(new SetCodec(), "unknown", true),
              String.class::cast,
              entries -> entries),
          message -> splitFields(((Message) message).getUnknownFields()),
          "");

  private UnknownFields() {}

  /**
   * Removes from a converter's {@code result} the unknown fields that were not unknown in its
   * {@code argument}. A converter that parses the argument's bytes leaves the other version's
   * fields there, where a put would erase them and where they would override an edit of a oneof.
   */
  public static Message removeIntroducedFields(Message result, Message argument) {
    Set<Map.Entry<Integer, UnknownFieldSet.Field>> inherited = new HashSet<>();
    retainFields(
        argument,
        field -> {
          inherited.add(field);
          return true;
        });
    return retainFields(result, inherited::contains);
  }

  /**
   * Copies each unknown field whose number is unused in the corresponding message of {@code
   * target}.
   */
  public static Message copyFields(Message source, Message target) {
    Descriptor targetType = target.getDescriptorForType();
    UnknownFieldSet.Builder fields = target.getUnknownFields().toBuilder();
    source
        .getUnknownFields()
        .asMap()
        .forEach(
            (number, field) -> {
              if (targetType.findFieldByNumber(number) == null && !fields.hasField(number)) {
                fields.addField(number, field);
              }
            });
    Message.Builder builder = target.toBuilder().setUnknownFields(fields.build());
    for (FieldDescriptor sourceField : source.getDescriptorForType().getFields()) {
      FieldDescriptor targetField = targetType.findFieldByName(sourceField.getName());
      if (targetField == null) {
        continue;
      }
      List<?> sources = listChildren(source, sourceField);
      List<?> targets = listChildren(target, targetField);
      if (sources.size() != targets.size()) {
        continue;
      }
      // If all other elements are at their index, so is the one that the converter has changed.
      boolean keepsOrder =
          IntStream.range(0, sources.size())
                  .filter(
                      index ->
                          !isSameElement(
                              (Message) sources.get(index), (Message) targets.get(index)))
                  .count()
              <= 1;
      Set<Integer> movedIndexes = listMovedIndexes(sources, targets);
      for (int index = 0; index < sources.size(); index++) {
        Message sourceChild = (Message) sources.get(index);
        Message targetChild = (Message) targets.get(index);
        if (!targetField.isRepeated()) {
          builder.setField(targetField, copyFields(sourceChild, targetChild));
        } else if (!movedIndexes.contains(index)
            && (keepsOrder || isSameElement(sourceChild, targetChild))) {
          builder.setRepeatedField(targetField, index, copyFields(sourceChild, targetChild));
        }
      }
    }
    return builder.buildPartial();
  }

  /**
   * A converter may reorder a list, so elements correspond only if their common scalars are equal.
   */
  private static boolean isSameElement(Message source, Message target) {
    for (FieldDescriptor field : source.getDescriptorForType().getFields()) {
      FieldDescriptor other = target.getDescriptorForType().findFieldByName(field.getName());
      boolean isComparable =
          other != null
              && other.getJavaType() == field.getJavaType()
              && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE
              && field.getJavaType() != FieldDescriptor.JavaType.ENUM;
      if (isComparable && !source.getField(field).equals(target.getField(other))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the indexes that have another element, if the converter has only reordered them. */
  private static Set<Integer> listMovedIndexes(List<?> sources, List<?> targets) {
    if (sources.size() < 2) {
      return Set.of();
    }
    List<?> before = listCommonValues(sources, ((Message) targets.get(0)).getDescriptorForType());
    List<?> after = listCommonValues(targets, ((Message) sources.get(0)).getDescriptorForType());
    return countValues(before).equals(countValues(after))
        ? IntStream.range(0, before.size())
            .filter(index -> !before.get(index).equals(after.get(index)))
            .boxed()
            .collect(Collectors.toSet())
        : Set.of();
  }

  private static Map<Object, Long> countValues(List<?> values) {
    return values.stream().collect(Collectors.groupingBy(value -> value, Collectors.counting()));
  }

  /** Returns, for each message, the fields that {@code otherType} has too, at every depth. */
  private static List<?> listCommonValues(List<?> messages, Descriptor otherType) {
    return messages.stream().map(message -> getCommonValues((Message) message, otherType)).toList();
  }

  private static Map<String, Object> getCommonValues(Message message, Descriptor otherType) {
    Map<String, Object> values = new LinkedHashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      FieldDescriptor other = otherType.findFieldByName(field.getName());
      if (other != null && other.getJavaType() == field.getJavaType()) {
        values.put(
            field.getName(),
            switch (field.getJavaType()) {
              case MESSAGE ->
                  listCommonValues(listChildren(message, field), other.getMessageType());
              case ENUM -> message.getField(field).toString();
              default -> message.getField(field);
            });
      }
    }
    return values;
  }

  public static Message removeAllFields(Message message) {
    return retainFields(message, field -> false);
  }

  /** Returns whether {@code message} or a message within it has an unknown field. */
  public static boolean hasAnyField(StructShape shape, Object message) {
    if (!isEmpty(((Message) message).getUnknownFields())) {
      return true;
    }
    for (StructShape.Field field : shape.getNestedFields()) {
      Object value = field.getter().apply(message);
      if (value instanceof List<?> elements) {
        StructShape element = (StructShape) ((CollectionShape) field.shape()).element();
        for (int index = 0; index < elements.size(); index++) {
          if (hasAnyField(element, elements.get(index))) {
            return true;
          }
        }
      } else if (value != null && hasAnyField((StructShape) field.shape(), value)) {
        return true;
      }
    }
    return false;
  }

  /** Takes a value of {@link #FIELD}. */
  static UnknownFieldSet joinFields(@Nullable Object fieldsByNumber) {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    if (fieldsByNumber != null) {
      ((Map<?, ?>) fieldsByNumber)
          .values()
          .forEach(field -> fields.mergeFrom((UnknownFieldSet) field));
    }
    return fields.build();
  }

  private static boolean isEmpty(UnknownFieldSet fields) {
    return fields.equals(UnknownFieldSet.getDefaultInstance());
  }

  private static Map<String, Object> splitFields(UnknownFieldSet fields) {
    if (isEmpty(fields)) {
      return Map.of();
    }
    Map<String, Object> fieldsByNumber = new LinkedHashMap<>();
    fields
        .asMap()
        .forEach(
            (number, field) ->
                fieldsByNumber.put(
                    number.toString(),
                    UnknownFieldSet.newBuilder().addField(number, field).build()));
    return fieldsByNumber;
  }

  static List<?> listChildren(Message message, FieldDescriptor field) {
    if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      return List.of();
    }
    if (field.isRepeated()) {
      return (List<?>) message.getField(field);
    }
    return message.hasField(field) ? List.of(message.getField(field)) : List.of();
  }

  private static Message retainFields(
      Message message, Predicate<Map.Entry<Integer, UnknownFieldSet.Field>> isRetained) {
    UnknownFieldSet.Builder retained = UnknownFieldSet.newBuilder();
    message.getUnknownFields().asMap().entrySet().stream()
        .filter(isRetained)
        .forEach(field -> retained.addField(field.getKey(), field.getValue()));
    Message.Builder builder = message.toBuilder().setUnknownFields(retained.build());
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      List<Message> children =
          listChildren(message, field).stream()
              .map(child -> retainFields((Message) child, isRetained))
              .toList();
      if (!children.isEmpty()) {
        builder.setField(field, field.isRepeated() ? children : children.get(0));
      }
    }
    return builder.buildPartial();
  }

  private static final class SetCodec implements Codec<Object> {
    @Override
    public ByteString encode(Object value) {
      return ((UnknownFieldSet) value).toByteString();
    }

    @Override
    public Object decode(ByteString payload) throws IOException {
      return UnknownFieldSet.parseFrom(payload);
    }
  }

  private static final class MapCodec implements Codec<Object> {
    @Override
    public ByteString encode(Object value) {
      return joinFields(value).toByteString();
    }

    @Override
    public Object decode(ByteString payload) throws IOException {
      return splitFields(UnknownFieldSet.parseFrom(payload));
    }
  }
}
