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
import org.jspecify.annotations.Nullable;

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
   * A value of the older version, which is null if it is absent or empty, and its residual fields.
   */
  record Source(String key, @Nullable ValueNode node, List<ResidualField> parts) {}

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
            List<Source> sources = listSources(dependency, root, matches);
            SourceDependency.Builder builder = dependency.toBuilder();
            for (Source source : sources) {
              if (source.node() != null && dependency.getComparesValue()) {
                builder.putChecksums(source.key(), computeChecksum(source.node()));
              }
            }
            if (dependency.getComparesValue()
                ? builder.getChecksumsCount() > 0
                : sources.stream().allMatch(source -> source.node() != null)) {
              selected.add(builder.build());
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
    Map<List<?>, List<ResidualField>> partsBySource = new HashMap<>();
    for (SourceDependency dependency : data.getDependenciesList()) {
      for (Source source :
          listSources(dependency, written, listMatches(dependency, data.getFieldsList()))) {
        Integer checksum = dependency.getChecksumsMap().get(source.key());
        if (checksum != null) {
          partsBySource
              .computeIfAbsent(
                  List.of(
                      dependency.getSourcePathList(),
                      source.key(),
                      dependency.getElementPathList()),
                  unused -> new ArrayList<>())
              .addAll(source.parts());
        } else if (dependency.getComparesValue()) {
          continue;
        }
        ValueNode node = source.node();
        if (node == null
            || (checksum != null
                && checksum != computeChecksum(node)
                && !containsParts(node, source.parts()))) {
          erased.addAll(source.parts());
        }
      }
    }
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
    ResidualData.Builder result =
        data.toBuilder().clearFields().addAllFields(remaining).clearDependencies();
    for (SourceDependency dependency : data.getDependenciesList()) {
      List<ResidualField> parts = listMatches(dependency, remaining);
      if (!parts.isEmpty()) {
        result.addDependencies(retainChecksums(dependency, parts));
      }
    }
    return result.build();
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

  /**
   * Returns the sources in {@code root} of {@code fields}, which match the dependency's pattern.
   */
  static List<Source> listSources(
      SourceDependency dependency, ValueNode root, List<ResidualField> fields) {
    ValueNode source = root.findNode(dependency.getSourcePathList());
    if (!dependency.hasKeyField()) {
      return List.of(new Source("", source == null || isCleared(source) ? null : source, fields));
    }
    ValueNode collection = source == null ? null : addKey(source, dependency.getKeyField());
    int depth = dependency.getFieldPatternList().indexOf(ANY_ELEMENT);
    Map<String, Source> sources = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      sources
          .computeIfAbsent(
              field.getPath(depth),
              key -> {
                ValueNode element = collection == null ? null : collection.findNode(List.of(key));
                return new Source(
                    key,
                    element == null ? null : element.findNode(dependency.getElementPathList()),
                    new ArrayList<>());
              })
          .parts()
          .add(field);
    }
    return List.copyOf(sources.values());
  }

  private static ValueNode addKey(ValueNode collection, String keyField) {
    if (!(collection.getShape() instanceof CollectionShape.ListShape list)) {
      return collection;
    }
    StructShape.Field key =
        Objects.requireNonNull(((StructShape) list.element()).findField(keyField));
    return new ValueNode(
        new CollectionShape.ListShape(list.codec(), list.element(), () -> key, list.factory()),
        collection.getValue());
  }

  /**
   * Returns {@code dependency} without the keys of elements that have no field among {@code parts}.
   */
  private static SourceDependency retainChecksums(
      SourceDependency dependency, List<ResidualField> parts) {
    if (!dependency.hasKeyField()) {
      return dependency;
    }
    int depth = dependency.getFieldPatternList().indexOf(ANY_ELEMENT);
    Map<String, Integer> checksums = new LinkedHashMap<>(dependency.getChecksumsMap());
    checksums
        .keySet()
        .retainAll(parts.stream().map(field -> field.getPath(depth)).collect(Collectors.toSet()));
    return dependency.toBuilder().clearChecksums().putAllChecksums(checksums).build();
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
  static boolean containsParts(ValueNode source, List<ResidualField> fields) {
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
