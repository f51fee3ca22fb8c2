package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Codec;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Permutations;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuralEquality;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Finds the fields in which a value differs from its round-tripped form. */
public final class FieldDiff {
  /** The path segment under a keyed list whose value is the comma-separated order of its keys. */
  static final String ORDER_SEGMENT = "#order";

  private final List<ResidualField> differences = new ArrayList<>();
  private final List<String> path = new ArrayList<>();

  private final Set<Shape> alignedLists;
  private final boolean comparesByIndex;
  private final Predicate<List<String>> isConverted;
  private boolean ignoresNotation;

  private FieldDiff(
      Set<Shape> alignedLists, boolean comparesByIndex, Predicate<List<String>> isConverted) {
    this.isConverted = isConverted;
    this.alignedLists = alignedLists;
    this.comparesByIndex = comparesByIndex;
  }

  /**
   * Returns the fields that {@link FieldPatch} must set in {@code roundTripped} to get {@code
   * original}.
   */
  public static List<ResidualField> findDifferences(
      Shape shape, Object original, Object roundTripped) throws IOException {
    return findDifferences(shape, original, roundTripped, Set.of(), path -> false);
  }

  /**
   * In {@code alignedLists}, an element whose key the round trip replaces is compared with the one
   * at its index. Its path then has the key of {@code roundTripped}, and its own key is a field.
   *
   * @param isConverted whether the other version has the object at a path, which is then no copy
   */
  public static List<ResidualField> findDifferences(
      Shape shape,
      Object original,
      Object roundTripped,
      Set<Shape> alignedLists,
      Predicate<List<String>> isConverted)
      throws IOException {
    return isKnownEqual(shape, original, roundTripped)
        ? List.of()
        : new FieldDiff(alignedLists, false, isConverted)
            .listDifferences(shape, original, roundTripped);
  }

  /** Also descends into lists without a key, if their sizes are equal. */
  public static List<ResidualField> findDifferencesByIndex(Shape shape, Object first, Object second)
      throws IOException {
    return isKnownEqual(shape, first, second)
        ? List.of()
        : new FieldDiff(Set.of(), true, path -> false).listDifferences(shape, first, second);
  }

  /** Returns the differences that are not only in a {@link StoredNotations notation}. */
  static List<ResidualField> findEdits(
      Shape shape, Object first, Object second, boolean comparesByIndex) throws IOException {
    FieldDiff diff = new FieldDiff(Set.of(), comparesByIndex, path -> false);
    diff.ignoresNotation = true;
    return isKnownEqual(shape, first, second)
        ? List.of()
        : diff.listDifferences(shape, first, second);
  }

  private List<ResidualField> listDifferences(Shape shape, Object original, Object roundTripped)
      throws IOException {
    compareValues(shape, original, roundTripped);
    return differences;
  }

  /** Returns whether {@code root} has the value that the round trip gave for {@code field}. */
  public static boolean hasRoundTripValue(ValueNode root, ResidualField field) throws IOException {
    List<String> path = field.getPathList();
    if (!isOrder(root, field)) {
      return computeChecksum(root.findNode(path)) == field.getRoundTripChecksum();
    }
    ValueNode list = root.findNode(path.subList(0, path.size() - 1));
    Map<String, Object> entries =
        list != null
                && list.getShape().resolveShape(list.getValue()) instanceof CollectionShape shape
                && shape.isKeyed()
            ? shape.toEntries(list.getValue())
            : Map.of();
    return computeChecksum(encodeOrder(entries)) == field.getRoundTripChecksum();
  }

  /**
   * Returns {@code field} with a round-trip checksum that its round-trip value does not match. The
   * merge then restores it only if that leaves the source form unchanged.
   */
  static ResidualField markEdited(ResidualField field) {
    return field.toBuilder().setRoundTripChecksum(field.getRoundTripChecksum() + 1).build();
  }

