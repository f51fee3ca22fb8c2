package io.phasegate.core.format;

import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A type with a fixed set of named fields: a record, a bean or a Protobuf message. */
final class StructShape implements Shape {
  private final Codec<Object> codec;
  private final @Nullable Object emptyValue;
  private final Copier copier;
  private final Map<String, Field> fields = new LinkedHashMap<>();
  private boolean exactEquals = true;

  record Field(String name, Shape shape, Function<Object, @Nullable Object> getter, String label) {}

  interface Copier {
    /**
     * Returns a copy of {@code value} in which the fields named by {@code changes} are replaced.
     */
    @Nullable Object copyWith(Object value, Map<String, @Nullable Object> changes)
        throws IOException;
  }

  StructShape(Codec<Object> codec, @Nullable Object emptyValue, Copier copier) {
    this.codec = codec;
    this.emptyValue = emptyValue;
    this.copier = copier;
  }

  /** Fields are added after construction, because the shape of a recursive type contains itself. */
  void addField(Field field) {
    fields.put(field.name(), field);
    exactEquals &= field.shape().hasExactEquals();
  }

  @Override
  public Codec<Object> codec() {
    return codec;
  }

  void distrustEquals() {
    exactEquals = false;
  }

  @Override
  public boolean hasExactEquals() {
    return exactEquals;
  }

  Collection<Field> getFields() {
    return fields.values();
  }

  @Nullable Field findField(String name) {
    return fields.get(name);
  }

  /** Returns the value with no field set, or null if the type does not permit one. */
  @Nullable Object getEmptyValue() {
    return emptyValue;
  }

  @Nullable Object copyWith(Object value, Map<String, @Nullable Object> changes)
      throws IOException {
    return copier.copyWith(value, changes);
  }
}
