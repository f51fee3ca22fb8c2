package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import io.phasegate.internal.protocol.WrittenDefault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new field that an application wrote with the constant that the converter gives it. The
 * round trip does not lose that field, but a corrected converter would give it another value.
 */
public final class WrittenDefaults {
  private WrittenDefaults() {}

  /**
   * Returns the hidden fields of {@code value} that its residual lacks, or of which it has only the
   * parts that differ from the default.
   *
   * @param previous for an update, the residual of the record that it has read. A default of that
   *     record is still derived. Null for a write that states every field.
   * @param isCarriedOver selects the paths to which {@code previous} applies
   */
  static List<WrittenDefault> listDefaults(
      Conversion down,
      Object value,
      Object payload,
      ResidualData residual,
      @Nullable ResidualData previous,
      Predicate<List<String>> isCarriedOver) {
    if (!hasDefaults(down)) {
      return List.of();
    }
    ValueNode root = new ValueNode(down.source().shape(), value);
    Set<List<String>> lostPaths = listPathsAndAncestors(residual);
    Set<List<String>> earlierPaths = previous == null ? Set.of() : listPathsAndAncestors(previous);
    Map<List<String>, List<ResidualField>> partsByPath = groupPartsByAncestor(residual);
    List<WrittenDefault> defaults = new ArrayList<>();
    for (Map.Entry<String, Optional<ByteString>> entry : down.samples().getDefaults().entrySet()) {
      String pattern = entry.getKey();
      Set<Integer> earlierHashes = new HashSet<>();
      if (previous != null) {
        previous
            .getWrittenDefaultsList()
            .forEach(earlier -> earlierHashes.addAll(earlier.getPathHashesList()));
      }
      List<Integer> pathHashes =
          ValuePatterns.listPaths(root, pattern, down.backward().merge != null).stream()
              .filter(
                  path ->
                      lostPaths.contains(path)
                          ? isEditOfDefault(root, path, entry.getValue(), partsByPath.get(path))
                          : hasValue(root.findNode(path), entry.getValue()))
              .filter(
                  path ->
                      previous == null
                          || !isCarriedOver.test(path)
                          || (earlierPaths.contains(path) && !lostPaths.contains(path))
                          || earlierHashes.contains(hashPath(down.samples(), root, path)))
              .map(path -> hashPath(down.samples(), root, path))
              .toList();
      if (!pathHashes.isEmpty()) {
        WrittenDefault.Builder written =
            WrittenDefault.newBuilder()
                .setPattern(pattern)
                .setRevision(down.backward().revision)
                .addAllPathHashes(pathHashes)
                .setPayloadDigest(computeDigest(down.target(), payload));
        entry.getValue().ifPresent(written::setValue);
        defaults.add(written.build());
      }
    }
    return defaults;
  }

  public static boolean hasDefaults(Conversion down) {
    return !down.forward().lossless && !down.samples().getDefaults().isEmpty();
  }

  /** Returns an earlier residual for {@link #listDefaults} that names these paths as written. */
  public static ResidualData toResidual(Set<Integer> pathHashes) {
    return ResidualData.newBuilder()
        .addWrittenDefaults(WrittenDefault.newBuilder().addAllPathHashes(pathHashes))
        .build();
  }

  /** Returns {@code residual} with a field for each default that {@code up} may not reproduce. */
  public static ResidualData addFields(
      Conversion up, Object payload, Object converted, ResidualData residual) throws IOException {
    ResidualData.Builder result = null;
    Set<List<String>> replacedPaths = new HashSet<>();
    for (WrittenDefault written : residual.getWrittenDefaultsList()) {
      Optional<ByteString> value = getValue(written);
      if (!isCorrected(up, written)) {
        continue;
      }
      ValueNode root = new ValueNode(up.target().shape(), converted);
      Map<List<String>, List<ResidualField>> partsByPath = groupPartsByAncestor(residual);
      Set<List<String>> subtrees = new HashSet<>();
      residual.getFieldsList().forEach(field -> subtrees.add(field.getPathList()));
      Set<Integer> pathHashes = new HashSet<>(written.getPathHashesList());
      boolean isEdited = written.getPayloadDigest() != computeDigest(up.source(), payload);
      Optional<ByteString> currentDefault =
          up.reverseSamples().getDefaults().getOrDefault(written.getPattern(), value);
      for (List<String> path :
          ValuePatterns.listPaths(root, written.getPattern(), up.forward().merge != null)) {
        // After an edit, a value that is not the converter's default may follow from that edit.
        if (pathHashes.contains(hashPath(up.reverseSamples(), root, path))
            && (!isEdited || hasValue(root.findNode(path), currentDefault))
            && !FieldPaths.isCovered(path, subtrees)) {
          List<ResidualField> parts = partsByPath.get(path);
          Optional<ByteString> whole = value;
          if (parts != null) {
            whole =
                Trial.runOrElse(
                    () -> Optional.of(encodeWhole(root, path, value, parts)), Optional.empty());
            if (whole.isEmpty() || hasValue(root.findNode(path), value)) {
              continue;
            }
            parts.forEach(part -> replacedPaths.add(part.getPathList()));
          }
          result = result == null ? residual.toBuilder() : result;
          ResidualField.Builder field =
              ResidualField.newBuilder()
                  .addAllPath(path)
                  .setRoundTripChecksum(FieldDiff.computeChecksum(root.findNode(path)));
          whole.ifPresent(field::setValue);
          result.addFields(FieldDiff.markEdited(field.build()));
        }
      }
    }
    if (result == null) {
      return residual;
    }
    List<ResidualField> fields =
        result.getFieldsList().stream()
            .filter(field -> !replacedPaths.contains(field.getPathList()))
            .toList();
    return result.clearFields().addAllFields(fields).build();
  }