  /** Returns whether {@code field} counts as edited only because of {@link #markEdited}. */
  static boolean isOnlyMarked(@Nullable ValueNode node, ResidualField field) throws IOException {
    return computeChecksum(node) + 1 == field.getRoundTripChecksum();
  }

  /** Returns whether {@code field} is the order of a list, and not a map's entry of that name. */
  public static boolean isOrder(ValueNode root, ResidualField field) {
    int lastIndex = field.getPathCount() - 1;
    if (lastIndex < 0 || !field.getPath(lastIndex).equals(ORDER_SEGMENT)) {
      return false;
    }
    List<String> parentPath = field.getPathList().subList(0, lastIndex);
    ValueNode parent = root.findNode(parentPath);
    return parent == null ? isDeclaredList(root.getShape(), parentPath) : parent.isList();
  }

  private static boolean isDeclaredList(Shape root, List<String> path) {
    Shape shape = root;
    for (String segment : path) {
      StructShape.Field field =
          shape instanceof StructShape struct ? struct.findField(segment) : null;
      if (field != null) {
        shape = field.shape();
      } else if (shape instanceof CollectionShape collection) {
        shape = collection.element();
      } else {
        return false;
      }
    }
    return shape instanceof CollectionShape.ListShape;
  }

  public static int computeChecksum(@Nullable ValueNode node) throws IOException {
    return node == null ? 0 : computeChecksum(node.getShape().codec().encode(node.getValue()));
  }

  private static boolean isKnownEqual(
      Shape shape, @Nullable Object first, @Nullable Object second) {
    return first == second || (shape.hasExactEquals() && Objects.deepEquals(first, second));
  }

