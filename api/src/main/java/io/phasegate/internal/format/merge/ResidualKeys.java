package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.CollectionShape.ListShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ListKeys;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The list keys with which a residual was written. They are no part of a layout, so the build that
 * merges it may declare others.
 */
public final class ResidualKeys {
  /** Short keys, such as small numbers, often equal the value of an unrelated field. */
  private static final int MIN_INFERRED_KEY_LENGTH = 3;

  /** One element often names a deleted one, as a reply names its parent. */
  private static final int MIN_MATCHED_ELEMENT_COUNT = 2;

  private ResidualKeys() {}

  /** Returns the keys of {@code version} if {@code fields} may depend on them. */
  public static Optional<ListKeys> describeKeys(Version version, List<ResidualField> fields) {
    for (Map.Entry<String, ListShape> list : version.getLists().entrySet()) {
      if (list.getValue().element() instanceof StructShape
          && fields.stream().anyMatch(field -> mayReachList(field, list.getKey()))) {
        return Optional.of(describeAllKeys(version));
      }
    }
    return Optional.empty();
  }

  static ListKeys describeAllKeys(Version version) {
    return ListKeys.newBuilder().putAllKeyFields(version.getListKeys()).build();
  }

  private static boolean mayReachList(ResidualField field, String listPath) {
    return field.getPathCount() == 0
        || field.getPath(0).startsWith("#")
        || listPath.startsWith(field.getPath(0))
        || listPath.startsWith(StructuredCodec.ELEMENT_SUFFIX);
  }

  /** Returns {@code version} with the keys of {@code data}. */
  public static Version applyKeys(Version version, ResidualData data, Object converted)
      throws IOException {
    if (data.hasListKeys()) {
      return version.withListKeys(data.getListKeys().getKeyFieldsMap());
    }
    if (version.getLists().isEmpty()) {
      return version;
    }
    Map<String, String> inferredKeys = new TreeMap<>();
    inferKeys(new ValueNode(version.shape(), converted), "", data.getFieldsList(), 0, inferredKeys);
    Map<String, String> keys = new TreeMap<>(version.getListKeys());
    inferredKeys.forEach(
        (inferredPath, key) -> {
          Shape element = Objects.requireNonNull(version.getLists().get(inferredPath)).element();
          version.getLists().entrySet().stream()
              .filter(list -> list.getValue().element().equals(element))
              .forEach(list -> keys.put(list.getKey(), key));
        });
    return version.withListKeys(keys);
  }

  /**
   * Throws if a list of a residual without keys seems to have had another key than the declared
   * one. Its elements may also have been replaced by others that name them, so neither merge is
   * safe.
   */
  static void checkKeysUnchanged(Conversion conversion, Object sourceValue, ResidualData data)
      throws IOException {
    Version version = conversion.target();
    if (data.hasListKeys()
        || !Residuals.isReleased(data)
        || data.getFieldsCount() < MIN_MATCHED_ELEMENT_COUNT
        || version.getListKeys().isEmpty()) {
      return;
    }
    ValueNode root = new ValueNode(version.shape(), conversion.convertForward(sourceValue));
    Map<List<String>, Set<String>> segmentsByList = new LinkedHashMap<>();
    for (ResidualField field : data.getFieldsList()) {
      List<String> path = field.getPathList();
      for (int depth = 0; depth < path.size() - 1; depth++) {
        ValueNode node = root.findNode(path.subList(0, depth));
        if (node != null && node.getShape() instanceof ListShape list && list.isKeyed()) {
          segmentsByList
              .computeIfAbsent(path.subList(0, depth), unused -> new HashSet<>())
              .add(path.get(depth));
        }
      }
    }
    for (Map.Entry<List<String>, Set<String>> list : segmentsByList.entrySet()) {
      String otherKey =
          findOtherKey(Objects.requireNonNull(root.findNode(list.getKey())), list.getValue());
      if (otherKey != null) {
        throw new IOException(
            "release 0.2.0 or an earlier one stored fields of list=%s in version=%d that fit keyField=%s, and not the declared key; if this build has changed the key, restore it until the contract, and otherwise put, update or delete the record"
                .formatted(
                    ValuePatterns.findPattern(root, list.getKey()), version.number(), otherKey));
      }
    }
  }

  /** Returns a field that identifies each element and fits all {@code segments}, unlike the key. */
  private static @Nullable String findOtherKey(ValueNode list, Set<String> segments) {
    ListShape shape = (ListShape) list.getShape();
    Set<String> declaredHashes = shape.toEntries(list.getValue()).keySet();
    if (segments.size() < MIN_MATCHED_ELEMENT_COUNT
        || !Collections.disjoint(segments, declaredHashes)) {
      return null;
    }
    for (StructShape.Field field : ((StructShape) shape.element()).getFields()) {
      Set<String> hashes =
          field.shape() instanceof Shape.Scalar ? listHashes(field, list.getValue()) : Set.of();
      // A field that has the key of a present element is a reference, such as that to a parent.
      if (hashes.size() == declaredHashes.size()
          && hashes.containsAll(segments)
          && Collections.disjoint(hashes, declaredHashes)) {
        return field.name();
      }
    }
    return null;
  }