  /** Returns whether {@code up} may give another default than the writer's converter did. */
  static boolean isCorrected(Conversion up, WrittenDefault written) {
    return written.getRevision() != up.forward().revision
        || !Objects.equals(
            getValue(written), up.reverseSamples().getDefaults().get(written.getPattern()));
  }

  private static Optional<ByteString> getValue(WrittenDefault written) {
    return written.hasValue() ? Optional.of(written.getValue()) : Optional.empty();
  }

  private static Map<List<String>, List<ResidualField>> groupPartsByAncestor(
      ResidualData residual) {
    Map<List<String>, List<ResidualField>> partsByPath = new HashMap<>();
    for (ResidualField field : residual.getFieldsList()) {
      for (int length = 1; length < field.getPathCount(); length++) {
        partsByPath
            .computeIfAbsent(field.getPathList().subList(0, length), unused -> new ArrayList<>())
            .add(field);
      }
    }
    return partsByPath;
  }

  /** Returns whether {@code parts} turn the default into the object or collection at a path. */
  private static boolean isEditOfDefault(
      ValueNode root,
      List<String> path,
      Optional<ByteString> defaultValue,
      @Nullable List<ResidualField> parts) {
    ValueNode node = root.findNode(path);
    return parts != null
        && node != null
        && Trial.runOrElse(
            () ->
                FieldDiff.findDifferences(
                        node.getShape(),
                        node.getValue(),
                        applyParts(node.getShape(), path, defaultValue, parts))
                    .isEmpty(),
            false);
  }

  private static Object applyParts(
      Shape shape, List<String> path, Optional<ByteString> defaultValue, List<ResidualField> parts)
      throws IOException {
    Object base = defaultValue.isPresent() ? shape.codec().decode(defaultValue.get()) : null;
    return FieldPatch.applyParts(shape, base, parts, path.size());
  }

  private static ByteString encodeWhole(
      ValueNode root,
      List<String> path,
      Optional<ByteString> defaultValue,
      List<ResidualField> parts)
      throws IOException {
    ValueNode parent = Objects.requireNonNull(root.findNode(path.subList(0, path.size() - 1)));
    StructShape.Field field =
        ((StructShape) parent.getShape()).findField(path.get(path.size() - 1));
    Shape shape = Objects.requireNonNull(field).shape();
    return shape.codec().encode(applyParts(shape, path, defaultValue, parts));
  }

  /** Old code can move an element without a key, so its other values stand for its index. */
  static int hashPath(ConversionSamples samples, ValueNode root, List<String> path) {
    int keyIndex = findLastIndexSegment(root, path);
    if (keyIndex < 0) {
      return path.hashCode();
    }
    List<String> elementPath = path.subList(0, keyIndex + 2);
    ValueNode element = Objects.requireNonNull(root.findNode(elementPath));
    String prefix = Objects.requireNonNull(ValuePatterns.findPattern(root, elementPath));
    String ownPattern = Objects.requireNonNull(ValuePatterns.findPattern(root, path));
    long digest = ownPattern.hashCode();
    for (Map.Entry<String, ValueNode> part :
        ValuePatterns.listParts(element.getShape(), element.getValue()).entrySet()) {
      String pattern = StructuredCodec.appendName(prefix, part.getKey());
      ValueNode node = part.getValue();
      if (node.getShape() instanceof Shape.Scalar
          && !ValuePatterns.isWithin(pattern, ownPattern)
          && !samples.getHiddenPatterns().contains(pattern)) {
        digest +=
            ValueDigests.combineDigests(
                pattern.hashCode(),
                ValueDigests.computeStoredDigest(node.getShape(), node.getValue()));
      }
    }
    return Long.hashCode(digest);
  }

  /** Returns the index of the segment that precedes the innermost element without a key, or -1. */
  private static int findLastIndexSegment(ValueNode root, List<String> path) {
    for (int index = path.size() - 1; index >= 0; index--) {
      if (path.get(index).equals(CollectionShape.ListShape.INDEX_KEY_SEGMENT)
          && Objects.requireNonNull(root.findNode(path.subList(0, index))).isList()) {
        return index;
      }
    }
    return -1;
  }

  private static int computeDigest(Version version, Object payload) {
    return Long.hashCode(ValueDigests.computeStoredDigest(version.shape(), payload));
  }

  private static boolean hasValue(@Nullable ValueNode node, Optional<ByteString> expected) {
    return node == null
        ? expected.isEmpty()
        : Trial.runOrElse(
            () -> expected.equals(Optional.of(node.getShape().codec().encode(node.getValue()))),
            false);
  }

  private static Set<List<String>> listPathsAndAncestors(ResidualData residual) {
    Set<List<String>> paths = new HashSet<>();
    residual
        .getFieldsList()
        .forEach(field -> paths.addAll(FieldPaths.listPrefixes(field.getPathList())));
    return paths;
  }
}
