package io.phasegate.internal.client;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.SqlTable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds what a build declares, in the same way for its manifest and for its session. */
public final class StaticDeclarations {
  private StaticDeclarations() {}

  /** Returns each {@link Format} and {@link SqlTable} in the static fields of {@code type}. */
  public static List<Object> listDeclarations(Class<?> type) throws ReflectiveOperationException {
    List<Object> declarations = new ArrayList<>();
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
        collectDeclarations(field.get(null), declarations);
      }
    }
    return declarations;
  }

  private static void collectDeclarations(@Nullable Object value, List<Object> declarations)
      throws ReflectiveOperationException {
    if (value instanceof Format<?> || value instanceof SqlTable) {
      declarations.add(value);
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        collectDeclarations(element, declarations);
      }
    } else if (value instanceof Record) {
      for (RecordComponent component : value.getClass().getRecordComponents()) {
        if (component.getAccessor().trySetAccessible()) {
          collectDeclarations(component.getAccessor().invoke(value), declarations);
        }
      }
    }
  }
}
