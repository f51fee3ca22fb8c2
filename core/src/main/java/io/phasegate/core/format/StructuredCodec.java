package io.phasegate.core.format;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A codec whose fields the library can compare and restore one by one. */
abstract class StructuredCodec<T> implements Codec<T> {
  static final String ELEMENT_SUFFIX = "[]";

  private final Shape shape;
  private final Map<String, String> layout = new TreeMap<>();
  private final Map<String, CollectionShape.ListShape> lists = new TreeMap<>();

  StructuredCodec(Shape shape) {
    this.shape = shape;
    describeShape(shape, "", "", new ArrayList<>());
  }

  @Override
  public Map<String, String> describeLayout() {
    return Collections.unmodifiableMap(layout);
  }

  Shape getShape() {
    return shape;
  }

  /** Returns the lists of the type by path. */
  Map<String, CollectionShape.ListShape> getLists() {
    return lists;
  }

  /**
   * Returns the element shape of the list at {@code listPath}, which must have {@code keyField}.
   */
  StructShape getKeyedElement(String listPath, String keyField) {
    CollectionShape.ListShape list = lists.get(listPath);
    if (list == null) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "listPath=" + listPath + " is not one of " + lists.keySet());
    }
    if (list.element() instanceof StructShape element && element.findField(keyField) != null) {
      return element;
    }
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "the elements of listPath=" + listPath + " have no keyField=" + keyField);
  }

  private void describeShape(Shape current, String path, String label, List<Shape> ancestors) {
    if (current instanceof Shape.Scalar scalar) {
      layout.put(path, label + scalar.description());
    } else if (current instanceof CollectionShape.ListShape list) {
      layout.put(path, label + "list");
      lists.put(path, list);
      describeShape(list.element(), path + ELEMENT_SUFFIX, "", ancestors);
    } else if (current instanceof CollectionShape.MapShape map) {
      layout.put(path, label + "map");
      describeShape(map.element(), path + ELEMENT_SUFFIX, "", ancestors);
    } else if (ancestors.contains(current)) {
      layout.put(
          path, label + "recursive(" + (ancestors.size() - ancestors.indexOf(current)) + ")");
    } else {
      if (!path.isEmpty()) {
        layout.put(path, label + "object");
      }
      ancestors.add(current);
      for (StructShape.Field field : ((StructShape) current).getFields()) {
        String fieldPath = path.isEmpty() ? field.name() : path + "." + field.name();
        describeShape(field.shape(), fieldPath, field.label(), ancestors);
      }
      ancestors.remove(ancestors.size() - 1);
    }
  }
}
