package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.protobuf.ProtobufShapes;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects an edit that no converter shows: both versions have a oneof, and one of them has selected
 * a member that only it has, in place of a member that only the other has.
 */
final class OneofSelections {
  private OneofSelections() {}

  /**
   * Returns the path of each member of {@code sourceValue} that {@code sourceForm} lacks, and whose
   * oneof one of {@code fields} sets.
   */
  static Set<List<String>> findReplacedMembers(
      Conversion conversion, List<ResidualField> fields, Object sourceValue, Object sourceForm) {
    Set<List<String>> paths = new HashSet<>();
    ValueNode stored = new ValueNode(conversion.source().shape(), sourceValue);
    ValueNode restored = new ValueNode(conversion.source().shape(), sourceForm);
    for (ResidualField field : fields) {
      Shape shape = conversion.target().shape();
      for (int depth = 0; depth < field.getPathCount() && field.hasValue(); depth++) {
        if (shape instanceof CollectionShape collection) {
          shape = collection.element();
          continue;
        }
        StructShape.Field member =
            Objects.requireNonNull(((StructShape) shape).findField(field.getPath(depth)));
        shape = member.shape();
        String oneof = ProtobufShapes.findOneof(member);
        if (oneof != null) {
          List<String> path =
              findSelectedMember(stored, field.getPathList().subList(0, depth), oneof);
          if (path != null && restored.findNode(path) == null) {
            paths.add(path);
          }
        }
      }
    }
    return paths;
  }

  private static @Nullable List<String> findSelectedMember(
      ValueNode root, List<String> messagePath, String oneof) {
    ValueNode message = root.findNode(messagePath);
    if (message != null && message.getShape() instanceof StructShape struct) {
      for (StructShape.Field member : struct.getFields()) {
        if (oneof.equals(ProtobufShapes.findOneof(member))
            && member.getter().apply(message.getValue()) != null) {
          return Stream.concat(messagePath.stream(), Stream.of(member.name())).toList();
        }
      }
    }
    return null;
  }
}
