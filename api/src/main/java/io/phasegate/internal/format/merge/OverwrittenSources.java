package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.NullableSource;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the edits of one number, enum, boolean or renamed object of the older version after which
 * the merge uses a residual field no more. A trial runs the merge on the edited payload, and says
 * nothing about any other. So old code removes the field only if it writes exactly that payload.
 */
final class OverwrittenSources {
  private static final int MAX_CONSTANT_COUNT = 32;
  private static final List<Number> ZEROS =
      List.of((byte) 0, (short) 0, 0, 0L, 0f, 0d, BigInteger.ZERO, BigDecimal.ZERO);

  private final Conversion down;
  private final ResidualData residual;
  private final ValueNode older;
  private final ValueNode newer;

  private OverwrittenSources(
      Conversion down, ResidualData residual, ValueNode newer, ValueNode older) {
    this.down = down;
    this.residual = residual;
    this.older = older;
    this.newer = newer;
  }

  /** Skips {@code refinedPaths}, whose fields every edit of their source removes. */
  static List<NullableSource> findSources(
      Conversion down,
      ResidualData residual,
      ValueNode newer,
      ValueNode older,
      Set<List<String>> refinedPaths) {
    return new OverwrittenSources(down, residual, newer, older).listSources(refinedPaths);
  }

  /** Returns whether {@code written} is one of the payloads that erase the field of a source. */
  static boolean isErased(NullableSource source, ValueNode written) {
    return source
        .getErasingChecksumsList()
        .contains(computeDigest(written.getShape(), written.getValue()));
  }

  private static int computeDigest(Shape shape, Object payload) {
    return Long.hashCode(ValueDigests.computeDigest(shape, payload));
  }

  /** Omits the elements of collections, since a trial for each would take quadratic time. */
  private List<NullableSource> listSources(Set<List<String>> refinedPaths) {
    Map<List<String>, List<ResidualField>> fieldsByParent = new LinkedHashMap<>();
    for (ResidualField field : residual.getFieldsList()) {
      List<String> path = field.getPathList();
      if (path.isEmpty()
          || refinedPaths.contains(path)
          || listValues(newer.findNode(path)).isEmpty()) {
        continue;
      }
      String pattern = Objects.requireNonNull(ValuePatterns.findPattern(newer, path));
      if (!pattern.contains(StructuredCodec.ELEMENT_SUFFIX)
          && !down.samples().getHiddenPatterns().contains(pattern)) {
        fieldsByParent
            .computeIfAbsent(path.subList(0, path.size() - 1), unused -> new ArrayList<>())
            .add(field);
      }
    }
    Map<ResidualField, NullableSource.Builder> sources = new LinkedHashMap<>();
    fieldsByParent.forEach((parentPath, fields) -> runTrials(parentPath, fields, sources));
    runTrialsOfRenamedObjects(sources);
    return sources.values().stream().map(NullableSource.Builder::build).toList();
  }

  private void runTrials(
      List<String> parentPath,
      List<ResidualField> fields,
      Map<ResidualField, NullableSource.Builder> sources) {
    ValueNode parent = older.findNode(parentPath);
    if (parent == null || !(parent.getShape() instanceof StructShape struct)) {
      return;
    }
    for (StructShape.Field sibling : struct.getComparedFields()) {
      List<String> path = Stream.concat(parentPath.stream(), Stream.of(sibling.name())).toList();
      for (Object value : listValues(older.findNode(path))) {
        Trial.runOrElse(() -> addSources(older.replacePart(path, value), fields, sources), false);
      }
    }
  }

