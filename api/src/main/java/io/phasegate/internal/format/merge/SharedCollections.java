package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.SourceDependency;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the lists and maps of one record that have the same keys in both versions, and whose
 * elements have hidden fields. Removing such an element deletes it in both versions.
 */
final class SharedCollections {
  private SharedCollections() {}

  static List<SourceDependency> findDependencies(Conversion down, Conversion.Loss loss)
      throws IOException {
    Map<List<String>, Set<String>> segmentsByPath = new LinkedHashMap<>();
    for (ResidualField field : loss.fields()) {
      int depth = findCollectionDepth(down.source().shape(), field);
      if (depth > 0) {
        segmentsByPath
            .computeIfAbsent(field.getPathList().subList(0, depth), unused -> new HashSet<>())
            .add(field.getPath(depth));
      }
    }
    ValueNode newer = new ValueNode(down.source().shape(), loss.roundTripped());
    ValueNode older = new ValueNode(down.target().shape(), loss.targetValue());
    List<SourceDependency> dependencies = new ArrayList<>();
    for (Map.Entry<List<String>, Set<String>> entry : segmentsByPath.entrySet()) {
      List<String> path = entry.getKey();
      ValueNode collection = older.findNode(path);
      if (collection == null
          ? isRenamed(down, newer, older, path, entry.getValue())
          : listSharedSegments(collection, newer.findNode(path)).containsAll(entry.getValue())
              && isEmptyAfterClearing(down, older, path, path)) {
        dependencies.add(SourceDependency.newBuilder().addAllPath(path).build());
      }
    }
    return dependencies;
  }

  /** Returns whether the older version has the elements {@code segments} at another path. */
  private static boolean isRenamed(
      Conversion down, ValueNode newer, ValueNode older, List<String> path, Set<String> segments)
      throws IOException {
    Optional<SourceCandidates.Source> source =
        new FieldRelations(down, newer, older).findDeterminedContainer(path);
    if (source.isEmpty()) {
      return false;
    }
    ValueNode node = Objects.requireNonNull(older.findNode(source.get().path()));
    return node.getShape() instanceof CollectionShape
        && SourceDependencies.listKeySegments(
                ValueTexts.listKeyTexts(node.getShape(), node.getValue()))
            .containsAll(segments)
        && isEmptyAfterClearing(down, older, source.get().path(), path);
  }

  /** Returns the path length of the outermost collection with an element around {@code field}. */
  private static int findCollectionDepth(Shape root, ResidualField field) {
    Shape shape = root;
    int depth = 0;
    while (shape instanceof StructShape struct && depth < field.getPathCount() - 2) {
      shape = Objects.requireNonNull(struct.findField(field.getPath(depth++))).shape();
    }
    return shape instanceof CollectionShape ? depth : 0;
  }

  /** The older version need not declare the key of a list. */
  private static Set<String> listSharedSegments(ValueNode older, @Nullable ValueNode newer) {
    Shape newerShape = newer == null ? null : newer.getShape();
    if (older.getShape() instanceof CollectionShape.MapShape map
        && newerShape instanceof CollectionShape.MapShape) {
      return map.toEntries(older.getValue()).keySet();
    }
    Set<String> segments = new HashSet<>();
    if (older.getShape() instanceof CollectionShape.ListShape list
        && newerShape instanceof CollectionShape.ListShape newerList) {
      List<String> keyPath = List.of(Objects.requireNonNull(newerList.key()).get().name());
      for (Object element : CollectionShape.ListShape.getElements(older.getValue())) {
        ValueNode key =
            element == null ? null : new ValueNode(list.element(), element).findNode(keyPath);
        if (key != null && (key.getValue() instanceof String || key.getValue() instanceof Number)) {
          segments.add(CollectionShape.ListShape.hashKeyText(key.getValue().toString()));
        }
      }
    }
    return segments;
  }

  /** Returns false if the up converter adds elements, whose hidden fields a merge would keep. */
  static boolean isEmptyAfterClearing(
      Conversion down, ValueNode payload, List<String> olderPath, List<String> newerPath)
      throws IOException {
    return new ValueNode(
            down.source().shape(), down.convertBackward(payload.clearParts(List.of(olderPath))))
        .isCleared(newerPath);
  }
}