  public static int computeChecksum(@Nullable ByteString value) {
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

  private void compareValues(
      Shape declaredShape, @Nullable Object original, @Nullable Object roundTripped)
      throws IOException {
    if (original == null) {
      compareEncodings(declaredShape, null, roundTripped);
      return;
    }
    if (ignoresNotation && StoredNotations.isSameScalar(original, roundTripped)) {
      return;
    }
    Shape shape = declaredShape.resolveShape(original);
    if (roundTripped == null) {
      compareWithAbsentValue(declaredShape, original);
    } else if (declaredShape instanceof Shape.Scalar
        && !declaredShape.hasExactEquals()
        && StructuralEquality.isEqual(original, roundTripped)) {
      return;
    } else if (!shape.equals(declaredShape.resolveShape(roundTripped))) {
      compareEncodings(declaredShape, original, roundTripped);
    } else if (shape instanceof StructShape struct) {
      compareStructs(struct, original, roundTripped);
    } else if (shape instanceof CollectionShape collection && collection.isKeyed()) {
      compareCollections(collection, original, roundTripped);
    } else if (comparesByIndex
        && shape instanceof CollectionShape.ListShape list
        && !(original instanceof Set)
        && CollectionShape.ListShape.getElements(original).size()
            == CollectionShape.ListShape.getElements(roundTripped).size()) {
      String keySegment = CollectionShape.ListShape.INDEX_KEY_SEGMENT;
      path.add(keySegment);
      compareCollections(
          Objects.requireNonNull(list.findKeyedShape(keySegment)), original, roundTripped);
      path.remove(path.size() - 1);
    } else if (!(shape instanceof CollectionShape.ListShape list
        && hasEquivalentElements(list.element(), original, roundTripped))) {
      compareEncodings(shape, original, roundTripped);
    }
  }

  /**
   * An absent container is compared as an empty one, so that its fields can still be restored one
   * by one after the other version has created it.
   */
  private void compareWithAbsentValue(Shape shape, Object original) throws IOException {
    int initialCount = differences.size();
    if (shape instanceof StructShape struct && struct.getEmptyValue() != null) {
      compareStructs(struct, original, struct.getEmptyValue());
    } else if (shape instanceof CollectionShape collection && collection.isKeyed()) {
      compareCollections(collection, original, null);
    }
    if (differences.size() == initialCount) {
      compareEncodings(shape, original, null);
    }
  }

  /** Equivalent lists can have different encodings: by a nonce, or the order of a set or map. */
  private static boolean hasEquivalentElements(
      Shape element, Object original, Object roundTripped) {
    Collection<?> elements = CollectionShape.ListShape.getElements(original);
    Collection<?> others = CollectionShape.ListShape.getElements(roundTripped);
    if (elements.size() != others.size()) {
      return false;
    }
    if (original instanceof Set) {
      return Permutations.isPermutation(
          elements,
          others,
          value -> encodeUnchecked(element, value),
          (first, second) -> isEquivalent(element, first, second));
    }
    Iterator<?> iterator = others.iterator();
    return elements.stream().allMatch(value -> isEquivalent(element, value, iterator.next()));
  }

  private static boolean isEquivalent(
      Shape shape, @Nullable Object first, @Nullable Object second) {
    if (first == null
        || second == null
        || (shape instanceof Shape.Scalar && shape.hasExactEquals())) {
      return Objects.deepEquals(first, second);
    }
    try {
      return findDifferences(shape, first, second).isEmpty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteString encodeUnchecked(Shape shape, @Nullable Object value) {
    try {
      return value == null ? ByteString.EMPTY : shape.codec().encode(value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compareStructs(StructShape struct, Object original, Object roundTripped)
      throws IOException {
    for (StructShape.Field field : struct.getComparedFields()) {
      Function<Object, @Nullable Object> origin = field.origin();
      if (origin != null
          && StructuralEquality.isEqual(origin.apply(original), origin.apply(roundTripped))) {
        continue;
      }
      Object originalField = field.getter().apply(original);
      Object roundTrippedField = field.getter().apply(roundTripped);
      if (!isKnownEqual(field.shape(), originalField, roundTrippedField)) {
        path.add(field.name());
        // The parts of an encoding with a nonce are valid only together.
        boolean hasNonce =
            origin != null && !Objects.equals(originalField, field.getter().apply(original));
        if (hasNonce
            || (isCopyOfSibling(struct, field, original, roundTripped)
                && !isConverted.test(path))) {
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
    if (!alignedLists.isEmpty() && alignedLists.contains(shape)) {
      originalEntries = alignEntries(originalEntries, roundTrippedEntries);
    }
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
    if (!sameOrder && shape instanceof CollectionShape.ListShape && !(original instanceof Set)) {
      path.add(ORDER_SEGMENT);
      addIfDifferent(encodeOrder(originalEntries), encodeOrder(roundTrippedEntries));
      path.remove(path.size() - 1);
    }
  }

  private static Map<String, Object> alignEntries(
      Map<String, Object> original, Map<String, Object> roundTripped) {
    if (original.size() != roundTripped.size()) {
      return original;
    }
    Map<String, Object> aligned = new LinkedHashMap<>();
    Iterator<String> otherSegments = roundTripped.keySet().iterator();
    original.forEach(
        (segment, element) -> {
          String other = otherSegments.next();
          boolean isReplaced = !roundTripped.containsKey(segment) && !original.containsKey(other);
          aligned.put(isReplaced ? other : segment, element);
        });
    return aligned;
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
                == ValueDigests.computeDigest(shape, roundTripped)
            && hasEqualContent(shape, original, roundTripped);
    if (!differsOnlyInNonce) {
      addIfDifferent(originalEncoding, roundTrippedEncoding);
    }
  }

  /** A digest omits private fields of the JDK. A decoded copy has no cached or unstored field. */
  private static boolean hasEqualContent(Shape shape, Object first, Object second)
      throws IOException {
    Codec<Object> codec = shape.codec();
    return StructuralEquality.isEqual(first, second)
        || StructuralEquality.isEqual(
            codec.decode(codec.encode(first)), codec.decode(codec.encode(second)));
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
