package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Finds the fields in which a value differs from its round-tripped form. */
final class FieldDiff {
  /** The path segment under a keyed list whose value is the comma-separated order of its keys. */
  static final String ORDER_SEGMENT = "#order";

  private final List<ResidualField> differences = new ArrayList<>();
  private final List<String> path = new ArrayList<>();

  private FieldDiff() {}

  /**
   * Returns the fields that {@link FieldPatch} must set in {@code roundTripped} to get {@code
   * original}.
   */
  static List<ResidualField> findDifferences(Shape shape, Object original, Object roundTripped)
      throws IOException {
    if (isKnownEqual(shape, original, roundTripped)) {
      return List.of();
    }
    FieldDiff diff = new FieldDiff();
    diff.compareValues(shape, original, roundTripped);
    return diff.differences;
  }

  private static boolean isKnownEqual(
      Shape shape, @Nullable Object first, @Nullable Object second) {
    return first == second || (shape.hasExactEquals() && Objects.deepEquals(first, second));
  }

  private static int computeChecksum(@Nullable ByteString value) {
    if (value == null) {
      return 0;
    }
    CRC32C checksum = new CRC32C();
    checksum.update(value.toByteArray());
    return (int) checksum.getValue();
  }

  private static @Nullable ByteString encodeNullable(Shape shape, @Nullable Object value)
      throws IOException {
    return value == null ? null : shape.codec().encode(value);
  }

  private static ByteString encodeOrder(Map<String, Object> entries) {
    return ByteString.copyFromUtf8(String.join(",", entries.keySet()));
  }

  private void compareValues(Shape shape, @Nullable Object original, @Nullable Object roundTripped)
      throws IOException {
    int initialCount = differences.size();
    // An absent container is compared as an empty one, so that its fields can still be restored one
    // by one after the other version has created it.
    if (original != null && shape instanceof StructShape struct) {
      Object base = roundTripped == null ? struct.getEmptyValue() : roundTripped;
      if (base != null) {
        compareStructs(struct, original, base);
      }
    } else if (original != null
        && shape instanceof CollectionShape collection
        && collection.isKeyed()) {
      compareCollections(collection, original, roundTripped);
    }
    if (differences.size() == initialCount) {
      compareEncodings(shape, original, roundTripped);
    }
  }

  private void compareStructs(StructShape struct, Object original, Object roundTripped)
      throws IOException {
    for (StructShape.Field field : struct.getFields()) {
      Object originalField = field.getter().apply(original);
      Object roundTrippedField = field.getter().apply(roundTripped);
      if (!isKnownEqual(field.shape(), originalField, roundTrippedField)) {
        path.add(field.name());
        if (isCopyOfSibling(struct, field, original, roundTripped)) {
          compareEncodings(field.shape(), originalField, roundTrippedField);
        } else {
          compareValues(field.shape(), originalField, roundTrippedField);
        }
        path.remove(path.size() - 1);
      }
    }
  }

  /**
   * Detects an object that the converter defaults to a sibling, such as a shipping address copied
   * from the billing address. It is kept whole: otherwise a city that both addresses happen to
   * share would follow a later edit of the billing address.
   */
  @SuppressWarnings(
      "ReferenceEquality") // Equal siblings that were built separately are not copies.
  private static boolean isCopyOfSibling(
      StructShape struct, StructShape.Field field, Object original, Object roundTripped) {
    if (!(field.shape() instanceof StructShape fieldShape)) {
      return false;
    }
    Object value = field.getter().apply(roundTripped);
    if (value == null || value.equals(fieldShape.getEmptyValue())) {
      return false;
    }
    for (StructShape.Field sibling : struct.getFields()) {
      if (sibling.shape() == fieldShape
          && sibling != field
          && sibling.getter().apply(roundTripped) == value
          && value.equals(sibling.getter().apply(original))) {
        return true;
      }
    }
    return false;
  }

  private void compareCollections(
      CollectionShape shape, Object original, @Nullable Object roundTripped) throws IOException {
    Map<String, Object> originalEntries = shape.toEntries(original);
    Map<String, Object> roundTrippedEntries =
        roundTripped == null ? new LinkedHashMap<>() : shape.toEntries(roundTripped);
    List<String> originalOrder = new ArrayList<>(originalEntries.keySet());
    List<String> segments = new ArrayList<>(roundTrippedEntries.keySet());
    boolean sameOrder = segments.equals(originalOrder);
    if (!sameOrder) {
      originalOrder.stream()
          .filter(segment -> !roundTrippedEntries.containsKey(segment))
          .forEach(segments::add);
    }
    for (String segment : segments) {
      Object originalElement = originalEntries.get(segment);
      Object roundTrippedElement = roundTrippedEntries.get(segment);
      path.add(segment);
      if (originalElement == null || roundTrippedElement == null) {
        addIfDifferent(
            encodeElement(shape, originalEntries, segment),
            encodeElement(shape, roundTrippedEntries, segment));
      } else if (!isKnownEqual(shape.element(), originalElement, roundTrippedElement)) {
        compareValues(shape.element(), originalElement, roundTrippedElement);
      }
      path.remove(path.size() - 1);
    }
    if (!sameOrder && shape instanceof CollectionShape.ListShape) {
      path.add(ORDER_SEGMENT);
      addIfDifferent(encodeOrder(originalEntries), encodeOrder(roundTrippedEntries));
      path.remove(path.size() - 1);
    }
  }

  /** Returns null for an absent element, and no bytes for an element that is present but null. */
  private static @Nullable ByteString encodeElement(
      CollectionShape shape, Map<String, Object> entries, String segment) throws IOException {
    Object element = entries.get(segment);
    return element == null && entries.containsKey(segment)
        ? ByteString.EMPTY
        : encodeNullable(shape.element(), element);
  }

  /** Compares serialized values, because a type need not implement {@code equals}. */
  private void compareEncodings(
      Shape shape, @Nullable Object original, @Nullable Object roundTripped) throws IOException {
    ByteString originalEncoding = encodeNullable(shape, original);
    ByteString roundTrippedEncoding = encodeNullable(shape, roundTripped);
    boolean differsOnlyInNonce =
        original != null
            && roundTripped != null
            && !shape.hasExactEquals()
            && !Objects.equals(originalEncoding, roundTrippedEncoding)
            && !Objects.equals(originalEncoding, encodeNullable(shape, original))
            && ValueDigests.computeDigest(shape, original)
                == ValueDigests.computeDigest(shape, roundTripped);
    if (!differsOnlyInNonce) {
      addIfDifferent(originalEncoding, roundTrippedEncoding);
    }
  }

  private void addIfDifferent(@Nullable ByteString original, @Nullable ByteString roundTripped) {
    if (Objects.equals(original, roundTripped)) {
      return;
    }
    ResidualField.Builder field =
        ResidualField.newBuilder()
            .addAllPath(path)
            .setRoundTripChecksum(computeChecksum(roundTripped));
    if (original != null) {
      field.setValue(original);
    }
    differences.add(field.build());
  }
}
