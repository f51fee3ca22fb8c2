package io.phasegate.testkit;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Random;

/** Generates Protobuf messages from their descriptors. */
record MessageGenerator(Random random) {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_ELEMENT_COUNT = 3;
  private static final int MAX_NUMBER = 10_000;

  Message generateMessage(Message.Builder builder, int depth) {
    for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
      int valueCount = depth > MAX_DEPTH ? 0 : random.nextInt(MAX_ELEMENT_COUNT + 1);
      if (field.isRepeated()) {
        for (int index = 0; index < valueCount; index++) {
          builder.addRepeatedField(field, generateValue(builder, field, depth));
        }
      } else if (valueCount > 0 || field.isRequired()) {
        builder.setField(field, generateValue(builder, field, depth));
      }
    }
    return builder.build();
  }

  private Object generateValue(Message.Builder parent, FieldDescriptor field, int depth) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt(MAX_NUMBER);
      case LONG -> random.nextLong(MAX_NUMBER);
      case FLOAT -> random.nextFloat(MAX_NUMBER);
      case DOUBLE -> random.nextDouble(MAX_NUMBER);
      case BOOLEAN -> random.nextBoolean();
      case STRING -> Long.toHexString(random.nextLong());
      case BYTE_STRING -> ByteString.copyFromUtf8(Long.toHexString(random.nextLong()));
      case ENUM ->
          field
              .getEnumType()
              .getValues()
              .get(random.nextInt(field.getEnumType().getValues().size()));
      case MESSAGE -> generateMessage(parent.newBuilderForField(field), depth + 1);
    };
  }
}
