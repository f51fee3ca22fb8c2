package io.phasegate.internal.format.identity;

import com.google.protobuf.Message;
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

  private final boolean trustsContainers;

  private IterationOrders(boolean trustsContainers) {
    this.trustsContainers = trustsContainers;
  }

  static boolean hasUnstableOrder(Shape shape, Object value) {
    return new IterationOrders(/* trustsContainers= */ true).findUnstableOrder(shape, value);
  }

  /** A converter can have filled even an ordered container from an unstable one. */
  static boolean hasSetOrMapWithSeveralElements(Shape shape, @Nullable Object value) {
    return new IterationOrders(/* trustsContainers= */ false).findUnstableOrder(shape, value);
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
    return ((value instanceof Set || isProtobufMap(elements)) && isUnstable(value, elements))
        || elements.stream().anyMatch(child -> findUnstableOrder(collection.element(), child));
  }

  private static boolean isProtobufMap(Collection<?> elements) {
    return !elements.isEmpty()
        && elements.iterator().next() instanceof Message entry
        && entry.getDescriptorForType().getOptions().getMapEntry();
  }

  /** Only the hash codes of the JDK's value types are known not to depend on an identity. */
  private boolean isUnstable(Object container, Collection<?> keys) {
    if (keys.size() < 2 || !trustsContainers) {
      return keys.size() >= 2;
    }
    if (container instanceof LinkedHashSet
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
