package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.NullableSource;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the residual fields that refine one number, enum or boolean of the older version, and the
 * values of that source beside which the merge discards them. Trials cover each constant, and of a
 * number only 0: any other can have a meaning for the converter that no trial shows.
 */
final class OverwrittenSources {
  private static final int MAX_CONSTANT_COUNT = 32;
  private static final List<Number> ZEROS =
      List.of((byte) 0, (short) 0, 0, 0L, 0f, 0d, BigInteger.ZERO, BigDecimal.ZERO);

  private final Conversion down;
  private final ValueNode older;
  private final ValueNode newer;

  /** A residual field, and the older version's object at the path of its parent. */
  private static final class Refinement {
    final ResidualField field;
    final List<String> parentPath;
    final Set<String> sourceNames = new HashSet<>();
    final Set<Integer> erasingChecksums = new LinkedHashSet<>();

    Refinement(ResidualField field, List<String> parentPath) {
      this.field = field;
      this.parentPath = parentPath;
    }

    List<String> getSourcePath(String name) {
      return Stream.concat(parentPath.stream(), Stream.of(name)).toList();
    }
  }

  private OverwrittenSources(Conversion down, Conversion.Loss loss) {
    this.down = down;
    this.older = new ValueNode(down.target().shape(), loss.targetValue());
    this.newer = new ValueNode(down.source().shape(), loss.roundTripped());
  }

  static List<NullableSource> findSources(Conversion down, Conversion.Loss loss) {
    // A merge function can keep a field beside any value.
    return down.isUpward() || down.backward().merge != null
        ? List.of()
        : new OverwrittenSources(down, loss).listSources(loss.fields());
  }

  /** Returns whether {@code written} has one of the values that erase the fields of a source. */
  static boolean isErased(NullableSource source, ValueNode written) {
    List<String> path = source.getSourcePathList();
    return written.findNode(path.subList(0, path.size() - 1)) != null
        && source.getErasingChecksumsList().contains(computeStateChecksum(written, path));
  }

  /** Covers the source's siblings, because a trial shows nothing about an edit of both. */
  private static int computeStateChecksum(ValueNode root, List<String> sourcePath) {
    ValueNode parent = root.findNode(sourcePath.subList(0, sourcePath.size() - 1));
    long digest = 0;
    if (parent != null && parent.getShape() instanceof StructShape struct) {
      for (StructShape.Field field : struct.getComparedFields()) {
        Object value = field.getter().apply(parent.getValue());
        if (value != null && !(value instanceof String)) {
          digest +=
              ValueDigests.combineDigests(
                  field.name().hashCode(), ValueDigests.computeDigest(field.shape(), value));
        }
      }
    }
    return Long.hashCode(digest);
  }

  private List<NullableSource> listSources(List<ResidualField> fields) {
    // The elements of a collection share their trials.
    Map<String, List<Refinement>> groups = new LinkedHashMap<>();
    for (ResidualField field : fields) {
      List<String> path = field.getPathList();
      if (path.isEmpty()
          || listValues(newer.findNode(path)).isEmpty()
          || down.samples().getHiddenPatterns().contains(ValuePatterns.findPattern(newer, path))) {
        continue;
      }
      List<String> parentPath = path.subList(0, path.size() - 1);
      List<String> olderPath = newer.addKeySegments(parentPath);
      if (older.findNode(olderPath) != null) {
        groups
            .computeIfAbsent(
                ValuePatterns.findPattern(newer, parentPath), unused -> new ArrayList<>())
            .add(new Refinement(field, olderPath));
      }
    }
    List<NullableSource> sources = new ArrayList<>();
    for (List<Refinement> group : groups.values()) {
      runTrials(group);
      for (Refinement refinement : group) {
        // An edit of two sources together can leave the field valid.
        if (refinement.sourceNames.size() == 1 && !refinement.erasingChecksums.isEmpty()) {
          sources.add(
              NullableSource.newBuilder()
                  .addAllPath(refinement.field.getPathList())
                  .addAllSourcePath(
                      refinement.getSourcePath(refinement.sourceNames.iterator().next()))
                  .addAllErasingChecksums(refinement.erasingChecksums)
                  .build());
        }
      }
    }
    return sources;
  }

  private void runTrials(List<Refinement> group) {
    ValueNode parent = Objects.requireNonNull(older.findNode(group.get(0).parentPath));
    if (!(parent.getShape() instanceof StructShape struct)) {
      return;
    }
    for (StructShape.Field sibling : struct.getComparedFields()) {
      List<?> values =
          group.stream()
              .map(
                  refinement ->
                      listValues(older.findNode(refinement.getSourcePath(sibling.name()))))
              .filter(candidates -> !candidates.isEmpty())
              .findFirst()
              .orElse(List.of());
      for (Object value : values) {
        Trial.runOrElse(() -> overwriteSource(group, sibling, value), false);
      }
    }
  }

  /** Returns whether the value affects any field of {@code group}. */
  private boolean overwriteSource(List<Refinement> group, StructShape.Field sibling, Object value)
      throws IOException {
    ByteString encoding = sibling.shape().codec().encode(value);
    List<ResidualField> changes =
        group.stream()
            .map(refinement -> refinement.getSourcePath(sibling.name()))
            .distinct()
            .map(path -> ResidualField.newBuilder().addAllPath(path).setValue(encoding).build())
            .toList();
    Object overwritten = FieldPatch.applyFields(older.getShape(), older.getValue(), changes);
    ValueNode converted = new ValueNode(newer.getShape(), down.convertBackward(overwritten));
    List<Refinement> affected = new ArrayList<>();
    for (Refinement refinement : group) {
      List<String> path = refinement.field.getPathList();
      if (converted.findNode(path.subList(0, path.size() - 1)) != null
          && !FieldDiff.hasRoundTripValue(converted, refinement.field)) {
        refinement.sourceNames.add(sibling.name());
        affected.add(refinement);
      }
    }
    if (affected.isEmpty()) {
      return false;
    }
    ValueNode written = new ValueNode(older.getShape(), overwritten);
    ValueNode restored =
        convertPatched(converted, affected.stream().map(refinement -> refinement.field).toList());
    for (Refinement refinement : affected) {
      List<String> sourcePath = refinement.getSourcePath(sibling.name());
      int checksum = FieldDiff.computeChecksum(written.findNode(sourcePath));
      // The field alone must bring back the value that the source has now.
      int currentChecksum = FieldDiff.computeChecksum(older.findNode(sourcePath));
      if (checksum != currentChecksum
          && FieldDiff.computeChecksum(restored.findNode(sourcePath)) == currentChecksum) {
        refinement.erasingChecksums.add(computeStateChecksum(written, sourcePath));
      }
    }
    return true;
  }

  private ValueNode convertPatched(ValueNode value, List<ResidualField> fields) throws IOException {
    return new ValueNode(
        older.getShape(),
        down.convertForward(FieldPatch.applyFields(value.getShape(), value.getValue(), fields)));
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
