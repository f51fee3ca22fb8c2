package io.phasegate.internal.format.merge;

import com.google.protobuf.Message;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sets the fields of a residual in a copy of a value. */
public final class FieldPatch {
  private FieldPatch() {}

  /** Returns {@code value} with {@code fields} set, except those of elements that it lacks. */
  public static Object applyFields(Shape shape, Object value, List<ResidualField> fields)
      throws IOException {
    return Objects.requireNonNull(patchValue(shape, value, fields, 0));
  }

  /** Like {@link #applyFields}, for those of {@code fields} that have one of {@code paths}. */
  static Object applyFieldsAt(
      Shape shape, Object value, List<ResidualField> fields, Set<List<String>> paths)
      throws IOException {
    return applyFields(
        shape,
        value,
        fields.stream().filter(field -> paths.contains(field.getPathList())).toList());
  }

  /** Like {@link #applyFields}, for the part to which {@code depth} segments of each path lead. */
  static Object applyParts(
      Shape shape, @Nullable Object part, List<ResidualField> fields, int depth)
      throws IOException {
    return Objects.requireNonNull(patchValue(shape, part, fields, depth));
  }

  /**
   * All of {@code fields} share the first {@code depth} path segments, which lead to {@code value}.
   */
  private static @Nullable Object patchValue(
      Shape declaredShape, @Nullable Object value, List<ResidualField> fields, int depth)
      throws IOException {
    ResidualField first = fields.get(0);
    if (first.getPathCount() == depth) {
      return first.hasValue() ? decodeValue(declaredShape, first) : null;
    }
    Shape shape = value == null ? declaredShape : declaredShape.resolveShape(value);
    if (shape instanceof CollectionShape.ListShape list) {
      Shape keyed = list.findKeyedShape(first.getPath(depth));
      if (keyed != null) {
        return patchValue(keyed, value, fields, depth + 1);
      }
    }
    Map<String, List<ResidualField>> children = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      children.computeIfAbsent(field.getPath(depth), segment -> new ArrayList<>()).add(field);
    }
    if (shape instanceof StructShape struct) {
      return patchStruct(struct, value, children, depth + 1);
    }
    if (shape instanceof CollectionShape collection && collection.isKeyed()) {
      return patchCollection(collection, value, children, depth + 1);
    }
    if (declaredShape instanceof Shape.Scalar) {
      // An edit has replaced the untyped object or array that had these fields.
      return value;
    }
    throw new UnreadableFieldException(first, null);
  }

  private static Object decodeValue(Shape shape, ResidualField field) throws IOException {
    try {
      return shape.codec().decode(field.getValue());
    } catch (IOException | RuntimeException e) {
      throw new UnreadableFieldException(field, e);
    }
  }

  private static @Nullable Object patchStruct(
      StructShape struct,
      @Nullable Object value,
      Map<String, List<ResidualField>> children,
      int depth)
      throws IOException {
    Object base = value == null ? struct.getEmptyValue() : value;
    if (base == null) {
      return null;
    }
    Map<String, @Nullable Object> changes = new LinkedHashMap<>();
    for (Map.Entry<String, List<ResidualField>> child : children.entrySet()) {
      StructShape.Field field = struct.findField(child.getKey());
      if (field == null) {
        throw new UnreadableFieldException(child.getValue().get(0), null);
      }
      changes.put(
          field.name(),
          patchValue(field.shape(), field.getter().apply(base), child.getValue(), depth));
    }
    return struct.copyWith(base, changes);
  }

  private static Object patchCollection(
      CollectionShape shape,
      @Nullable Object value,
      Map<String, List<ResidualField>> children,
      int depth)
      throws IOException {
    Map<String, Object> entries = value == null ? new LinkedHashMap<>() : shape.toEntries(value);
    List<ResidualField> order =
        shape instanceof CollectionShape.ListShape
            ? children.remove(FieldDiff.ORDER_SEGMENT)
            : null;
    for (Map.Entry<String, List<ResidualField>> child : children.entrySet()) {
      String segment = child.getKey();
      ResidualField first = child.getValue().get(0);
      if (first.getPathCount() > depth) {
        Object element = entries.get(segment);
        if (element != null) {
          entries.put(segment, patchValue(shape.element(), element, child.getValue(), depth));
        }
      } else if (first.hasValue()) {
        entries.put(
            segment, isNullElement(shape, first) ? null : decodeValue(shape.element(), first));
      } else {
        entries.remove(segment);
      }
    }
    return shape.fromEntries(order == null ? entries : sortEntries(entries, order.get(0)));
  }

  /** No bytes stand for null, except in Protobuf, where they are a message with no field set. */
  private static boolean isNullElement(CollectionShape shape, ResidualField field) {
    return field.getValue().isEmpty()
        && !(shape.element() instanceof StructShape struct
            && struct.getEmptyValue() instanceof Message);
  }

  /** Elements that the recorded order lacks come last. */
  private static Map<String, Object> sortEntries(Map<String, Object> entries, ResidualField order) {
    Map<String, Object> sorted = new LinkedHashMap<>();
    for (String segment : order.getValue().toStringUtf8().split(",", -1)) {
      if (entries.containsKey(segment)) {
        sorted.put(segment, entries.get(segment));
      }
    }
    sorted.putAll(entries);
    return sorted;
  }

  /** This build's codec lacks a field or list key of the residual, or cannot decode its value. */
  public static final class UnreadableFieldException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableFieldException(ResidualField field, @Nullable Exception cause) {
      super(
          cause == null
              ? "the codec has no field or list key for residualPath=" + field.getPathList()
              : "the codec cannot decode residualPath=" + field.getPathList() + ": " + cause,
          cause);
    }
  }
}