  /** Releases up to 0.2.0 did not store the keys, but the hashes in the paths can reveal them. */
  private static void inferKeys(
      ValueNode node, String path, List<ResidualField> fields, int depth, Map<String, String> keys)
      throws IOException {
    Map<String, List<ResidualField>> children = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      if (field.getPathCount() > depth && !field.getPath(depth).equals(FieldDiff.ORDER_SEGMENT)) {
        children.computeIfAbsent(field.getPath(depth), unused -> new ArrayList<>()).add(field);
      }
    }
    ValueNode parent = node;
    if (node.getShape() instanceof ListShape list
        && list.element() instanceof StructShape element
        && !children.isEmpty()) {
      String key = inferKey(list, element, node.getValue(), children, depth);
      if (key != null) {
        keys.put(path, key);
        parent = Objects.requireNonNull(node.findNode(List.of(ListShape.KEY_PREFIX + key)));
      }
    }
    for (Map.Entry<String, List<ResidualField>> entry : children.entrySet()) {
      ValueNode child = parent.findNode(List.of(entry.getKey()));
      if (child != null && !(child.getShape() instanceof Shape.Scalar)) {
        String childPath =
            node.getShape() instanceof CollectionShape
                ? path + StructuredCodec.ELEMENT_SUFFIX
                : StructuredCodec.appendName(path, entry.getKey());
        inferKeys(child, childPath, entry.getValue(), depth + 1, keys);
      }
    }
  }

  /** Returns a field that matches every segment, if the declared key provably is not the one. */
  private static @Nullable String inferKey(
      ListShape list,
      StructShape element,
      Object elements,
      Map<String, List<ResidualField>> children,
      int depth)
      throws IOException {
    Map<String, Object> storedElements = new HashMap<>();
    Set<String> patchedSegments = new HashSet<>();
    for (Map.Entry<String, List<ResidualField>> child : children.entrySet()) {
      ResidualField first = child.getValue().get(0);
      String hash = child.getKey().replaceFirst("\\.\\d+$", "");
      if (first.getPathCount() > depth + 1) {
        patchedSegments.add(hash);
      } else if (!first.getValue().isEmpty()) {
        storedElements.put(hash, element.codec().decode(first.getValue()));
      }
    }
    // An element that the declared key does not find may have been deleted.
    if (storedElements.isEmpty() && (list.isKeyed() || patchedSegments.isEmpty())) {
      return null;
    }
    Predicate<StructShape.Field> matchesStored =
        key ->
            storedElements.entrySet().stream()
                .allMatch(entry -> ListShape.hashKey(key, entry.getValue()).equals(entry.getKey()));
    if (list.key() != null && matchesStored.test(list.key().get())) {
      return null;
    }
    return element.getFields().stream()
        .filter(key -> key.shape() instanceof Shape.Scalar)
        .filter(matchesStored)
        .filter(
            key ->
                !storedElements.isEmpty() || listHashes(key, elements).containsAll(patchedSegments))
        .map(StructShape.Field::name)
        .findFirst()
        .orElse(null);
  }

  /** Returns no hash if two elements have the same value. */
  private static Set<String> listHashes(StructShape.Field key, Object elements) {
    Set<String> hashes = new HashSet<>();
    for (Object element : ListShape.getElements(elements)) {
      Object value = element == null ? null : key.getter().apply(element);
      if (value != null
          && value.toString().length() >= MIN_INFERRED_KEY_LENGTH
          && !hashes.add(ListShape.hashKey(key, element))) {
        return Set.of();
      }
    }
    return hashes;
  }

  /**
   * Throws if the round trip replaces the distinct keys of a list by equal ones. The residual would
   * then hold whole elements, which any edit of the list contradicts.
   */
  public static void checkKeysSurvive(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    ValueNode original = new ValueNode(conversion.source().shape(), loss.sourceValue());
    ValueNode roundTripped = new ValueNode(conversion.source().shape(), loss.roundTripped());
    for (ResidualField field : loss.fields()) {
      if (!FieldDiff.isOrder(original, field)) {
        continue;
      }
      List<String> path = field.getPathList().subList(0, field.getPathCount() - 1);
      ValueNode before = original.findNode(path);
      ValueNode after = roundTripped.findNode(path);
      if (before != null
          && after != null
          && before.getShape().resolveShape(before.getValue()) instanceof ListShape list
          && list.equals(after.getShape().resolveShape(after.getValue()))
          && list.key() != null
          && ListShape.getElements(after.getValue()).size() > 1) {
        StructShape.Field key = list.key().get();
        if (countKeys(key, after) == 1
            && countKeys(key, before) > 1
            && Collections.disjoint(
                list.toEntries(before.getValue()).keySet(),
                list.toEntries(after.getValue()).keySet())) {
          throw new IOException(
              "keyField=%s of list=%s does not survive the conversion to version=%d; use a key that both versions have"
                  .formatted(
                      key.name(),
                      ValuePatterns.findPattern(original, path),
                      conversion.target().number()));
        }
      }
    }
  }

  private static long countKeys(StructShape.Field key, ValueNode list) {
    return ListShape.getElements(list.getValue()).stream()
        .map(element -> ListShape.hashKey(key, element))
        .distinct()
        .count();
  }
}
