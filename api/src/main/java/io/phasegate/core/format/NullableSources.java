package io.phasegate.core.format;

import io.phasegate.internal.protocol.NullableSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Erases the residual fields whose source old code sets to null: the hidden fields of an object,
 * and a value of which the older version shows a part, such as the date behind a year. It follows
 * no path through a list or map, where a trial for each element would take quadratic time.
 */
final class NullableSources {
  private record Candidate(List<String> path, List<String> sourcePath) {}

  private NullableSources() {}

  /** Returns the sources without which the merge of this record keeps nothing at their path. */
  static List<NullableSource> findSources(
      Conversion down, Conversion.Loss loss, ResidualData data) {
    if (down.isUpward() || down.backward().merge != null) {
      return List.of();
    }
    ValueNode older = new ValueNode(down.target().shape(), loss.targetValue());
    ValueNode newer = new ValueNode(down.source().shape(), loss.roundTripped());
    Set<List<String>> tracedPaths = new LinkedHashSet<>();
    data.getDependenciesList().forEach(dependency -> tracedPaths.add(dependency.getPathList()));
    Set<Candidate> candidates = new LinkedHashSet<>();
    for (ResidualField field : loss.fields()) {
      if (!tracedPaths.contains(field.getPathList())) {
        addCandidates(older, newer, field.getPathList(), 0, candidates);
      }
    }
    List<NullableSource> sources = new ArrayList<>();
    for (Candidate candidate : candidates) {
      if (isNullAfterClearing(down, loss.targetValue(), data, candidate)) {
        sources.add(
            recordTextCounts(
                NullableSource.newBuilder()
                    .addAllPath(candidate.path())
                    .addAllSourcePath(candidate.sourcePath()),
                Objects.requireNonNull(older.findNode(candidate.sourcePath())),
                countTexts(older)));
      }
    }
    return sources;
  }

  private static void addCandidates(
      ValueNode older, ValueNode newer, List<String> path, int depth, Set<Candidate> candidates) {
    if (depth == path.size()
        || !(older.getShape() instanceof StructShape olderStruct)
        || !(newer.getShape() instanceof StructShape newerStruct)) {
      return;
    }
    String name = path.get(depth);
    ValueNode newerChild = newer.findNode(List.of(name));
    if (newerChild == null) {
      return;
    }
    if (depth < path.size() - 1) {
      ValueNode olderChild = older.findNode(List.of(name));
      if (olderChild != null && olderChild.getShape() instanceof StructShape) {
        candidates.add(new Candidate(path.subList(0, depth + 1), path.subList(0, depth + 1)));
        addCandidates(olderChild, newerChild, path, depth + 1, candidates);
      }
    } else if (!"".equals(newerChild.getValue()) && isNullable(newerStruct, name)) {
      for (StructShape.Field source : olderStruct.getFields()) {
        Object value = source.getter().apply(older.getValue());
        if (value != null
            && source.shape() instanceof Shape.Scalar
            && isNullable(olderStruct, source.name())
            && (source.name().equals(name) || !value.equals(findValue(newer, source.name())))) {
          List<String> sourcePath = new ArrayList<>(path);
          sourcePath.set(depth, source.name());
          candidates.add(new Candidate(path, sourcePath));
        }
      }
    }
  }

  private static boolean isNullable(StructShape struct, String name) {
    Object empty = struct.getEmptyValue();
    return empty == null || findValue(new ValueNode(struct, empty), name) == null;
  }

  private static @Nullable Object findValue(ValueNode parent, String name) {
    ValueNode child = parent.findNode(List.of(name));
    return child == null ? null : child.getValue();
  }

  private static boolean isNullAfterClearing(
      Conversion down, Object payload, ResidualData data, Candidate candidate) {
    ResidualField clearing = ResidualField.newBuilder().addAllPath(candidate.sourcePath()).build();
    Shape shape = down.source().shape();
    try {
      Object cleared = FieldPatch.applyFields(down.target().shape(), payload, List.of(clearing));
      return new ValueNode(shape, down.convertBackward(cleared)).findNode(candidate.path()) == null
          && new ValueNode(shape, down.reverse().convertAndMerge(cleared, data))
                  .findNode(candidate.path())
              == null;
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException | AssertionError | StackOverflowError rejected) {
      // Null is not valid data for this source.
      return false;
    }
  }

  /** Returns {@code data} without the fields whose source is null in {@code written}. */
  static ResidualData removeErasedFields(ResidualData data, ValueNode written) {
    if (data.getNullableSourcesCount() == 0) {
      return data;
    }
    Map<String, Integer> counts = countTexts(written);
    List<ResidualField> fields = new ArrayList<>(data.getFieldsList());
    ResidualData.Builder result = data.toBuilder().clearFields().clearNullableSources();
    for (NullableSource source : data.getNullableSourcesList()) {
      ValueNode node = written.findNode(source.getSourcePathList());
      if (node != null) {
        result.addNullableSources(recordTextCounts(source.toBuilder(), node, counts));
      } else if (isErased(source, counts)) {
        fields.removeIf(field -> SourceDependencies.isWithin(field, source.getPathList()));
      }
    }
    return result.addAllFields(fields).build();
  }

  /** A text that occurs as often as before has only moved. */
  private static boolean isErased(NullableSource source, Map<String, Integer> counts) {
    return source.getTextCountsCount() > 0
        && source.getTextCountsMap().entrySet().stream()
            .allMatch(entry -> counts.getOrDefault(entry.getKey(), 0) < entry.getValue());
  }

  private static NullableSource recordTextCounts(
      NullableSource.Builder source, ValueNode node, Map<String, Integer> payloadCounts) {
    source.clearTextCounts();
    for (String hash : new TreeSet<>(countTexts(node).keySet())) {
      source.putTextCounts(hash, payloadCounts.getOrDefault(hash, 0));
    }
    return source.build();
  }

  private static Map<String, Integer> countTexts(ValueNode node) {
    Map<String, Integer> counts = new HashMap<>();
    for (String text : ValueTexts.listTexts(node.getShape(), node.getValue())) {
      if (!text.isEmpty()) {
        counts.merge(CollectionShape.ListShape.hashKeyText(text), 1, Integer::sum);
      }
    }
    return counts;
  }
}
