package io.phasegate.internal.format.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The extensions of a proto2 message, which conversions and merges treat as unknown fields. */
public final class ProtobufExtensions {
  private ProtobufExtensions() {}

  /** Returns whether {@code type} or a message within it has an extension range. */
  public static boolean isExtendable(Descriptor type, Set<Descriptor> visitedTypes) {
    return type.isExtendable()
        || (visitedTypes.add(type)
            && type.getFields().stream()
                .anyMatch(
                    field ->
                        field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                            && isExtendable(field.getMessageType(), visitedTypes)));
  }

  /**
   * Throws if an extension of a message type has an unknown copy, which it may replace or extend.
   */
  public static void checkNoMessageHasCopy(Message message) throws IOException {
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (isSingularExtension(field)
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && message.getUnknownFields().hasField(field.getNumber())) {
        throw new IOException(
            "extension=%s is also an unknown field; parse the message with an ExtensionRegistry before you edit it"
                .formatted(field.getFullName()));
      }
      for (Object child : UnknownFields.listChildren(message, field)) {
        checkNoMessageHasCopy((Message) child);
      }
    }
  }

  /**
   * Removes the unknown copy of each singular scalar extension that is set. It would be serialized
   * last, and so replace the value that was set.
   */
  public static Message removeReplacedCopies(Message message) {
    Message.Builder builder = message.toBuilder();
    UnknownFieldSet.Builder unknownFields = message.getUnknownFields().toBuilder();
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (isSingularExtension(field) && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
        unknownFields.clearField(field.getNumber());
      }
      List<?> children = UnknownFields.listChildren(message, field);
      List<Message> reduced =
          children.stream().map(child -> removeReplacedCopies((Message) child)).toList();
      if (!reduced.equals(children)) {
        builder.setField(field, field.isRepeated() ? reduced : reduced.get(0));
      }
    }
    return builder.setUnknownFields(unknownFields.build()).buildPartial();
  }

  private static boolean isSingularExtension(FieldDescriptor field) {
    return field.isExtension() && !field.isRepeated();
  }
}
