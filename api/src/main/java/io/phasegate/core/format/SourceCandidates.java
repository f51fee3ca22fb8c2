package io.phasegate.core.format;

import io.phasegate.core.format.CollectionShape.ListShape;
import io.phasegate.internal.protocol.ResidualData;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the parts of one record's older version without which the merge keeps nothing at a path of
 * the newer one. The elements of a collection share their trials, so the time is not quadratic.
 */
final class SourceCandidates {
  /**
   * A part of the older version.
   *
   * @param pattern {@code path} without the segments of elements
   * @param elementDepth the length of the prefix of {@code path} that names an enclosing element
   */
  record Source(List<String> path, String pattern, int elementDepth, boolean isElement) {
    Source appendSegment(String segment, boolean namesElement) {
      List<String> childPath = new ArrayList<>(path);
      childPath.add(segment);
      return new Source(
          childPath,
          pattern + "/" + (namesElement ? "" : segment),
          isElement ? path.size() : elementDepth,
          namesElement);
    }
  }

  record Candidate(List<String> path, Source source) {}

  private static final Source ROOT = new Source(List.of(), "", 0, false);

  private final Conversion down;
  private final ValueNode olderRoot;
  private final ValueNode newerRoot;
  private final Map<String, Map<Source, Set<List<String>>>> pathsByPattern = new LinkedHashMap<>();

  SourceCandidates(Conversion down, ValueNode olderRoot, ValueNode newerRoot) {
    this.down = down;
    this.olderRoot = olderRoot;
    this.newerRoot = newerRoot;
  }

  /**
   * Adds the possible sources of {@code path} of the newer version, and of the objects around it.
   */
  void addPath(List<String> path) {
    addCandidates(olderRoot, newerRoot, path, 0, ROOT);
  }

  private void addCandidates(
      ValueNode older, ValueNode newer, List<String> path, int depth, Source parent) {
    ValueNode newerChild =
        depth == path.size() ? null : newer.findNode(path.subList(depth, depth + 1));
    if (newerChild == null) {
      return;
    }
    String segment = path.get(depth);
    boolean namesKey = segment.startsWith(ListShape.KEY_PREFIX) && newer.isList();
    if (newer.getShape() instanceof ListShape list && !namesKey) {
      String keySegment = ListShape.KEY_PREFIX + Objects.requireNonNull(list.key()).get().name();
      if (!parent.pattern().endsWith(keySegment)) {
        ValueNode keyed = older.findNode(List.of(keySegment));
        if (keyed != null) {
          addCandidates(keyed, newer, path, depth, parent.appendSegment(keySegment, false));
        }
        return;
      }
    }
    boolean isLast = depth == path.size() - 1;
    if (isLast && !"".equals(newerChild.getValue())) {
      addScalarSources(older, newer, path, parent);
    }
    ValueNode olderChild = older.findNode(List.of(segment));
    if (olderChild != null) {
      Source source =
          parent.appendSegment(segment, !namesKey && newer.getShape() instanceof CollectionShape);
      // SharedCollections covers the fields within an outermost element at a lower cost.
      boolean isCandidate =
          source.isElement()
              ? isLast || source.elementDepth() > 0
              : olderChild.getShape() instanceof StructShape
                  || (isLast && olderChild.getShape() instanceof CollectionShape);
      if (isCandidate) {
        addCandidate(path.subList(0, depth + 1), source);
      }
      addCandidates(olderChild, newerChild, path, depth + 1, source);
    }
  }

  private void addScalarSources(
      ValueNode older, ValueNode newer, List<String> path, Source parent) {
    String name = path.get(path.size() - 1);
    if (older.getShape() instanceof StructShape olderStruct
        && newer.getShape() instanceof StructShape newerStruct
        && isNullable(newerStruct, name)) {
      for (StructShape.Field field : olderStruct.getFields()) {
        Object value = field.getter().apply(older.getValue());
        if (value != null
            && field.shape() instanceof Shape.Scalar
            && isNullable(olderStruct, field.name())
            && (field.name().equals(name)
                || !value.equals(findValue(newerStruct, newer.getValue(), field.name())))) {
          addCandidate(path, parent.appendSegment(field.name(), false));
        }
      }
    }
  }

  private void addCandidate(List<String> path, Source source) {
    pathsByPattern
        .computeIfAbsent(source.pattern(), unused -> new LinkedHashMap<>())
        .computeIfAbsent(source, unused -> new LinkedHashSet<>())
        .add(path);
  }

  private static boolean isNullable(StructShape struct, String name) {
    Object empty = struct.getEmptyValue();
    return empty == null || findValue(struct, empty, name) == null;
  }

  private static @Nullable Object findValue(StructShape struct, Object value, String name) {
    StructShape.Field field = struct.findField(name);
    return field == null ? null : field.getter().apply(value);
  }

  /**
   * Returns the candidates that a trial confirms. {@code residual} is that of the newer version.
   */
  List<Candidate> listConfirmed(ResidualData residual) {
    List<Candidate> confirmed = new ArrayList<>();
    for (Map<Source, Set<List<String>>> pathsBySource : pathsByPattern.values()) {
      // Alternate elements keep their values, so an element that falls back on another is found.
      List<List<Candidate>> batches = List.of(new ArrayList<>(), new ArrayList<>());
      int index = 0;
      for (Map.Entry<Source, Set<List<String>>> entry : pathsBySource.entrySet()) {
        List<Candidate> batch = batches.get(index++ % 2);
        entry.getValue().forEach(path -> batch.add(new Candidate(path, entry.getKey())));
      }
      for (List<Candidate> batch : batches) {
        if (!batch.isEmpty()) {
          confirmed.addAll(Trial.runOrElse(() -> clearSources(batch, residual), List.of()));
        }
      }
    }
    return confirmed;
  }

  private List<Candidate> clearSources(List<Candidate> batch, ResidualData residual)
      throws IOException {
    Conversion up = down.reverse();
    Object payload =
        olderRoot.clearParts(
            batch.stream().map(candidate -> candidate.source().path()).distinct().toList());
    List<Candidate> cleared = listCleared(batch, up.convertForward(payload));
    if (cleared.isEmpty() || residual.getFieldsCount() == 0) {
      return cleared;
    }
    cleared = listCleared(cleared, up.convertAndMerge(payload, residual));
    Set<List<String>> paths = cleared.stream().map(Candidate::path).collect(Collectors.toSet());
    return up.isUsedByMergeFunction(
            payload,
            residual.getFieldsList(),
            field -> ResidualMerge.isCovered(field.getPathList(), paths))
        ? List.of()
        : cleared;
  }

  private List<Candidate> listCleared(List<Candidate> candidates, Object newerValue) {
    ValueNode newer = new ValueNode(down.source().shape(), newerValue);
    return candidates.stream().filter(candidate -> newer.isCleared(candidate.path())).toList();
  }
}
