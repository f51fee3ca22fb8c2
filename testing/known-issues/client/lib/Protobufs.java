import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.phasegate.core.format.ProtobufCodec;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Builds Protobuf types at run time, so that the cases need no protoc. */
final class Protobufs {
  private Protobufs() {}

  /** Returns the first message type of a proto3 file descriptor in the text format. */
  static Descriptor parseType(String messageTypes) throws Exception {
    FileDescriptorProto file = TextFormat.parse("name: 'case.proto' syntax: 'proto3' " + messageTypes, FileDescriptorProto.class);
    return FileDescriptor.buildFrom(file, new FileDescriptor[0]).getMessageTypes().get(0);
  }

  static ProtobufCodec<DynamicMessage> createCodec(Descriptor type) {
    return ProtobufCodec.of(DynamicMessage.getDefaultInstance(type));
  }

  static DynamicMessage parseText(Descriptor type, String text) throws IOException {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, builder);
    return builder.build();
  }

  static String formatText(DynamicMessage message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message).strip();
  }

  /** Is {@code Type.parseFrom(message.toByteString())}. The control also discards the unknown fields. */
  static DynamicMessage convertByParsing(Descriptor type, DynamicMessage message) {
    try {
      DynamicMessage parsed = DynamicMessage.parseFrom(type, message.toByteString());
      return Fixture.IS_CONTROL ? discardUnknownFields(parsed) : parsed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Takes a message without repeated fields. */
  private static DynamicMessage discardUnknownFields(DynamicMessage message) {
    DynamicMessage.Builder builder = DynamicMessage.newBuilder(message.getDescriptorForType());
    message
        .getAllFields()
        .forEach((field, value) -> builder.setField(field, value instanceof DynamicMessage child ? discardUnknownFields(child) : value));
    return builder.build();
  }
}
