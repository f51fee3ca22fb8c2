package io.phasegate.internal.format.identity;

import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Finds the sets and maps whose iteration order may differ between JVMs. */
final class IterationOrders {
  private final Set<Object> visitedValues = Collections.newSetFromMap(new IdentityHashMap<>());

  private IterationOrders() {}

  static boolean hasUnstableOrder(Shape shape, Object value) {
    return new IterationOrders().findUnstableOrder(shape, value);
  }

  private boolean findUnstableOrder(Shape shape, @Nullable Object value) {
    if (value == null || !visitedValues.add(value)) {
      return false;
    }
    if (shape instanceof StructShape struct) {
      return struct.getStateFields().stream()
          .anyMatch(field -> findUnstableOrder(field.shape(), field.getter().apply(value)));
    }
    if (!(shape instanceof CollectionShape collection)) {
      return false;
    }
    if (value instanceof Map<?, ?> map) {
      return isUnstable(map, map.keySet())
          || map.values().stream()
              .anyMatch(child -> findUnstableOrder(collection.element(), child));
    }
    Collection<?> elements = CollectionShape.ListShape.getElements(value);
    return (value instanceof Set && isUnstable(value, elements))
        || elements.stream().anyMatch(child -> findUnstableOrder(collection.element(), child));
  }

  /** Only the hash codes of the JDK's value types are known not to depend on an identity. */
  private static boolean isUnstable(Object container, Collection<?> keys) {
    if (keys.size() < 2
        || container instanceof LinkedHashSet
        || container instanceof LinkedHashMap
        || container instanceof SortedSet
        || container instanceof SortedMap
        || container instanceof EnumSet
        || container instanceof EnumMap) {
      return false;
    }
    boolean isHashed = container instanceof HashSet || container instanceof HashMap;
    // Set.of and Map.of use a salt of the JVM, and a view may have any order.
    return !isHashed
        || keys.stream().anyMatch(key -> !(key instanceof String || key instanceof Number));
  }
}
