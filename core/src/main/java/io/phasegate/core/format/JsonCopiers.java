package io.phasegate.core.format;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies a Jackson value with some of its properties replaced. */
final class JsonCopiers {
  private JsonCopiers() {}

  static StructShape.Copier createCopier(
      ObjectMapper mapper,
      JavaType type,
      List<BeanPropertyWriter> properties,
      Codec<Object> codec) {
    if (type.isRecordType()) {
      return createRecordCopier(type.getRawClass(), properties);
    }
    return (value, changes) -> {
      ObjectNode tree = mapper.valueToTree(value);
      for (BeanPropertyWriter property : properties) {
        if (changes.containsKey(property.getName())) {
          String json =
              mapper
                  .writerFor(property.getType())
                  .writeValueAsString(changes.get(property.getName()));
          tree.putRawValue(property.getName(), new RawValue(json));
        }
      }
      return codec.decode(UnsafeByteOperations.unsafeWrap(mapper.writeValueAsBytes(tree)));
    };
  }

  /** Calls the canonical constructor, which avoids serializing the unchanged components. */
  private static StructShape.Copier createRecordCopier(
      Class<?> type, List<BeanPropertyWriter> properties) {
    Map<String, String> propertyNames = new HashMap<>();
    properties.forEach(
        property -> propertyNames.put(property.getMember().getName(), property.getName()));
    Method[] accessors =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getAccessor)
            .toArray(Method[]::new);
    Class<?>[] componentTypes =
        Arrays.stream(accessors).map(Method::getReturnType).toArray(Class<?>[]::new);
    Constructor<?> constructor =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(candidate -> Arrays.equals(candidate.getParameterTypes(), componentTypes))
            .findFirst()
            .orElseThrow();
    constructor.setAccessible(true);
    Method.setAccessible(accessors, true);
    return (value, changes) -> {
      try {
        Object[] arguments = new Object[accessors.length];
        for (int index = 0; index < arguments.length; index++) {
          String name = propertyNames.get(accessors[index].getName());
          arguments[index] =
              changes.containsKey(name) ? changes.get(name) : accessors[index].invoke(value);
        }
        return constructor.newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        throw new IOException(
            "type=" + type.getName() + " rejects the values of fields=" + changes.keySet(), e);
      }
    };
  }
}
