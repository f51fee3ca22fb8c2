package io.phasegate.core.format;

/** One version of a format, with its type erased. */
record Version(int number, Codec<Object> codec, Shape shape) {
  @SuppressWarnings("unchecked") // Format passes a codec only values of its own version.
  static Version create(int number, Codec<?> typedCodec) {
    Codec<Object> codec = (Codec<Object>) typedCodec;
    return new Version(
        number,
        codec,
        codec instanceof StructuredCodec<?> structured
            ? structured.getShape()
            : new Shape.Scalar(codec, "opaque", false));
  }
}
