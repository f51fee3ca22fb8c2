package io.phasegate.internal.format.shape;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Codec;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A codec whose fields the library can compare and restore one by one. */
public abstract class StructuredCodec<T> implements Codec<T> {
  public static final String ELEMENT_SUFFIX = "[]";

  private final Shape shape;
  private final Map<String, String> layout;
  private final Map<String, CollectionShape.ListShape> lists = new TreeMap<>();
  private final Map<String, String> listKeys = new TreeMap<>();
  private final Map<Map<String, String>, StructuredCodec<T>> codecsByKeys =
      new ConcurrentHashMap<>();

  public StructuredCodec(Shape shape) {
    this.shape = shape;
    this.layout = describeLayout(shape);
    visitShapes(
        shape,
        (path, description, current) -> {
          if (current instanceof CollectionShape.ListShape list) {
            lists.put(path, list);
            if (list.key() != null) {
              listKeys.put(path, list.key().get().name());
            }
          }
        });
  }

  private interface Visitor {
    void visitShape(String path, String description, Shape shape);
  }

  public static Map<String, String> describeLayout(Shape root) {
    Map<String, String> descriptions = new TreeMap<>();
    visitShapes(root, (path, description, current) -> descriptions.put(path, description));
    return descriptions;
  }

  public static String appendName(String path, String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  @Override
  public Map<String, String> describeLayout() {
    return Collections.unmodifiableMap(layout);
  }

  public Shape getShape() {
    return shape;
  }

  /** Returns the lists of the type by path. */
  public Map<String, CollectionShape.ListShape> getLists() {
    return lists;
  }

  /** Returns the key field of each keyed list by path. */
  public Map<String, String> getListKeys() {
    return listKeys;
  }

  /** Returns this codec with {@code keys} in place of its own. */
  public StructuredCodec<T> withListKeys(Map<String, String> keys) {
    return codecsByKeys.computeIfAbsent(
        keys,
        unused -> {
          StructuredCodec<T> codec = withoutListKeys();
          for (Map.Entry<String, String> key : keys.entrySet()) {
            codec = codec.addListKey(key.getKey(), key.getValue());
          }
          return codec;
        });
  }

  /** Calls {@code withListKey}, whose signature in the API names no internal type. */
  public abstract StructuredCodec<T> addListKey(String listPath, String keyField);

  public abstract StructuredCodec<T> withoutListKeys();

  /** Returns the types that the codec uses in place of declared ones, by field path. */
  public Map<String, String> describeRefinements() {
    return Map.of();
  }

  /**
   * Returns the element shape of the list at {@code listPath}, which must have {@code keyField}.
   */
  public StructShape getKeyedElement(String listPath, String keyField) {
    CollectionShape.ListShape list = lists.get(listPath);
    if (list == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "listPath=" + listPath + " is not one of " + lists.keySet());
    }
    String declaredKey = listKeys.getOrDefault(listPath, keyField);
    if (!declaredKey.equals(keyField)) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "listPath=%s cannot have keyField=%s, because its element type already has keyField=%s; all lists of a type share one key, so give this list its own element type"
              .formatted(listPath, keyField, declaredKey));
    }
    if (list.element() instanceof StructShape element && element.findField(keyField) != null) {
      return element;
    }
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "the elements of listPath=" + listPath + " have no keyField=" + keyField);
  }

  private static void visitShapes(Shape root, Visitor visitor) {
    visitShape(root, "", "", new ArrayList<>(), visitor);
  }

  private static void visitShape(
      Shape current, String path, String label, List<Shape> ancestors, Visitor visitor) {
    if (current instanceof Shape.Scalar scalar) {
      visitor.visitShape(path, label + scalar.description(), current);
    } else if (current instanceof CollectionShape collection) {
      visitor.visitShape(
          path, label + (current instanceof CollectionShape.ListShape ? "list" : "map"), current);
      visitShape(collection.element(), path + ELEMENT_SUFFIX, "", ancestors, visitor);
    } else if (ancestors.contains(current)) {
      visitor.visitShape(
          path,
          label + "recursive(" + (ancestors.size() - ancestors.indexOf(current)) + ")",
          current);
    } else {
      if (!path.isEmpty()) {
        visitor.visitShape(path, label + "object", current);
      }
      ancestors.add(current);
      for (StructShape.Field field : ((StructShape) current).getFields()) {
        visitShape(
            field.shape(), appendName(path, field.name()), field.label(), ancestors, visitor);
      }
      ancestors.remove(ancestors.size() - 1);
    }
  }
}
