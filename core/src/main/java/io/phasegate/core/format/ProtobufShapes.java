package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives shapes from Protobuf descriptors. */
final class ProtobufShapes {
  private final Map<String, String> keyFields;
  private final Map<String, StructShape> structs = new HashMap<>();

  /** Takes a map from the full name of a message type to its key field. */
  ProtobufShapes(Map<String, String> keyFields) {
    this.keyFields = keyFields;
  }

  ProtobufShapes withKey(StructShape element, String keyField) {
    Map<String, String> extended = new HashMap<>(keyFields);
    Message prototype = (Message) Objects.requireNonNull(element.getEmptyValue());
    extended.put(prototype.getDescriptorForType().getFullName(), keyField);
    return new ProtobufShapes(extended);
  }

  StructShape getShape(Message message) {
    Message prototype = message.getDefaultInstanceForType();
    Descriptor descriptor = prototype.getDescriptorForType();
    StructShape existing = structs.get(descriptor.getFullName());
    if (existing != null) {
      return existing;
    }
    StructShape struct =
        new StructShape(new MessageCodec(prototype), prototype, ProtobufShapes::copyWith);
    structs.put(descriptor.getFullName(), struct);
    for (FieldDescriptor field : descriptor.getFields()) {
      boolean hasPresence = field.hasPresence();
      struct.addField(
          new StructShape.Field(
              field.getName(),
              createFieldShape(prototype, field),
              value ->
                  hasPresence && !((Message) value).hasField(field)
                      ? null
                      : ((Message) value).getField(field),
              describeLabel(field)));
    }
    return struct;
  }

  private Shape createFieldShape(Message prototype, FieldDescriptor field) {
    Codec<Object> codec = new FieldCodec(prototype, field);
    Shape element;
    String key = null;
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      element = getShape(prototype.newBuilderForType().newBuilderForField(field).buildPartial());
      key = field.isMapField() ? "key" : keyFields.get(field.getMessageType().getFullName());
    } else {
      element = new Shape.Scalar(codec, describeScalar(field), true);
    }
    return field.isRepeated()
        ? new CollectionShape.ListShape(codec, element, key, elements -> elements)
        : element;
  }

  private static String describeLabel(FieldDescriptor field) {
    String number = "#" + field.getNumber() + " ";
    if (field.getRealContainingOneof() != null) {
      return number + "oneof(" + field.getRealContainingOneof().getName() + ") ";
    }
    return field.hasPresence() ? number + "optional " : number;
  }

  private static String describeScalar(FieldDescriptor field) {
    if (field.getJavaType() != FieldDescriptor.JavaType.ENUM) {
      return field.getType().name().toLowerCase(Locale.ROOT);
    }
    return field.getEnumType().getValues().stream()
        .map(constant -> constant.getName() + "=" + constant.getNumber())
        .sorted()
        .collect(Collectors.joining(",", "enum(", ")"));
  }

  private static Object copyWith(Object value, Map<String, @Nullable Object> changes) {
    Message.Builder builder = ((Message) value).toBuilder();
    changes.forEach(
        (name, fieldValue) -> {
          FieldDescriptor field = builder.getDescriptorForType().findFieldByName(name);
          if (fieldValue == null) {
            builder.clearField(field);
          } else {
            builder.setField(field, fieldValue);
          }
        });
    return builder.build();
  }

  private record MessageCodec(Message prototype) implements Codec<Object> {
    @Override
    public ByteString encode(Object value) {
      return ((Message) value).toByteString();
    }

    @Override
    public Object decode(ByteString payload) throws IOException {
      return prototype.getParserForType().parseFrom(payload);
    }
  }

  /** Serializes a field's value as a message in which only that field is set. */
  private record FieldCodec(Message prototype, FieldDescriptor field) implements Codec<Object> {
    @Override
    public ByteString encode(Object value) {
      return prototype.newBuilderForType().setField(field, value).buildPartial().toByteString();
    }

    @Override
    public Object decode(ByteString payload) throws IOException {
      return prototype.getParserForType().parsePartialFrom(payload).getField(field);
    }
  }
}
