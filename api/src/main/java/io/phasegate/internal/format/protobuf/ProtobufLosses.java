package io.phasegate.internal.format.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the values that Protobuf's parser or serializer changes without an error. */
public final class ProtobufLosses {
  /** Below the parser's limit of 100. */
  private static final int MAX_PLAIN_DEPTH = 50;

  private ProtobufLosses() {}

  /**
   * Returns whether no message of {@code type} has extensions or exceeds the parser's depth limit.
   */
  public static boolean isPlainType(Descriptor type, Set<Descriptor> ancestors) {
    if (type.isExtendable() || ancestors.size() == MAX_PLAIN_DEPTH || !ancestors.add(type)) {
      return false;
    }
    boolean isPlain =
        type.getFields().stream()
            .allMatch(
                field ->
                    field.getJavaType() != FieldDescriptor.JavaType.MESSAGE
                        || isPlainType(field.getMessageType(), ancestors));
    ancestors.remove(type);
    return isPlain;
  }

  public static boolean mayHaveReplacedSurrogate(ByteString payload) {
    return payload.toString(StandardCharsets.ISO_8859_1).indexOf('?') >= 0;
  }

  /** Throws if parsing {@code payload} truncates an integer or replaces malformed UTF-8. */
  public static void checkPayload(Descriptor type, ByteString payload) throws IOException {
    CodedInputStream input = payload.newCodedInput();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null && wireType == WireFormat.WIRETYPE_VARINT) {
        checkVarint(field, input.readRawVarint64());
      } else if (field != null && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        checkBytes(field, input.readBytes());
      } else {
        input.skipField(tag);
      }
    }
  }

  /** Throws if a string has an unpaired surrogate, which is serialized as a question mark. */
  public static void checkStrings(Message message) throws IOException {
    for (Map.Entry<FieldDescriptor, Object> field : message.getAllFields().entrySet()) {
      for (Object value :
          field.getValue() instanceof List<?> values ? values : List.of(field.getValue())) {
        if (value instanceof Message child) {
          checkStrings(child);
        } else if (value instanceof String text
            && !StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
          throw new IOException("field=" + field.getKey().getName() + " has an unpaired surrogate");
        }
      }
    }
  }

  private static void checkBytes(FieldDescriptor field, ByteString bytes) throws IOException {
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      checkPayload(field.getMessageType(), bytes);
    } else if (field.getType() == FieldDescriptor.Type.STRING && !bytes.isValidUtf8()) {
      throw createLoss(field);
    } else if (field.isPackable()
        && field.getLiteType().getWireType() == WireFormat.WIRETYPE_VARINT) {
      for (CodedInputStream input = bytes.newCodedInput(); !input.isAtEnd(); ) {
        checkVarint(field, input.readRawVarint64());
      }
    }
  }

  private static void checkVarint(FieldDescriptor field, long value) throws IOException {
    boolean fits =
        switch (field.getType()) {
          case INT32, ENUM -> value == (int) value;
          case UINT32, SINT32 -> value >>> Integer.SIZE == 0;
          case BOOL -> value >>> 1 == 0;
          default -> true;
        };
    if (!fits) {
      throw createLoss(field);
    }
  }

  private static IOException createLoss(FieldDescriptor field) {
    return new IOException("decoding changes the value of field=" + field.getName());
  }
}
