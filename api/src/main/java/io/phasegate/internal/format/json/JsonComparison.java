package io.phasegate.internal.format.json;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.identity.Layouts;
import io.phasegate.internal.format.shape.Permutations;
import io.phasegate.internal.protocol.NotationDifference;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares a stored JSON payload with the encoding of its decoded value. A difference is either a
 * loss, or a difference of notation: an absent property that decodes to a default, an alias, the
 * order of a set, or what {@link JsonNotations} accepts.
 */
public final class JsonComparison {
  private static final Set<String> OMITTABLE_VALUES = Set.of("\"\"", "[]", "{}", "0", "false");

  private final JsonTrees trees;
  private final Map<String, Set<String>> propertiesByAlias;

  /** A null node is an absent property. */
  private record Difference(
      List<String> path, @Nullable Object stored, @Nullable Object encoded, boolean isLoss) {}

  /** The decoded value lacks data of the stored payload. */
  public static final class LossException extends IOException {
    private static final long serialVersionUID = 1;

    public LossException(String message) {
      super(message);
    }
  }

  public JsonComparison(JsonTrees trees, Map<String, Set<String>> propertiesByAlias) {
    this.trees = trees;
    this.propertiesByAlias = propertiesByAlias;
  }

  /**
   * Returns the differences of notation, and throws if there is a loss.
   *
   * @param encodedAgain another encoding of the same value. Where it differs from {@code encoded},
   *     a serializer uses a nonce, and so no stored text can be reproduced.
   */
  public List<NotationDifference> comparePayloads(
      ByteString stored, ByteString encoded, ByteString encodedAgain) throws IOException {
    Object encodedTree = trees.decode(encoded);
    List<Difference> differences = compareNodes(List.of(), trees.decode(stored), encodedTree);
    Set<List<String>> randomizedPaths = new HashSet<>();
    if (!encoded.equals(encodedAgain)) {
      compareNodes(List.of(), trees.decode(encodedAgain), encodedTree)
          .forEach(difference -> randomizedPaths.add(difference.path()));
    }
    List<NotationDifference> notations = new ArrayList<>();
    for (Difference difference : differences) {
      if (!randomizedPaths.contains(difference.path())) {
        notations.add(toNotationDifference(difference));
      }
    }
    return notations;
  }

  /**
   * Throws if {@code encoded} lacks a property of {@code stored} that is neither empty nor zero.
   *
   * @param isDefault whether a property has the given JSON as its value also when it is absent
   */
  public void checkNoPropertyDiscarded(
      ByteString stored, ByteString encoded, BiPredicate<List<String>, ByteString> isDefault)
      throws IOException {
    for (Difference difference :
        compareNodes(List.of(), trees.decode(stored), trees.decode(encoded))) {
      if (!difference.isLoss() || difference.encoded() != null) {
        continue;
      }
      ByteString value = trees.encode(Objects.requireNonNull(difference.stored()));
      if (!OMITTABLE_VALUES.contains(value.toStringUtf8())
          && !isDefault.test(difference.path(), value)) {
        throw new LossException("decoding discards field=" + String.join(".", difference.path()));
      }
    }
  }

  /** Returns {@code payload} with the stored notation of each value that has not changed since. */
  public ByteString restoreNotations(ByteString payload, List<NotationDifference> notations)
      throws IOException {
    Object tree = trees.decode(payload);
    for (NotationDifference notation : notations) {
      tree = Objects.requireNonNull(restoreNotation(tree, notation, 0));
    }
    return trees.encode(tree);
  }

  @SuppressWarnings("unchecked") // JsonTrees creates only these maps and lists.
  private @Nullable Object restoreNotation(
      @Nullable Object node, NotationDifference notation, int depth) throws IOException {
    if (depth == notation.getPathCount()) {
      if (hashNode(node) != notation.getEncodedHash()) {
        return node;
      }
      return notation.hasStored() ? trees.decode(notation.getStored()) : null;
    }
    String segment = notation.getPath(depth);
    if (node instanceof Map) {
      Map<String, Object> properties = (Map<String, Object>) node;
      Object restored = restoreNotation(properties.get(segment), notation, depth + 1);
      properties.compute(segment, (name, current) -> restored);
    } else if (node instanceof List && segment.matches("\\d{1,9}")) {
      List<Object> elements = (List<Object>) node;
      int index = Integer.parseInt(segment);
      if (index < elements.size()) {
        Object element = elements.get(index);
        elements.set(
            index,
            Objects.requireNonNullElse(restoreNotation(element, notation, depth + 1), element));
      }
    }
    return node;
  }

