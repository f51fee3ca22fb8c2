package io.phasegate.testkit;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the fields of a record, bean or Protobuf message, and list elements. */
final class ValueParts {
  private ValueParts() {}

  /** Returns the parts by name or index. Any other value has none. */
  static Map<String, @Nullable Object> listParts(@Nullable Object value)
      throws ReflectiveOperationException {
    Map<String, @Nullable Object> parts = new LinkedHashMap<>();
    if (value instanceof List<?> elements) {
      elements.forEach(element -> parts.put(Integer.toString(parts.size()), element));
    } else if (value instanceof Message message) {
      for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
        boolean isSet = field.isRepeated() || message.hasField(field);
        parts.put(field.getName(), isSet ? message.getField(field) : null);
      }
    } else if (value != null && !(value instanceof Enum)) {
      for (Field field : listFields(value.getClass())) {
        parts.put(field.getName(), field.get(value));
      }
    }
    return parts;
  }

  /** Returns a copy of {@code value} with {@code replacement} at {@code path}. */
  static @Nullable Object replacePart(
      @Nullable Object value, List<String> path, @Nullable Object replacement)
      throws ReflectiveOperationException {
    if (path.isEmpty() || value == null) {
      return replacement;
    }
    Map<String, @Nullable Object> parts = listParts(value);
    String name = path.get(0);
    Object part = replacePart(parts.get(name), path.subList(1, path.size()), replacement);
    parts.put(name, part);
    if (value instanceof List) {
      return new ArrayList<>(parts.values());
    }
    if (value instanceof Message message) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByName(name);
      Message.Builder builder = message.toBuilder();
      return (part == null ? builder.clearField(field) : builder.setField(field, part)).build();
    }
    Class<?> type = value.getClass();
    RecordComponent[] components =
        type.isRecord() ? type.getRecordComponents() : new RecordComponent[0];
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    Object copy =
        constructor.newInstance(
            Arrays.stream(components).map(component -> parts.get(component.getName())).toArray());
    for (Field field : type.isRecord() ? Collections.<Field>emptyList() : listFields(type)) {
      field.set(copy, parts.get(field.getName()));
    }
    return copy;
  }

  private static List<Field> listFields(Class<?> valueClass) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = valueClass;
        type != null && !type.getName().startsWith("java.");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0
            && !field.isSynthetic()
            && field.trySetAccessible()) {
          fields.add(field);
        }
      }
    }
    return fields;
  }
}
