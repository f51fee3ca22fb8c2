package io.phasegate.internal.format.shape;

import io.phasegate.internal.format.merge.FieldPatch;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A part of a value, from which a residual's path segments lead to the parts within it. */
public final class ValueNode {
  private final Shape shape;
  private final Object value;
  private final Map<String, Optional<ValueNode>> children = new HashMap<>();
  private @Nullable Map<String, Object> entries;

  public ValueNode(Shape shape, Object value) {
    this.shape = shape;
    this.value = value;
  }

  public Shape getShape() {
    return shape;
  }

  public Object getValue() {
    return value;
  }

  /** Returns null if the part is null or absent, or the type has no such path. */
  public @Nullable ValueNode findNode(List<String> path) {
    ValueNode node = this;
    for (String segment : path) {
      node = node.children.computeIfAbsent(segment, node::createChild).orElse(null);
      if (node == null) {
        return null;
      }
    }
    return node;
  }

  /**
   * Returns whether this part is a list. Only there can a segment name a key or an order: in a map,
   * the same text is an application's key.
   */
  public boolean isList() {
    return shape.resolveShape(value) instanceof CollectionShape.ListShape;
  }

  /** Returns whether the part is null, absent or an empty collection. */
  public boolean isCleared(List<String> path) {
    ValueNode node = findNode(path);
    if (node != null && node.shape instanceof CollectionShape.MapShape) {
      return ((Map<?, ?>) node.value).isEmpty();
    }
    return node == null
        || (node.shape instanceof CollectionShape.ListShape
            && CollectionShape.ListShape.getElements(node.value).isEmpty());
  }

  /** Returns a copy of the value in which each of {@code paths} {@link #isCleared}. */
  public Object clearParts(Collection<List<String>> paths) throws IOException {
    List<ResidualField> changes = new ArrayList<>();
    for (List<String> path : paths) {
      ResidualField.Builder change = ResidualField.newBuilder().addAllPath(path);
      ValueNode node = findNode(path);
      if (node != null && node.shape instanceof CollectionShape collection) {
        change.setValue(collection.codec().encode(collection.fromEntries(new HashMap<>())));
      }
      changes.add(change.build());
    }
    return FieldPatch.applyFields(shape, value, changes);
  }

  /** Returns a copy of the value with {@code replacement} at {@code path}, which must exist. */
  public Object replacePart(List<String> path, Object replacement) throws IOException {
    ResidualField change =
        ResidualField.newBuilder()
            .addAllPath(path)
            .setValue(Objects.requireNonNull(findNode(path)).shape.codec().encode(replacement))
            .build();
    return FieldPatch.applyFields(shape, value, List.of(change));
  }

  /** Returns {@code path} with the key of each list, for a version that may declare another. */
  public List<String> addKeySegments(List<String> path) {
    List<String> segments = new ArrayList<>();
    ValueNode node = this;
    for (String segment : path) {
      if (node != null && node.shape instanceof CollectionShape.ListShape list) {
        Supplier<StructShape.Field> key = list.key();
        if (key != null) {
          segments.add(CollectionShape.ListShape.KEY_PREFIX + key.get().name());
        }
      }
      segments.add(segment);
      node = node == null ? null : node.findNode(List.of(segment));
    }
    return segments;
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
    if (resolved instanceof CollectionShape.ListShape list
        && segment.startsWith(CollectionShape.ListShape.KEY_PREFIX)) {
      return Optional.ofNullable(list.findKeyedShape(segment))
          .map(keyed -> new ValueNode(keyed, value));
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