  private NotationDifference toNotationDifference(Difference difference) throws IOException {
    if (difference.isLoss()) {
      throw new LossException(
          "decoding %s field=%s"
              .formatted(
                  difference.encoded() == null ? "discards" : "changes the value of",
                  String.join(".", difference.path())));
    }
    NotationDifference.Builder notation =
        NotationDifference.newBuilder()
            .addAllPath(difference.path())
            .setEncodedHash(hashNode(difference.encoded()));
    if (difference.stored() != null) {
      notation.setStored(trees.encode(difference.stored()));
    }
    return notation.build();
  }

  private long hashNode(@Nullable Object node) throws IOException {
    return node == null
        ? 0
        : Layouts.hashText(trees.encode(node).toString(StandardCharsets.ISO_8859_1));
  }

  private List<Difference> compareNodes(
      List<String> path, @Nullable Object stored, @Nullable Object encoded) {
    if (stored instanceof Map<?, ?> first && encoded instanceof Map<?, ?> second) {
      return compareObjects(path, first, second);
    }
    if (stored instanceof List<?> first
        && encoded instanceof List<?> second
        && first.size() == second.size()) {
      return compareArrays(path, first, second);
    }
    if (Objects.equals(stored, encoded)) {
      return List.of();
    }
    boolean isLoss =
        stored != null
            && (encoded == null
                ? stored != JsonTrees.Null.INSTANCE
                : !JsonNotations.isSameValue(stored, encoded));
    return List.of(new Difference(path, stored, encoded, isLoss));
  }

  private List<Difference> compareObjects(List<String> path, Map<?, ?> stored, Map<?, ?> encoded) {
    List<Difference> differences = new ArrayList<>();
    Set<Object> names = new LinkedHashSet<>(stored.keySet());
    names.addAll(encoded.keySet());
    for (Object name : names) {
      Object storedValue = stored.get(name);
      Object encodedValue = encoded.get(name);
      if (encodedValue == null && isAlias((String) name, stored, encoded)) {
        differences.add(new Difference(appendSegment(path, name), storedValue, null, false));
      } else if (!Objects.equals(storedValue, encodedValue)) {
        differences.addAll(compareNodes(appendSegment(path, name), storedValue, encodedValue));
      }
    }
    return differences;
  }

  private boolean isAlias(String name, Map<?, ?> stored, Map<?, ?> encoded) {
    return propertiesByAlias.getOrDefault(name, Set.of()).stream()
        .anyMatch(
            property ->
                !stored.containsKey(property)
                    && isPreserved(stored.get(name), encoded.get(property)));
  }

  private List<Difference> compareArrays(List<String> path, List<?> stored, List<?> encoded) {
    List<Difference> differences = new ArrayList<>();
    List<Object> unmatchedStored = new ArrayList<>();
    List<Object> unmatchedEncoded = new ArrayList<>();
    for (int index = 0; index < stored.size(); index++) {
      List<Difference> elementDifferences =
          compareNodes(appendSegment(path, index), stored.get(index), encoded.get(index));
      differences.addAll(elementDifferences);
      if (elementDifferences.stream().anyMatch(Difference::isLoss)) {
        unmatchedStored.add(stored.get(index));
        unmatchedEncoded.add(encoded.get(index));
      }
    }
    return unmatchedStored.size() > 1
            && Permutations.isPermutation(
                unmatchedStored, unmatchedEncoded, node -> node, this::isPreserved)
        ? List.of(new Difference(path, stored, encoded, false))
        : differences;
  }

  private boolean isPreserved(@Nullable Object stored, @Nullable Object encoded) {
    return compareNodes(List.of(), stored, encoded).stream().noneMatch(Difference::isLoss);
  }

  private static List<String> appendSegment(List<String> path, Object segment) {
    List<String> extended = new ArrayList<>(path);
    extended.add(segment.toString());
    return extended;
  }
}
