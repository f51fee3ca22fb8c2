package io.phasegate.internal.format.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives shapes from Protobuf descriptors. */
public final class ProtobufShapes {
  private final Map<String, String> keyFields;
  private final Map<String, StructShape> structs = new HashMap<>();

  /** Takes a map from the full name of a message type to its key field. */
  public ProtobufShapes(Map<String, String> keyFields) {
    this.keyFields = keyFields;
  }

  public ProtobufShapes withKey(StructShape element, String keyField) {
    Map<String, String> extended = new HashMap<>(keyFields);
    Message prototype = (Message) Objects.requireNonNull(element.getEmptyValue());
    extended.put(prototype.getDescriptorForType().getFullName(), keyField);
    return new ProtobufShapes(extended);
  }

  public StructShape getShape(Message message) {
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
    struct.addImplicitField(UnknownFields.FIELD);
    return struct;
  }

  private Shape createFieldShape(Message prototype, FieldDescriptor field) {
    Codec<Object> codec = new FieldCodec(prototype, field);
    Shape element;
    Supplier<StructShape.Field> key = null;
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      element = getShape(prototype.newBuilderForType().newBuilderForField(field).buildPartial());
      String keyName =
          field.isMapField() ? "key" : keyFields.get(field.getMessageType().getFullName());
      if (keyName != null) {
        key = () -> Objects.requireNonNull(((StructShape) element).findField(keyName));
      }
    } else {
      element = new Shape.Scalar(codec, describeScalar(field), true);
    }
    return field.isRepeated()
        ? new CollectionShape.ListShape(codec, element, key, elements -> elements)
        : element;
  }

  /** Adds what the layout omits for each field of {@code type}, and of the messages within it. */
  public static void describeEncodings(
      Descriptor type, String path, Set<Descriptor> ancestors, Map<String, String> encodings) {
    if (!ancestors.add(type)) {
      return;
    }
    for (FieldDescriptor field : type.getFields()) {
      String fieldPath = StructuredCodec.appendName(path, field.getName());
      String encoding = describeEncoding(field);
      if (!encoding.isEmpty()) {
        encodings.put(fieldPath, encoding);
      }
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        String suffix = field.isRepeated() ? StructuredCodec.ELEMENT_SUFFIX : "";
        describeEncodings(field.getMessageType(), fieldPath + suffix, ancestors, encodings);
      }
    }
    ancestors.remove(type);
  }

  private static String describeEncoding(FieldDescriptor field) {
    List<String> traits = new ArrayList<>();
    if (field.isRequired()) {
      traits.add("required");
    }
    if (field.isMapField()) {
      traits.add("map");
    }
    if (field.getType() == FieldDescriptor.Type.GROUP) {
      traits.add("group");
    }
    if (field.isPackable() && !field.isPacked()) {
      traits.add("unpacked");
    }
    if (field.getType() == FieldDescriptor.Type.STRING && !field.needsUtf8Check()) {
      traits.add("uncheckedUtf8");
    }
    boolean isClosedEnum =
        field.getType() == FieldDescriptor.Type.ENUM && field.legacyEnumFieldTreatedAsClosed();
    if (isClosedEnum) {
      traits.add("closed");
    }
    if (field.hasDefaultValue() || (isClosedEnum && !field.isRepeated())) {
      Object value = field.getDefaultValue();
      traits.add(
          "default=" + (value instanceof ByteString bytes ? TextFormat.escapeBytes(bytes) : value));
    }
    return String.join(" ", traits);
  }

  /** Returns the part of the field's label that names its oneof, or null if it is in none. */
  public static @Nullable String findOneof(StructShape.Field field) {
    int index = field.label().indexOf("oneof(");
    return index < 0 ? null : field.label().substring(index);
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
          if (name.equals(UnknownFields.FIELD.name())) {
            builder.setUnknownFields(UnknownFields.joinFields(fieldValue));
          } else if (fieldValue == null) {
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
