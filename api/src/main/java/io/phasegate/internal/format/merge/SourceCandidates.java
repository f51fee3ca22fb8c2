package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.CollectionShape.ListShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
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

  static final Source ROOT = new Source(List.of(), "", 0, false);

  private final Conversion down;
  private final ValueNode olderRoot;
  private final ValueNode newerRoot;
  private final FieldRelations relations;
  private final Set<List<String>> renamedPaths = new HashSet<>();
  private final Map<String, Map<Source, Set<List<String>>>> pathsByPattern = new LinkedHashMap<>();

  SourceCandidates(Conversion down, ValueNode olderRoot, ValueNode newerRoot) {
    this.down = down;
    this.olderRoot = olderRoot;
    this.newerRoot = newerRoot;
    this.relations = new FieldRelations(down, newerRoot, olderRoot);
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
    addSourcesOfRemovableObject(older, path.subList(0, depth + 1), parent);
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
    } else if (!(newerChild.getShape() instanceof Shape.Scalar)) {
      addRenamedSources(path.subList(0, depth + 1));
    }
  }

  /** Adds the objects and collections that have other paths than the one that determines them. */
  private void addRenamedSources(List<String> path) {
    if (renamedPaths.add(path) && !down.samples().isHidden(newerRoot, path)) {
      relations.findDeterminedContainer(path).ifPresent(source -> addCandidate(path, source));
    }
  }

  /** Clearing any field beside the object can remove it. */
  private void addSourcesOfRemovableObject(ValueNode older, List<String> path, Source parent) {
    if (VisibleObjects.isRemovable(down, newerRoot, path)
        && older.getShape() instanceof StructShape struct
        && hasOneSource(path, struct, parent)) {
      for (StructShape.Field field : struct.getFields()) {
        if (field.getter().apply(older.getValue()) != null && isNullable(struct, field.name())) {
          addCandidate(path, parent.appendSegment(field.name(), false));
        }
      }
    }
  }

  /**
   * A trial shows only this record. If old code can set a second field that keeps the object, it
   * can clear the first without removing it. Such a field is visible in the object, or is one that
   * the newer version drops.
   */
  private boolean hasOneSource(List<String> path, StructShape olderStruct, Source parent) {
    return Objects.requireNonNull(newerRoot.findNode(path)).getShape() instanceof StructShape object
        && object.getComparedFields().stream()
                .map(field -> FieldPaths.appendSegments(path, field.name()))
                .filter(child -> !down.samples().isHidden(newerRoot, child))
                .count()
            == 1
        && olderStruct.getComparedFields().stream()
            .map(field -> FieldPaths.appendSegments(parent.path(), field.name()))
            .noneMatch(
                sibling ->
                    olderRoot.isCleared(sibling)
                        && down.reverseSamples().isHidden(olderRoot, sibling));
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
    Object converted = up.convertForward(payload);
    List<Candidate> cleared = listCleared(batch, converted);
    if (cleared.isEmpty()
        || residual.getFieldsCount() == 0
        || isMergeKnownToDiscard(cleared, converted, residual)) {
      return cleared;
    }
    cleared = listCleared(cleared, up.convertAndMerge(payload, residual));
    Set<List<String>> paths = cleared.stream().map(Candidate::path).collect(Collectors.toSet());
    return up.isUsedByMergeFunction(
            payload,
            residual.getFieldsList(),
            field -> FieldPaths.isCovered(field.getPathList(), paths))
        ? List.of()
        : cleared;
  }

  /**
   * Returns true if each candidate alone determines its source, and restoring it brings that source
   * back. No other field can then hide the conflict, so one conversion replaces the merge.
   */
  private boolean isMergeKnownToDiscard(
      List<Candidate> cleared, Object converted, ResidualData residual) {
    if (down.backward().merge != null || !cleared.stream().allMatch(this::determinesSource)) {
      return false;
    }
    Set<List<String>> paths = cleared.stream().map(Candidate::path).collect(Collectors.toSet());
    List<ResidualField> fields =
        residual.getFieldsList().stream()
            .filter(field -> FieldPaths.isCovered(field.getPathList(), paths))
            .toList();
    return !fields.isEmpty()
        && Trial.runOrElse(
            () -> {
              Object restored = FieldPatch.applyFields(newerRoot.getShape(), converted, fields);
              ValueNode form =
                  new ValueNode(olderRoot.getShape(), down.reverse().computeSourceForm(restored));
              return cleared.stream()
                  .noneMatch(candidate -> form.isCleared(candidate.source().path()));
            },
            false);
  }

  /** The merge can restore a part of a list, so this holds for no collection. */
  private boolean determinesSource(Candidate candidate) {
    ValueNode node = Objects.requireNonNull(newerRoot.findNode(candidate.path()));
    return !(node.getShape() instanceof CollectionShape)
        && relations.determinesSource(candidate.path(), candidate.source());
  }

  private List<Candidate> listCleared(List<Candidate> candidates, Object newerValue) {
    ValueNode newer = new ValueNode(down.source().shape(), newerValue);
    return candidates.stream().filter(candidate -> newer.isCleared(candidate.path())).toList();
  }
}
