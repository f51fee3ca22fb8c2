package io.phasegate.internal.format.shape;

import io.phasegate.core.format.Codec;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The structure of a type, through which residuals read and replace the fields of its values
 * whatever the codec. A null value stands for an absent field. No method modifies a value.
 */
public sealed interface Shape permits Shape.Scalar, StructShape, CollectionShape {
  /** Serializes a whole value of this shape. */
  Codec<Object> codec();

  /** Returns whether {@code equals} compares every field, unlike that of an entity with an ID. */
  boolean hasExactEquals();

  /** Returns the shape through which the parts of {@code value} are compared and replaced. */
  default Shape resolveShape(Object value) {
    return this;
  }

  /**
   * A value whose type declares no parts.
   *
   * @param structure returns the shape of a value that has parts all the same, such as an untyped
   *     JSON object, or null for a value that is compared and restored as a unit
   */
  record Scalar(
      Codec<Object> codec,
      String description,
      boolean hasExactEquals,
      Function<Object, @Nullable Shape> structure)
      implements Shape {
    public Scalar(Codec<Object> codec, String description, boolean hasExactEquals) {
      this(codec, description, hasExactEquals, value -> null);
    }

    @Override
    public Shape resolveShape(Object value) {
      return Objects.requireNonNullElse(structure.apply(value), this);
    }
  }
}
