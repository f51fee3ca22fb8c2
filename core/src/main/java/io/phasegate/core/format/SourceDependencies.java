package io.phasegate.core.format;

import io.phasegate.protocol.ResidualData;
import io.phasegate.protocol.ResidualField;
import io.phasegate.protocol.SourceDependency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Says which fields of a residual are parts of which fields of the older version. A build that
 * lacks the residual's version cannot merge it, and uses these to remove the parts of what it
 * erases.
 */
record SourceDependencies(Map<List<String>, List<SourceDependency>> dependenciesByPattern) {
  static final SourceDependencies NONE = new SourceDependencies(Map.of());

  /** The segment of a pattern that matches every element of a list or map. */
  static final String ANY_ELEMENT = "[]";

  private static final Pattern WORD_SEPARATOR = Pattern.compile("[^\\p{L}\\p{N}]+");

  /**
   * Returns the dependencies that hold between {@code fields} and the older version's {@code
   * payloadValue}.
   */
  List<SourceDependency> selectDependencies(
      Conversion down, List<ResidualField> fields, Object payloadValue) {
    if (fields.isEmpty() || dependenciesByPattern.isEmpty()) {
      return List.of();
    }
    Map<List<String>, List<ResidualField>> fieldsByPattern = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      fieldsByPattern
          .computeIfAbsent(
              computePattern(down.source().shape(), field), unused -> new ArrayList<>())
          .add(field);
    }
    ValueNode root = new ValueNode(down.target().shape(), payloadValue);
    List<SourceDependency> selected = new ArrayList<>();
    fieldsByPattern.forEach(
        (pattern, matches) -> {
          for (SourceDependency dependency :
              dependenciesByPattern.getOrDefault(pattern, List.of())) {
            ValueNode source = root.findNode(dependency.getSourcePathList());
            if (source == null || isCleared(source)) {
              continue;
            }
            if (dependency.hasValueChecksum()) {
              selected.add(
                  dependency.toBuilder().setValueChecksum(computeChecksum(source)).build());
            } else if (!dependency.hasKeyField()
                || findOrphans(dependency, source, matches).isEmpty()) {
              selected.add(dependency);
            }
          }
        });
    return selected;
  }

  /**
   * Returns {@code data} without the parts of the fields that {@code written} has erased or
   * replaced.
   */
  static ResidualData removeErasedFields(ResidualData data, ValueNode written) {
    Set<ResidualField> erased = new HashSet<>();
    Map<List<String>, List<ResidualField>> partsBySource = new HashMap<>();
    Set<List<String>> replacedSources = new HashSet<>();
    for (SourceDependency dependency : data.getDependenciesList()) {
      List<ResidualField> fields = listMatches(dependency, data.getFieldsList());
      ValueNode source = written.findNode(dependency.getSourcePathList());
      if (source == null || isCleared(source)) {
        erased.addAll(fields);
      } else if (dependency.hasKeyField()) {
        erased.addAll(findOrphans(dependency, source, fields));
      } else if (dependency.hasValueChecksum()) {
        List<String> path = List.copyOf(dependency.getSourcePathList());
        partsBySource.computeIfAbsent(path, unused -> new ArrayList<>()).addAll(fields);
        if (dependency.getValueChecksum() != computeChecksum(source)
            && !containsParts(source, fields)) {
          replacedSources.add(path);
        }
      }
    }
    replacedSources.forEach(path -> erased.addAll(partsBySource.getOrDefault(path, List.of())));
    // The merge must not see some parts of a field without the others.
    for (int previousCount = 0; previousCount != erased.size(); ) {
      previousCount = erased.size();
      for (List<ResidualField> parts : partsBySource.values()) {
        if (parts.stream().anyMatch(erased::contains)) {
          erased.addAll(parts);
        }
      }
    }
    if (erased.isEmpty()) {
      return data;
    }
    List<ResidualField> remaining =
        data.getFieldsList().stream().filter(field -> !erased.contains(field)).toList();
    return data.toBuilder()
        .clearFields()
        .addAllFields(remaining)
        .clearDependencies()
        .addAllDependencies(
            data.getDependenciesList().stream()
                .filter(dependency -> !listMatches(dependency, remaining).isEmpty())
                .toList())
        .build();
  }

  /** Returns the path of {@code field} with {@link #ANY_ELEMENT} in place of each element key. */
  static List<String> computePattern(Shape root, ResidualField field) {
    List<String> pattern = new ArrayList<>(field.getPathList());
    Shape shape = root;
    for (int depth = 0; depth < pattern.size(); depth++) {
      if (shape instanceof StructShape struct) {
        shape = Objects.requireNonNull(struct.findField(pattern.get(depth))).shape();
      } else if (shape instanceof CollectionShape collection
          && !pattern.get(depth).equals(FieldDiff.ORDER_SEGMENT)) {
        pattern.set(depth, ANY_ELEMENT);
        shape = collection.element();
      }
    }
    return pattern;
  }

  /** Returns those of {@code fields} whose outermost element is not in {@code source}. */
  static List<ResidualField> findOrphans(
      SourceDependency dependency, ValueNode source, List<ResidualField> fields) {
    CollectionShape shape = (CollectionShape) source.getShape();
    if (shape instanceof CollectionShape.ListShape list) {
      StructShape.Field key =
          Objects.requireNonNull(
              ((StructShape) list.element()).findField(dependency.getKeyField()));
      shape =
          new CollectionShape.ListShape(list.codec(), list.element(), () -> key, list.factory());
    }
    Set<String> keys = shape.toEntries(source.getValue()).keySet();
    int depth = dependency.getFieldPatternList().indexOf(ANY_ELEMENT);
    return fields.stream().filter(field -> !keys.contains(field.getPath(depth))).toList();
  }

  private static List<ResidualField> listMatches(
      SourceDependency dependency, List<ResidualField> fields) {
    return fields.stream()
        .filter(field -> isMatch(dependency.getFieldPatternList(), field.getPathList()))
        .toList();
  }

  private static boolean isMatch(List<String> pattern, List<String> path) {
    boolean matches = pattern.size() == path.size();
    for (int depth = 0; matches && depth < path.size(); depth++) {
      matches =
          pattern.get(depth).equals(ANY_ELEMENT)
              ? !path.get(depth).equals(FieldDiff.ORDER_SEGMENT)
              : pattern.get(depth).equals(path.get(depth));
    }
    return matches;
  }

  private static boolean isCleared(ValueNode node) {
    return node.getShape() instanceof CollectionShape
        && (node.getValue() instanceof Map<?, ?> map
            ? map.isEmpty()
            : CollectionShape.ListShape.getElements(node.getValue()).isEmpty());
  }

  /** An edit of one word of a text erases none of the others, and the merge may restore them. */
  private static boolean containsParts(ValueNode source, List<ResidualField> fields) {
    if (!(source.getValue() instanceof String text) || text.isEmpty()) {
      return false;
    }
    Set<String> words = WORD_SEPARATOR.splitAsStream(text).collect(Collectors.toSet());
    return fields.stream()
        .flatMap(field -> WORD_SEPARATOR.splitAsStream(field.getValue().toStringUtf8()))
        .allMatch(word -> word.isEmpty() || words.contains(word));
  }

  private static int computeChecksum(ValueNode node) {
    return Long.hashCode(ValueDigests.computeDigest(node.getShape(), node.getValue()));
  }
}
