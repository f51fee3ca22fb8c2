package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects an edit that has made a residual field visible. If the source version shows only the
 * highest role, the residual of an administrator has the flag of an editor. That flag has the same
 * round-trip value after an edit to any other role, so its checksum cannot show the edit.
 */
final class MaskedFields {
  private static final int MAX_PROBED_PATH_COUNT = 8;
  private static final int MAX_PROBED_TEXT_COUNT = 64;

  private final Conversion conversion;
  private final ValueNode stored;
  private final ValueNode restoredForm;
  private final List<ResidualField> fields;
  private final List<ResidualField> patch;

  /**
   * Takes the {@code fields} in question, all restored fields as {@code patch}, and the source form
   * that they give as {@code restoredForm}.
   */
  MaskedFields(
      Conversion conversion,
      Object sourceValue,
      Object restoredForm,
      List<ResidualField> fields,
      List<ResidualField> patch) {
    this.conversion = conversion.withoutReplays();
    this.stored = new ValueNode(conversion.source().shape(), sourceValue);
    this.restoredForm = new ValueNode(conversion.source().shape(), restoredForm);
    this.fields = fields;
    this.patch = patch;
  }

  /**
   * Returns whether the fields of {@code loss} already contradict the unedited payload, because
   * that has fields of its own residual. A contradiction is then no evidence of an edit.
   */
  static boolean isVisibleWithoutEdit(Conversion conversion, Conversion.Loss loss)
      throws IOException {
    Conversion opposite = conversion.withoutReplays().reverse();
    Shape shape = conversion.target().shape();
    Object restoredForm = opposite.computeSourceForm(loss.sourceValue());
    Set<List<String>> unlikePayload = new HashSet<>();
    Set<List<String>> ancestors = new HashSet<>();
    for (ResidualField field :
        FieldDiff.findDifferencesByIndex(shape, restoredForm, loss.targetValue())) {
      unlikePayload.add(field.getPathList());
      ancestors.addAll(ResidualMerge.listPrefixes(field.getPathList()));
    }
    return !unlikePayload.isEmpty()
        && FieldDiff.findDifferencesByIndex(
                shape, restoredForm, opposite.computeSourceForm(loss.roundTripped()))
            .stream()
            .map(ResidualField::getPathList)
            .anyMatch(
                path -> ancestors.contains(path) || ResidualMerge.isCovered(path, unlikePayload));
  }

  /** Returns whether the residual fits a third value of one of {@code changedPaths}. */
  boolean fitsEarlierValue(Set<List<String>> changedPaths) {
    return changedPaths.stream()
        .limit(MAX_PROBED_PATH_COUNT)
        .anyMatch(
            path ->
                Trial.runOrElse(() -> listProbes(path), List.<ResidualField>of()).stream()
                    .anyMatch(probe -> Trial.runOrElse(() -> fitsProbe(probe), false)));
  }

  /**
   * Returns whether the residual fits a record that lacks an object or the elements around one of
   * {@code changedPaths}.
   */
  boolean fitsAbsentAncestor(Set<List<String>> changedPaths) {
    return changedPaths.stream()
        .limit(MAX_PROBED_PATH_COUNT)
        .flatMap(path -> ResidualMerge.listPrefixes(path).stream())
        .filter(path -> !path.isEmpty() && !stored.isCleared(path))
        .filter(
            path ->
                !(Objects.requireNonNull(stored.findNode(path)).getShape() instanceof Shape.Scalar))
        .distinct()
        .anyMatch(path -> Trial.runOrElse(() -> fitsCleared(path), false));
  }

  private boolean fitsCleared(List<String> path) throws IOException {
    Object merged = mergeIfUnedited(stored.clearParts(List.of(path)));
    if (merged == null) {
      return false;
    }
    // A patch skips the fields of an absent element, which therefore prove nothing.
    ValueNode root = new ValueNode(conversion.target().shape(), merged);
    return fields.stream().allMatch(field -> root.findNode(field.getPathList()) != null)
        && new ValueNode(stored.getShape(), conversion.computeSourceForm(merged)).isCleared(path);
  }

  /** Returns other values for {@code path}, the last of which is null. */
  private List<ResidualField> listProbes(List<String> path) throws IOException {
    Set<ByteString> values = new LinkedHashSet<>();
    for (ValueNode node : new ValueNode[] {stored.findNode(path), restoredForm.findNode(path)}) {
      if (node != null) {
        for (Object constant : EnumSources.listConstants(node)) {
          values.add(node.getShape().codec().encode(constant));
        }
      }
    }
    ValueNode restored = restoredForm.findNode(path);
    if (restored != null && restored.getValue() instanceof String) {
      // The field may have named another part of the record, such as the primary element.
      for (String text :
          ValueTexts.listTexts(stored.getShape(), stored.getValue()).stream()
              .distinct()
              .limit(MAX_PROBED_TEXT_COUNT)
              .toList()) {
        values.add(restored.getShape().codec().encode(text));
      }
    }
    String pattern = ValuePatterns.findPattern(stored, path);
    if (pattern != null) {
      values.addAll(conversion.samples().getValues(pattern));
    }
    List<ResidualField> probes = new ArrayList<>();
    values.forEach(
        value -> probes.add(ResidualField.newBuilder().addAllPath(path).setValue(value).build()));
    probes.add(ResidualField.newBuilder().addAllPath(path).build());
    return probes;
  }

  private boolean fitsProbe(ResidualField probe) throws IOException {
    List<String> path = probe.getPathList();
    Object earlier = FieldPatch.applyFields(stored.getShape(), stored.getValue(), List.of(probe));
    int checksum = computeChecksum(earlier, path);
    if (checksum == FieldDiff.computeChecksum(stored.findNode(path))
        || checksum == FieldDiff.computeChecksum(restoredForm.findNode(path))) {
      return false;
    }
    Object merged = mergeIfUnedited(earlier);
    return merged != null
        && computeChecksum(conversion.computeSourceForm(merged), path) == checksum;
  }

  /** Returns null unless {@code earlier} gives each of the fields its recorded round-trip value. */
  private @Nullable Object mergeIfUnedited(Object earlier) throws IOException {
    ValueNode converted =
        new ValueNode(conversion.target().shape(), conversion.convertForward(earlier));
    for (ResidualField field : fields) {
      if (!FieldDiff.hasRoundTripValue(converted, field)) {
        return null;
      }
    }
    return FieldPatch.applyFields(converted.getShape(), converted.getValue(), patch);
  }

  private int computeChecksum(Object sourceValue, List<String> path) throws IOException {
    return FieldDiff.computeChecksum(new ValueNode(stored.getShape(), sourceValue).findNode(path));
  }
}
