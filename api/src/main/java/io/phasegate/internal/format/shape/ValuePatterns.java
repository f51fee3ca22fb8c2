package io.phasegate.internal.format.shape;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pattern is a path in the notation of a layout, such as {@code lines[].sku}. It stands for that
 * part of every element.
 */
public final class ValuePatterns {
  private final Map<String, ValueNode> nodes = new LinkedHashMap<>();
  private final Set<Object> ancestors = Collections.newSetFromMap(new IdentityHashMap<>());

  private ValuePatterns() {}

  /** Returns the parts of {@code value} that are not null, of each collection's first element. */
  public static Map<String, ValueNode> listParts(Shape shape, Object value) {
    ValuePatterns collector = new ValuePatterns();
    collector.collectParts(shape, value, "");
    return collector.nodes;
  }

  /** Returns the pattern of {@code path}, or null if {@code root} lacks an object around it. */
  public static @Nullable String findPattern(ValueNode root, List<String> path) {
    String pattern = "";
    ValueNode node = root;
    for (String segment : path) {
      if (node == null) {
        return null;
      }
      if (!(segment.startsWith(CollectionShape.ListShape.KEY_PREFIX) && node.isList())) {
        pattern =
            hasElements(node.getShape(), node.getValue())
                ? pattern + StructuredCodec.ELEMENT_SUFFIX
                : StructuredCodec.appendName(pattern, segment);
      }
      node = node.findNode(List.of(segment));
    }
    return pattern;
  }

  public static boolean isWithin(String pattern, String outer) {
    return pattern.equals(outer)
        || pattern.startsWith(outer + ".")
        || pattern.startsWith(outer + StructuredCodec.ELEMENT_SUFFIX);
  }

  /**
   * Returns the path of the field {@code pattern} in each object of {@code root} that has one.
   *
   * @param usesIndexes whether to include the elements of a list without a key
   */
  public static List<List<String>> listPaths(ValueNode root, String pattern, boolean usesIndexes) {
    List<List<String>> paths = new ArrayList<>();
    collectPaths(root, List.of(), "", pattern, usesIndexes, paths);
    return paths;
  }

  private static void collectPaths(
      ValueNode node,
      List<String> path,
      String prefix,
      String pattern,
      boolean usesIndexes,
      List<List<String>> paths) {
    Map<String, String> patternsBySegment = new LinkedHashMap<>();
    if (node.getShape() instanceof StructShape struct) {
      for (StructShape.Field field : struct.getComparedFields()) {
        patternsBySegment.put(field.name(), StructuredCodec.appendName(prefix, field.name()));
      }
    } else if (node.getShape() instanceof CollectionShape collection && collection.isKeyed()) {
      for (String segment : collection.toEntries(node.getValue()).keySet()) {
        patternsBySegment.put(segment, prefix + StructuredCodec.ELEMENT_SUFFIX);
      }
    } else if (usesIndexes
        && node.getShape() instanceof CollectionShape.ListShape
        && !(node.getValue() instanceof Set)) {
      patternsBySegment.put(CollectionShape.ListShape.INDEX_KEY_SEGMENT, prefix);
    }
    patternsBySegment.forEach(
        (segment, childPattern) -> {
          if (!isWithin(pattern, childPattern)) {
            return;
          }
          List<String> childPath = Stream.concat(path.stream(), Stream.of(segment)).toList();
          ValueNode child = node.findNode(List.of(segment));
          if (childPattern.equals(pattern)) {
            paths.add(childPath);
          } else if (child != null) {
            collectPaths(child, childPath, childPattern, pattern, usesIndexes, paths);
          }
        });
  }

  /** The properties of an untyped object count as fields. */
  private static boolean hasElements(Shape shape, Object value) {
    return shape instanceof CollectionShape
        || shape.resolveShape(value) instanceof CollectionShape.ListShape;
  }

  private void collectParts(Shape declaredShape, @Nullable Object value, String pattern) {
    if (value == null) {
      return;
    }
    nodes.put(pattern, new ValueNode(declaredShape, value));
    Shape shape = declaredShape.resolveShape(value);
    if (shape instanceof StructShape struct) {
      collectFields(struct.getComparedFields(), value, pattern);
      // Only declared fields can form a cycle.
      if (ancestors.add(value)) {
        collectFields(struct.getUncomparedFields(), value, pattern);
        ancestors.remove(value);
      }
    } else if (shape instanceof CollectionShape collection && hasElements(declaredShape, value)) {
      Collection<?> elements =
          value instanceof Map<?, ?> map
              ? map.values()
              : CollectionShape.ListShape.getElements(value);
      if (!elements.isEmpty()) {
        collectParts(
            collection.element(),
            elements.iterator().next(),
            pattern + StructuredCodec.ELEMENT_SUFFIX);
      }
    } else if (shape instanceof CollectionShape object) {
      object
          .toEntries(value)
          .forEach(
              (name, child) ->
                  collectParts(object.element(), child, StructuredCodec.appendName(pattern, name)));
    }
  }

  private void collectFields(List<StructShape.Field> fields, Object value, String pattern) {
    for (StructShape.Field field : fields) {
      collectParts(
          field.shape(),
          field.getter().apply(value),
          StructuredCodec.appendName(pattern, field.name()));
    }
  }
}
