package io.phasegate.core.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The extensions of a proto2 message, which a read returns as unknown fields. */
final class ProtobufExtensions {
  private ProtobufExtensions() {}

  /** Returns whether {@code type} or a message within it has an extension range. */
  static boolean isExtendable(Descriptor type, Set<Descriptor> visitedTypes) {
    return type.isExtendable()
        || (visitedTypes.add(type)
            && type.getFields().stream()
                .anyMatch(
                    field ->
                        field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                            && isExtendable(field.getMessageType(), visitedTypes)));
  }

  /** Throws if {@code message} has an extension, for which a read would return the default. */
  static void checkNoneIsSet(Message message) throws IOException {
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (field.isExtension()) {
        throw new IOException(
            "extension=%s would be read as an unknown field; write the message as it is parsed without an ExtensionRegistry"
                .formatted(field.getFullName()));
      }
      for (Object child : UnknownFields.listChildren(message, field)) {
        checkNoneIsSet((Message) child);
      }
    }
  }

  /**
   * Removes the unknown copy of each singular scalar extension that a converter has set. It would
   * be serialized last, and so replace the value that was set.
   */
  static Message removeReplacedCopies(Message message) {
    Message.Builder builder = message.toBuilder();
    UnknownFieldSet.Builder unknownFields = message.getUnknownFields().toBuilder();
    for (FieldDescriptor field : message.getAllFields().keySet()) {
      if (field.isExtension()
          && !field.isRepeated()
          && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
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
}
