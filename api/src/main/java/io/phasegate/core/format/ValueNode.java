package io.phasegate.core.format;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A part of a value, from which a residual's path segments lead to the parts within it. */
final class ValueNode {
  private final Shape shape;
  private final Object value;
  private final Map<String, Optional<ValueNode>> children = new HashMap<>();
  private @Nullable Map<String, Object> entries;

  ValueNode(Shape shape, Object value) {
    this.shape = shape;
    this.value = value;
  }

  Shape getShape() {
    return shape;
  }

  Object getValue() {
    return value;
  }

  /** Returns null if the part is null or absent, or the type has no such path. */
  @Nullable ValueNode findNode(List<String> path) {
    ValueNode node = this;
    for (String segment : path) {
      node = node.children.computeIfAbsent(segment, node::createChild).orElse(null);
      if (node == null) {
        return null;
      }
    }
    return node;
  }

  private Optional<ValueNode> createChild(String segment) {
    Shape resolved = shape.resolveShape(value);
    if (resolved instanceof StructShape struct) {
      StructShape.Field field = struct.findField(segment);
      return field == null
          ? Optional.empty()
          : Optional.ofNullable(field.getter().apply(value))
              .map(child -> new ValueNode(field.shape(), child));
    }
    if (resolved instanceof CollectionShape collection && collection.isKeyed()) {
      if (entries == null) {
        entries = collection.toEntries(value);
      }
      return Optional.ofNullable(entries.get(segment))
          .map(child -> new ValueNode(collection.element(), child));
    }
    return Optional.empty();
  }
}
