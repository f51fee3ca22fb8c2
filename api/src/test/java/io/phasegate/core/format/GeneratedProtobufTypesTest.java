package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Generated proto2 and proto3 types keep every field, also if the converters parse bytes. */
class GeneratedProtobufTypesTest {
  private static final int FIRST_SEED = Integer.getInteger("firstSeed", 0);
  private static final int TYPE_COUNT = Integer.getInteger("typeCount", 60);
  private static final int MESSAGE_COUNT = 3;
  private static final int FIELD_COUNT = 8;

  @ParameterizedTest
  @CsvSource({"proto2,true", "proto2,false", "proto3,true", "proto3,false"})
  void keepsEveryField(String syntax, boolean keepsUnknownFields) throws Exception {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + TYPE_COUNT; seed++) {
      List<Message> prototypes = new ArrayList<>();
      for (int version = 0; version <= 2; version++) {
        prototypes.add(generateType(syntax, version, new Random(seed)));
      }
      try {
        new ProtobufHistory(prototypes, keepsUnknownFields).runHistory(new Random(seed));
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed=" + seed + ": " + e, e);
      }
    }
  }

  /** The old payload has fields that its version does not declare, at any depth. */
  @ParameterizedTest
  @CsvSource({"proto2,true", "proto2,false", "proto3,true", "proto3,false"})
  void keepsOrRefusesEveryUnknownField(String syntax, boolean keepsUnknownFields) throws Exception {
    int convertedCount = 0;
    for (int seed = FIRST_SEED; seed < FIRST_SEED + TYPE_COUNT; seed++) {
      List<Message> prototypes = new ArrayList<>();
      for (int version = 0; version <= 2; version++) {
        prototypes.add(generateType(syntax, version, new Random(seed)));
      }
      ProtobufHistory history = new ProtobufHistory(prototypes, keepsUnknownFields);
      Format<Object> format = history.getUpgrade().newBuild();
      Random random = new Random(seed);
      history.editModel(1, random);
      Message legacy = addUnknownFields((Message) history.editModel(1, random), random);
      Envelope stored =
          Envelope.newBuilder().setVersion(1).setPayload(legacy.toByteString()).build();
      Envelope migrated;
      try {
        migrated = format.convert(stored, States.SWITCHED);
      } catch (PhasegateException e) {
        assertThat(e).as("seed=%d", seed).hasMessageContaining("cannot hold the unknown field");
        continue;
      }
      convertedCount++;
      assertThat(history.getUpgrade().oldBuild().decode(format.convert(migrated, States.EXPANDED)))
          .as("seed=%d", seed)
          .isEqualTo(legacy);
      assertThat(format.decode(format.convert(migrated, States.CONTRACTED)))
          .as("seed=%d", seed)
          .isEqualTo(removeOldFields(legacy, prototypes.get(2)));
    }
    assertThat(convertedCount).isGreaterThan(TYPE_COUNT / 2);
  }

  private static Message addUnknownFields(Message message, Random random) {
    Message.Builder builder = message.toBuilder();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                builder.setField(
                    field,
                    value instanceof List<?> elements
                        ? elements.stream()
                            .map(element -> addUnknownFields((Message) element, random))
                            .toList()
                        : addUnknownFields((Message) value, random));
              }
            });
    if (random.nextBoolean()) {
      builder.setUnknownFields(
          UnknownFieldSet.newBuilder()
              .mergeVarintField(FIELD_COUNT + 1 + random.nextInt(3), random.nextInt())
              .build());
    }
    return builder.build();
  }

  /** Returns {@code old} as {@code prototype}'s type, with its unknown fields. */
  private static Message removeOldFields(Message old, Message prototype) {
    Message.Builder builder =
        prototype.newBuilderForType().setUnknownFields(old.getUnknownFields());
    old.getAllFields()
        .forEach(
            (oldField, value) -> {
              FieldDescriptor field =
                  prototype.getDescriptorForType().findFieldByNumber(oldField.getNumber());
              if (field != null && field.getType() != FieldDescriptor.Type.MESSAGE) {
                builder.setField(field, value);
              } else if (field != null) {
                Message child = DynamicMessage.getDefaultInstance(field.getMessageType());
                builder.setField(
                    field,
                    value instanceof List<?> elements
                        ? elements.stream()
                            .map(element -> removeOldFields((Message) element, child))
                            .toList()
                        : removeOldFields((Message) value, child));
              }
            });
    return builder.build();
  }

  /** Version 0 has the fields of both versions. Fields 2 to 4 form a oneof. */
  private static Message generateType(String syntax, int version, Random random) throws Exception {
    StringBuilder file = new StringBuilder("name: 'generated.proto' syntax: '" + syntax + "'");
    for (int depth = 0; depth < MESSAGE_COUNT; depth++) {
      file.append(
          " message_type {name: 'M%d' oneof_decl {name: 'choice'} field {name: 'key' number: 1 type: TYPE_STRING label: %s}"
              .formatted(depth, syntax.equals("proto2") ? "LABEL_REQUIRED" : "LABEL_OPTIONAL"));
      for (int number = 2; number <= FIELD_COUNT; number++) {
        int onlyVersion = number == 2 ? 0 : Math.max(0, random.nextInt(4) - 1);
        String type =
            number > 4 && depth + 1 < MESSAGE_COUNT && random.nextBoolean()
                ? "TYPE_MESSAGE type_name: 'M" + (depth + 1) + "'"
                : GeneratedJsonType.pickElement(
                    random, List.of("TYPE_STRING", "TYPE_SINT64", "TYPE_DOUBLE", "TYPE_BYTES"));
        String label = random.nextBoolean() ? "label: LABEL_REPEATED" : "label: LABEL_OPTIONAL";
        if (version == 0 || onlyVersion == 0 || onlyVersion == version) {
          file.append(
              " field {name: 'field%d' number: %1$d type: %s %s}"
                  .formatted(number, type, number <= 4 ? "oneof_index: 0" : label));
        }
      }
      file.append("}");
    }
    return defineType(file.toString());
  }

  /** Returns the default instance of the first message in the text of a FileDescriptorProto. */
  static Message defineType(String fileText) throws Exception {
    FileDescriptorProto file = TextFormat.parse(fileText, FileDescriptorProto.class);
    return DynamicMessage.getDefaultInstance(
        FileDescriptor.buildFrom(file, new FileDescriptor[0]).getMessageTypes().get(0));
  }

  static Message reparseMessage(Object message, Message prototype, boolean keepsUnknownFields) {
    Parser<? extends Message> parser = prototype.getParserForType();
    try {
      return (keepsUnknownFields ? parser : DiscardUnknownFieldsParser.wrap(parser))
          .parseFrom(((Message) message).toByteString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class ProtobufHistory implements GeneratedHistory {
    private final List<Message> prototypes;
    private final Upgrade<Object, Object> upgrade;
    private Message model;
    private long editCount;

    ProtobufHistory(List<Message> prototypes, boolean keepsUnknownFields) {
      this.prototypes = prototypes;
      model = prototypes.get(0);
      upgrade =
          Upgrade.of(
              createCodec(prototypes.get(1)),
              createCodec(prototypes.get(2)),
              old -> reparseMessage(old, prototypes.get(2), keepsUnknownFields),
              value -> reparseMessage(value, prototypes.get(1), keepsUnknownFields));
    }

    @Override
    public Upgrade<Object, Object> getUpgrade() {
      return upgrade;
    }

    @Override
    public Object editModel(int version, Random random) {
      model = editMessage(model, prototypes.get(version).getDescriptorForType(), random);
      return reparseMessage(model, prototypes.get(version), false);
    }

    @Override
    public void checkValue(int version, Object actual) {
      assertThat(actual).isEqualTo(reparseMessage(model, prototypes.get(version), false));
    }

    private Message editMessage(Message message, Descriptor visibleType, Random random) {
      Message.Builder builder = message.toBuilder();
      for (FieldDescriptor visible : visibleType.getFields()) {
        FieldDescriptor field =
            message.getDescriptorForType().findFieldByNumber(visible.getNumber());
        if (field.getNumber() == 1 ? message.hasField(field) : random.nextInt(3) > 0) {
          continue;
        }
        if (field.isRepeated()) {
          builder.clearField(field);
          for (Object element : (List<?>) message.getField(field)) {
            if (random.nextInt(4) > 0) {
              builder.addRepeatedField(field, editValue(element, visible, random));
            }
          }
          Object initial =
              field.getType() == FieldDescriptor.Type.MESSAGE
                  ? DynamicMessage.getDefaultInstance(field.getMessageType())
                  : "";
          builder.addRepeatedField(field, editValue(initial, visible, random));
        } else {
          builder.setField(field, editValue(message.getField(field), visible, random));
        }
      }
      return builder.build();
    }

    private Object editValue(Object value, FieldDescriptor visible, Random random) {
      editCount++;
      return switch (visible.getType()) {
        case MESSAGE -> editMessage((Message) value, visible.getMessageType(), random);
        case STRING -> "text" + editCount;
        case BYTES -> ByteString.copyFromUtf8("bytes" + editCount);
        case DOUBLE -> editCount + 0.5;
        default -> editCount;
      };
    }

    @SuppressWarnings("unchecked")
    private static Codec<Object> createCodec(Message prototype) {
      ProtobufCodec<?> codec = ProtobufCodec.of(prototype);
      for (String path : codec.describeLayout().keySet()) {
        if (path.endsWith("[].key")) {
          codec = codec.withListKey(path.substring(0, path.length() - "[].key".length()), "key");
        }
      }
      return (Codec<Object>) codec;
    }
  }
}
