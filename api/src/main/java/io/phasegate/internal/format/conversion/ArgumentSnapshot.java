package io.phasegate.internal.format.conversion;

import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of the mutable parts of a value, which shows whether a converter has modified it. It
 * keeps references to immutable parts, so it costs no hashing of their content.
 */
final class ArgumentSnapshot {
  private final Shape shape;
  private final Object value;

  /** For each mutable field or list element, its snapshot, or itself if it is immutable or null. */
  private final @Nullable Object @Nullable [] parts;

  /** The digest of a value whose parts have no fixed order or no shape. */
  private final long digest;

  ArgumentSnapshot(Shape shape, Object value) {
    this.shape = shape;
    this.value = value;
    if (shape instanceof StructShape struct && !struct.isComparedAsTree()) {
      List<StructShape.Field> fields = struct.getMutableFields();
      parts = new Object[fields.size()];
      for (int index = 0; index < parts.length; index++) {
        parts[index] =
            capturePart(fields.get(index).shape(), fields.get(index).getter().apply(value));
      }
    } else if (shape instanceof CollectionShape.ListShape list
        && value instanceof List<?> elements) {
      parts = elements.toArray(new Object[0]);
      for (int index = 0; index < parts.length; index++) {
        parts[index] = capturePart(list.element(), parts[index]);
      }
    } else {
      parts = null;
    }
    digest = parts == null ? ValueDigests.computeDigest(shape, value) : 0;
  }

  /** Returns the name of a field that has changed since the snapshot, or null if none has. */
  @Nullable String findModifiedField() {
    if (parts == null) {
      return digest == ValueDigests.computeDigest(shape, value) ? null : ValueDigests.WHOLE_VALUE;
    }
    if (shape instanceof StructShape struct) {
      for (int index = 0; index < parts.length; index++) {
        StructShape.Field field = struct.getMutableFields().get(index);
        if (!isUnchanged(field.shape(), parts[index], field.getter().apply(value))) {
          return field.name();
        }
      }
      return null;
    }
    Object[] elements = ((List<?>) value).toArray();
    boolean isUnchanged = elements.length == parts.length;
    for (int index = 0; isUnchanged && index < parts.length; index++) {
      isUnchanged = isUnchanged(((CollectionShape) shape).element(), parts[index], elements[index]);
    }
    return isUnchanged ? null : ValueDigests.WHOLE_VALUE;
  }

  private static @Nullable Object capturePart(Shape shape, @Nullable Object value) {
    return value == null || ValueDigests.isImmutable(value)
        ? value
        : new ArgumentSnapshot(shape, value);
  }

  private static boolean isUnchanged(Shape shape, @Nullable Object part, @Nullable Object current) {
    Object original = part;
    if (part instanceof ArgumentSnapshot snapshot) {
      if (snapshot.findModifiedField() != null) {
        return false;
      }
      original = snapshot.value;
    }
    // A getter may box or copy its result at each call.
    return original == current
        || ValueDigests.computeDigest(shape, original)
            == ValueDigests.computeDigest(shape, current);
  }
}
