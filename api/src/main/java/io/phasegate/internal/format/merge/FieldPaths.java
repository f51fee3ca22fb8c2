package io.phasegate.internal.format.merge;

import io.phasegate.internal.protocol.ResidualField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Operations on the paths of residual fields. */
public final class FieldPaths {
  private FieldPaths() {}

  static Set<List<String>> listPaths(List<ResidualField> fields) {
    Set<List<String>> paths = new HashSet<>();
    for (ResidualField field : fields) {
      paths.add(List.copyOf(field.getPathList()));
    }
    return paths;
  }

  static boolean isCovered(List<String> path, Set<List<String>> subtrees) {
    for (int length = 0; length <= path.size(); length++) {
      if (subtrees.contains(path.subList(0, length))) {
        return true;
      }
    }
    return false;
  }

  static List<List<String>> listPrefixes(List<String> path) {
    return IntStream.rangeClosed(0, path.size())
        .mapToObj(length -> path.subList(0, length))
        .toList();
  }

  static List<String> getParentPath(ResidualField field) {
    return field.getPathList().subList(0, Math.max(0, field.getPathCount() - 1));
  }

  static List<String> appendSegments(List<String> path, String... segments) {
    List<String> extended = new ArrayList<>(path);
    extended.addAll(Arrays.asList(segments));
    return extended;
  }

  static Collection<List<ResidualField>> groupFields(
      List<ResidualField> fields, Function<ResidualField, Object> classifier) {
    return fields.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Splits between the outermost parts, so each object and collection is first tried whole. */
  public static int findSplitIndex(List<ResidualField> fields) {
    List<Integer> indexes = new ArrayList<>();
    int minDepth = Integer.MAX_VALUE;
    for (int index = 1; index < fields.size(); index++) {
      int depth =
          Arrays.mismatch(
              fields.get(index - 1).getPathList().toArray(),
              fields.get(index).getPathList().toArray());
      if (depth < minDepth) {
        minDepth = depth;
        indexes.clear();
      }
      if (depth == minDepth) {
        indexes.add(index);
      }
    }
    return indexes.get(indexes.size() / 2);
  }
}
