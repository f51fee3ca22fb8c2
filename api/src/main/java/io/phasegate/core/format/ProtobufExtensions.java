package io.phasegate.core.format;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The extensions of a proto2 message, which conversions and merges treat as unknown fields. */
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

  /** Returns the extensions that the file of {@code type} and its imports declare. */
  static ExtensionRegistry createRegistry(Descriptor type) {
    ExtensionRegistry registry = ExtensionRegistry.newInstance();
    addFile(registry, type.getFile(), new HashSet<>());
    return registry.getUnmodifiable();
  }

  private static void addFile(
      ExtensionRegistry registry, FileDescriptor file, Set<FileDescriptor> visitedFiles) {
    if (visitedFiles.add(file)) {
      addScope(registry, file.getExtensions(), file.getMessageTypes());
      file.getDependencies().forEach(imported -> addFile(registry, imported, visitedFiles));
    }
  }

  private static void addScope(
      ExtensionRegistry registry, List<FieldDescriptor> extensions, List<Descriptor> nestedTypes) {
    for (FieldDescriptor extension : extensions) {
      if (extension.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        // getExtension converts a dynamic message to its generated class.
        registry.add(extension, DynamicMessage.getDefaultInstance(extension.getMessageType()));
      } else {
        registry.add(extension);
      }
    }
    nestedTypes.forEach(type -> addScope(registry, type.getExtensions(), type.getNestedTypes()));
  }

  /**
   * Throws if an extension of a message type has an unknown copy, which it may replace or extend.
   */
  static void checkNoMessageHasCopy(Message message) throws IOException {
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
  static Message removeReplacedCopies(Message message) {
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