  /** An object or collection that only one version has at its path may be the other's, renamed. */
  private void runTrialsOfRenamedObjects(Map<ResidualField, NullableSource.Builder> sources) {
    Map<List<String>, List<ResidualField>> fieldsByObject = new LinkedHashMap<>();
    for (ResidualField field : residual.getFieldsList()) {
      FieldPaths.listPrefixes(field.getPathList()).stream()
          .filter(prefix -> older.findNode(prefix) == null)
          .findFirst()
          .filter(prefix -> isContainer(newer, prefix))
          .ifPresent(
              prefix ->
                  fieldsByObject.computeIfAbsent(prefix, unused -> new ArrayList<>()).add(field));
    }
    fieldsByObject.forEach(
        (objectPath, fields) -> {
          List<String> parentPath = objectPath.subList(0, objectPath.size() - 1);
          if (Objects.requireNonNull(older.findNode(parentPath)).getShape()
              instanceof StructShape struct) {
            for (StructShape.Field sibling : struct.getComparedFields()) {
              List<String> path =
                  Stream.concat(parentPath.stream(), Stream.of(sibling.name())).toList();
              if (isContainer(older, path) && newer.findNode(path) == null) {
                Trial.runOrElse(
                    () ->
                        addSourcesOfObject(
                            older.clearParts(List.of(path)), objectPath, fields, sources),
                    false);
              }
            }
          }
        });
  }

  /**
   * Returns whether {@code path} names an object or a nonempty collection outside any collection.
   */
  private static boolean isContainer(ValueNode root, List<String> path) {
    return !root.isCleared(path)
        && !(Objects.requireNonNull(root.findNode(path)).getShape() instanceof Shape.Scalar)
        && !Objects.requireNonNull(ValuePatterns.findPattern(root, path))
            .contains(StructuredCodec.ELEMENT_SUFFIX);
  }

  private boolean addSourcesOfObject(
      Object payload,
      List<String> objectPath,
      List<ResidualField> fields,
      Map<ResidualField, NullableSource.Builder> sources)
      throws IOException {
    return new ValueNode(newer.getShape(), down.reverse().convertForward(payload))
            .isCleared(objectPath)
        && addSourcesIfUnused(
            payload,
            fields,
            List.of(ResidualField.newBuilder().addAllPath(objectPath).build()),
            sources);
  }

  /** Returns whether the merge of {@code payload} has the same result without the edited fields. */
  private boolean addSources(
      Object payload,
      List<ResidualField> fields,
      Map<ResidualField, NullableSource.Builder> sources)
      throws IOException {
    Conversion up = down.reverse();
    ValueNode converted = new ValueNode(newer.getShape(), up.convertForward(payload));
    List<ResidualField> edited = new ArrayList<>();
    for (ResidualField field : fields) {
      if (!FieldDiff.hasRoundTripValue(converted, field)) {
        edited.add(field);
      }
    }
    return !edited.isEmpty() && addSourcesIfUnused(payload, edited, edited, sources);
  }

  /** The paths of {@code subtrees} cover {@code fields}, and no other field of the residual. */
  private boolean addSourcesIfUnused(
      Object payload,
      List<ResidualField> fields,
      List<ResidualField> subtrees,
      Map<ResidualField, NullableSource.Builder> sources)
      throws IOException {
    Conversion up = down.reverse();
    Set<ResidualField> edited = new HashSet<>(fields);
    ResidualData reduced =
        residual.toBuilder()
            .clearFields()
            .addAllFields(
                residual.getFieldsList().stream().filter(field -> !edited.contains(field)).toList())
            .build();
    if (!FieldDiff.findDifferences(
            newer.getShape(),
            up.convertAndMerge(payload, residual),
            up.convertAndMerge(payload, reduced))
        .isEmpty()) {
      return false;
    }
    int digest = computeDigest(older.getShape(), payload);
    for (ResidualField field : subtrees) {
      sources
          .computeIfAbsent(
              field, unused -> NullableSource.newBuilder().addAllPath(field.getPathList()))
          .addErasingChecksums(digest);
    }
    return true;
  }

  /** Returns the values that trials give to a part, or none if it has another type. */
  private static List<?> listValues(@Nullable ValueNode node) {
    Object value = node == null ? null : node.getValue();
    if (value instanceof Number) {
      return ZEROS.stream().filter(zero -> zero.getClass() == value.getClass()).toList();
    }
    List<?> constants =
        value instanceof Boolean ? List.of(false, true) : EnumSources.listConstants(node);
    return constants.size() <= MAX_CONSTANT_COUNT ? constants : List.of();
  }
}
