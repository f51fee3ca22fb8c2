package io.phasegate.compatibility;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The messages and enums that one build sends, logs or stores. */
public final class ProtocolSchema {
  /** The full name of each field and enum value, with its number and type. */
  final Map<String, String> definitions = new TreeMap<>();

  private final Set<String> typeNames = new HashSet<>();

  ProtocolSchema(PhasegateBuild build) throws IOException, ReflectiveOperationException {
    for (String source : build.readSources(".proto").values()) {
      String className =
          findOption(source, "java_package") + "." + findOption(source, "java_outer_classname");
      Object descriptor =
          build.classLoader().loadClass(className).getMethod("getDescriptor").invoke(null);
      Object proto = descriptor.getClass().getMethod("toProto").invoke(descriptor);
      FileDescriptorProto file =
          FileDescriptorProto.parseFrom(
              (byte[]) proto.getClass().getMethod("toByteArray").invoke(proto));
      addTypes(file.getPackage(), file.getMessageTypeList(), file.getEnumTypeList());
    }
  }

  /** Returns the names that added-fields.txt lists as one of {@code kinds}. */
  public static Set<String> readAddedNames(String... kinds) throws IOException {
    return Files.readAllLines(Path.of("added-fields.txt")).stream()
        .map(line -> line.split(" +", 2))
        .filter(words -> Arrays.asList(kinds).contains(words[0]))
        .map(words -> words[1].strip())
        .collect(Collectors.toSet());
  }

  /** Returns whether this schema has the message or enum of the field or value {@code name}. */
  boolean hasTypeOf(String name) {
    return typeNames.contains(name.substring(0, name.lastIndexOf('.')));
  }

  private void addTypes(
      String scope, List<DescriptorProto> messages, List<EnumDescriptorProto> enums) {
    for (DescriptorProto message : messages) {
      String name = scope + "." + message.getName();
      typeNames.add(name);
      for (FieldDescriptorProto field : message.getFieldList()) {
        definitions.put(
            name + "." + field.getName(),
            "%d %s %s %s"
                .formatted(
                    field.getNumber(), field.getLabel(), field.getType(), field.getTypeName()));
      }
      addTypes(name, message.getNestedTypeList(), message.getEnumTypeList());
    }
    for (EnumDescriptorProto type : enums) {
      String name = scope + "." + type.getName();
      typeNames.add(name);
      type.getValueList()
          .forEach(
              value ->
                  definitions.put(name + "." + value.getName(), String.valueOf(value.getNumber())));
    }
  }

  private static String findOption(String source, String name) {
    return Pattern.compile("option " + name + " = \"(.*)\"")
        .matcher(source)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
