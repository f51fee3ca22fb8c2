package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a Protobuf message that its type does not declare. */
final class UnknownFields {
  /** The implicit field of every message: a map from field number to a set with that field only. */
  static final StructShape.Field FIELD =
      new StructShape.Field(
          "#unknown",
          new CollectionShape.MapShape(
              new MapCodec(),
              new Shape.Scalar(new SetCodec(), "unknown", true),
              String.class::cast,
              entries -> entries),
          message -> splitFields(((Message) message).getUnknownFields()),
          "");

  /** The unknown fields with one number in all the messages that {@code path} leads to. */
  record Location(List<FieldDescriptor> path, int number) {
    @Override
    public String toString() {
      return path.stream().map(field -> field.getName() + ".").collect(Collectors.joining())
          + number;
    }
  }

  private UnknownFields() {}

  static Set<Location> listLocations(Message message) {
    Set<Location> locations = new LinkedHashSet<>();
    message
        .getUnknownFields()
        .asMap()
        .keySet()
        .forEach(number -> locations.add(new Location(List.of(), number)));
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      for (Object child : listChildren(message, field)) {
        for (Location nested : listLocations((Message) child)) {
          locations.add(
              new Location(
                  Stream.concat(Stream.of(field), nested.path().stream()).toList(),
                  nested.number()));
        }
      }
    }
    return locations;
  }

  static Message removeFields(Message message, Location location) {
    return editMessages(
        message,
        location.path(),
        builder ->
            builder.setUnknownFields(
                builder.getUnknownFields().toBuilder().clearField(location.number()).build()));
  }

  /**
   * Removes the messages that {@code location} is in. Returns null if that is {@code message}
   * itself.
   */
  static @Nullable Message removeOwners(Message message, Location location) {
    int lastIndex = location.path().size() - 1;
    return lastIndex < 0
        ? null
        : editMessages(
            message,
            location.path().subList(0, lastIndex),
            builder -> builder.clearField(location.path().get(lastIndex)));
  }

  private static Message editMessages(
      Message message, List<FieldDescriptor> path, UnaryOperator<Message.Builder> edit) {
    if (path.isEmpty()) {
      return edit.apply(message.toBuilder()).buildPartial();
    }
    FieldDescriptor field = path.get(0);
    List<Message> children =
        listChildren(message, field).stream()
            .map(child -> editMessages((Message) child, path.subList(1, path.size()), edit))
            .toList();
    return children.isEmpty()
        ? message
        : message.toBuilder()
            .setField(field, field.isRepeated() ? children : children.get(0))
            .buildPartial();
  }

  /**
   * Removes from a converter's {@code result} the unknown fields that were not unknown in its
   * {@code argument}. A converter that parses the argument's bytes leaves the other version's
   * fields there, where a put would erase them and where they would override an edit of a oneof.
   */
  static Message removeIntroducedFields(Message result, Message argument) {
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
  static Message copyFields(Message source, Message target) {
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
      for (int index = 0; sources.size() == targets.size() && index < sources.size(); index++) {
        Message sourceChild = (Message) sources.get(index);
        Message targetChild = (Message) targets.get(index);
        if (!targetField.isRepeated()) {
          builder.setField(targetField, copyFields(sourceChild, targetChild));
        } else if (isSameElement(sourceChild, targetChild)) {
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

  static Message removeAllFields(Message message) {
    return retainFields(message, field -> false);
  }

  /** Returns whether {@code message} or a message within it has an unknown field. */
  static boolean hasAnyField(StructShape shape, Object message) {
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

  private static List<?> listChildren(Message message, FieldDescriptor field) {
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
