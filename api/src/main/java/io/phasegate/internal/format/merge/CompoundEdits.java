package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.shape.CollectionShape.ListShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the records that precede an edit of one field together with a related part. */
final class CompoundEdits {
  private CompoundEdits() {}

  /**
   * Returns {@code earlier} with {@code movedValue} in each sibling of {@code path} that has its
   * type, such as a billing address that has since become the shipping address.
   */
  static List<Object> listRecordsBeforeMove(
      ValueNode earlier, List<String> path, ValueNode movedValue) throws IOException {
    List<Object> records = new ArrayList<>();
    for (List<String> siblingPath : listSiblingPaths(earlier, path)) {
      ValueNode sibling = earlier.findNode(siblingPath);
      if (sibling != null && sibling.getValue().getClass() == movedValue.getValue().getClass()) {
        records.add(earlier.replacePart(siblingPath, movedValue.getValue()));
      }
    }
    return records;
  }

  /**
   * Returns {@code stored} with one more element, to which the field at {@code path} refers. It is
   * the first or the last of a list beside that field or beside an ancestor.
   *
   * @param reference the key of an element that is copied
   * @param removedKey the encoded key of the copy
   */
  static List<Object> listRecordsBeforeRemoval(
      ValueNode stored, List<String> path, Object reference, ByteString removedKey)
      throws IOException {
    ValueNode referring = new ValueNode(stored.getShape(), setField(stored, path, removedKey));
    List<Object> records = new ArrayList<>();
    for (List<String> prefix : FieldPaths.listPrefixes(path)) {
      for (List<String> listPath : listSiblingPaths(stored, prefix)) {
        ValueNode node = stored.findNode(listPath);
        if (node != null && node.getShape() instanceof ListShape list) {
          List<Object> elements = new ArrayList<>(ListShape.getElements(node.getValue()));
          Object removed = copyElement(list.element(), elements, reference, removedKey);
          if (removed != null) {
            for (int index : new int[] {0, elements.size()}) {
              List<Object> extended = new ArrayList<>(elements);
              extended.add(index, removed);
              records.add(referring.replacePart(listPath, list.factory().apply(extended)));
            }
          }
        }
      }
    }
    return records;
  }

  /** Returns the element with the key {@code reference} under {@code newKey}, if there is one. */
  private static @Nullable Object copyElement(
      Shape shape, List<Object> elements, Object reference, ByteString newKey) throws IOException {
    if (!(shape instanceof StructShape struct)) {
      return elements.contains(reference) ? shape.codec().decode(newKey) : null;
    }
    for (Object element : elements) {
      for (StructShape.Field field : struct.getComparedFields()) {
        if (element != null && reference.equals(field.getter().apply(element))) {
          return setField(new ValueNode(shape, element), List.of(field.name()), newKey);
        }
      }
    }
    return null;
  }

  private static Object setField(ValueNode root, List<String> path, ByteString value)
      throws IOException {
    return FieldPatch.applyFields(
        root.getShape(),
        root.getValue(),
        List.of(ResidualField.newBuilder().addAllPath(path).setValue(value).build()));
  }

  private static List<List<String>> listSiblingPaths(ValueNode root, List<String> path) {
    if (path.isEmpty()) {
      return List.of();
    }
    List<String> parentPath = path.subList(0, path.size() - 1);
    ValueNode parent = root.findNode(parentPath);
    if (parent == null || !(parent.getShape() instanceof StructShape struct)) {
      return List.of();
    }
    return struct.getComparedFields().stream()
        .map(field -> Stream.concat(parentPath.stream(), Stream.of(field.name())).toList())
        .filter(sibling -> !Objects.equals(sibling, path))
        .toList();
  }
}
