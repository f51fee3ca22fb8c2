package io.phasegate.core.format;

/**
 * The structure of a type, through which residuals read and replace the fields of its values
 * whatever the codec. A null value stands for an absent field. No method modifies a value.
 */
sealed interface Shape permits Shape.Scalar, StructShape, CollectionShape {
  /** Serializes a whole value of this shape. */
  Codec<Object> codec();

  /** Returns whether {@code equals} compares every field, unlike that of an entity with an ID. */
  boolean hasExactEquals();

  /** A value that is compared and restored as a unit. */
  record Scalar(Codec<Object> codec, String description, boolean hasExactEquals) implements Shape {}
}
