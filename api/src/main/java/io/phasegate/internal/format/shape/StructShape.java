package io.phasegate.internal.format.shape;

import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.json.JsonTreeShapes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A type with a fixed set of named fields: a record, a bean or a Protobuf message. */
public final class StructShape implements Shape {
  private final Codec<Object> codec;
  private final @Nullable Object emptyValue;
  private final Copier copier;
  private final List<Field> declaredFields = new ArrayList<>();
  private final List<Field> comparedFields = new ArrayList<>();
  private final List<Field> uncomparedFields = new ArrayList<>();
  private final List<Field> stateFields = new ArrayList<>();
  private final List<Field> mutableFields = new ArrayList<>();
  private final List<Field> nestedFields = new ArrayList<>();
  private boolean comparedAsTree;
  private final Map<String, Field> fields = new HashMap<>();
  private boolean exactEquals = true;
  private @Nullable String decodingError;

  /**
   * A part of a value.
   *
   * @param origin for a field whose getter serializes, returns the objects that it serializes
   */
  public record Field(
      String name,
      Shape shape,
      Function<Object, @Nullable Object> getter,
      String label,
      @Nullable Function<Object, @Nullable Object> origin) {
    public Field(
        String name, Shape shape, Function<Object, @Nullable Object> getter, String label) {
      this(name, shape, getter, label, null);
    }
  }

  public interface Copier {
    /**
     * Returns a copy of {@code value} in which the fields named by {@code changes} are replaced.
     */
    @Nullable Object copyWith(Object value, Map<String, @Nullable Object> changes)
        throws IOException;
  }

  public StructShape(Codec<Object> codec, @Nullable Object emptyValue, Copier copier) {
    this.codec = codec;
    this.emptyValue = emptyValue;
    this.copier = copier;
  }

  /** Fields are added after construction, because the shape of a recursive type contains itself. */
  public void addField(Field field) {
    declareField(field);
    comparedFields.add(field);
  }

  /** Adds a field to the layout only, because it is derived or an implicit field covers it. */
  public void addDeclaredField(Field field) {
    declareField(field);
    uncomparedFields.add(field);
  }

  private void declareField(Field field) {
    fields.put(field.name(), field);
    declaredFields.add(field);
    exactEquals &= field.shape().hasExactEquals();
    addStateField(field);
    if ((field.shape() instanceof CollectionShape collection ? collection.element() : field.shape())
        instanceof StructShape) {
      nestedFields.add(field);
    }
  }

  /** Adds a field for the purity checks only. */
  public void addStateField(Field field) {
    stateFields.add(field);
    mutableFields.add(field);
  }

  /** Declares that no code can replace or modify the value of {@code field}. */
  public void markImmutable(Field field) {
    mutableFields.remove(field);
  }

  /** Adds stored data that the layout does not list, such as Protobuf's unknown fields. */
  public void addImplicitField(Field field) {
    comparedAsTree |= field.name().equals(JsonTreeShapes.TREE_FIELD);
    fields.put(field.name(), field);
    comparedFields.add(field);
  }

  @Override
  public Codec<Object> codec() {
    return codec;
  }

  /** Returns why no value of this type decodes, or null. */
  public @Nullable String getDecodingError() {
    return decodingError;
  }

  public void setDecodingError(@Nullable String decodingError) {
    this.decodingError = decodingError;
  }

  public void distrustEquals() {
    exactEquals = false;
  }

  @Override
  public boolean hasExactEquals() {
    return exactEquals;
  }

  /** Returns the fields of the layout. */
  public Collection<Field> getFields() {
    return declaredFields;
  }

  /** Returns fields that cover everything that is stored, each part once. */
  public List<Field> getComparedFields() {
    return comparedFields;
  }

  /** Returns the fields of the layout that {@link #getComparedFields} omits. */
  List<Field> getUncomparedFields() {
    return uncomparedFields;
  }

  /** Returns the fields whose objects hold the state of a value. */
  public List<Field> getStateFields() {
    return stateFields;
  }

  public List<Field> getMutableFields() {
    return mutableFields;
  }

  /** Returns the fields of the layout that hold a struct or a collection of structs. */
  public List<Field> getNestedFields() {
    return nestedFields;
  }

  /** Returns whether the declared fields may form a cycle, or omit those of a subclass. */
  public boolean isComparedAsTree() {
    return comparedAsTree;
  }

  public @Nullable Field findField(String name) {
    return fields.get(name);
  }

  /** Returns the value with no field set, or null if the type does not permit one. */
  public @Nullable Object getEmptyValue() {
    return emptyValue;
  }

  public @Nullable Object copyWith(Object value, Map<String, @Nullable Object> changes)
      throws IOException {
    return copier.copyWith(value, changes);
  }
}
