package io.phasegate.internal.format.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import io.phasegate.internal.format.shape.StructShape;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Copies a Jackson value with some of its properties replaced. */
final class JsonCopiers {
  private JsonCopiers() {}

  static StructShape.Copier createCopier(JavaType type, JsonBean bean) {
    if (!type.isRecordType()) {
      return bean::copyWith;
    }
    Map<String, String> propertyNames = new HashMap<>();
    for (RecordComponent component : type.getRawClass().getRecordComponents()) {
      for (BeanPropertyWriter property : bean.getProperties()) {
        if (property.getMember().getName().equals(component.getName())) {
          propertyNames.put(component.getName(), property.getName());
        }
      }
    }
    Set<String> componentFields = Set.copyOf(propertyNames.values());
    StructShape.Copier recordCopier = createRecordCopier(type.getRawClass(), propertyNames);
    return (value, changes) ->
        componentFields.containsAll(changes.keySet())
            ? recordCopier.copyWith(value, changes)
            : bean.copyWith(value, changes);
  }

  /** Calls the canonical constructor, which avoids serializing the unchanged components. */
  private static StructShape.Copier createRecordCopier(
      Class<?> type, Map<String, String> propertyNames) {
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
