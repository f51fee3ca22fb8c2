package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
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

  /** Returns whether the residual fits a third value of one of {@code changedPaths}. */
  boolean fitsEarlierValue(Set<List<String>> changedPaths) {
    return changedPaths.stream()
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
        .flatMap(path -> FieldPaths.listPrefixes(path).stream())
        .filter(path -> !path.isEmpty() && !stored.isCleared(path))
        .filter(
            path ->
                !(Objects.requireNonNull(stored.findNode(path)).getShape() instanceof Shape.Scalar))
        .distinct()
        .anyMatch(path -> Trial.runOrElse(() -> fitsCleared(path), false));
  }

  /**
   * Returns whether the residual fits a record that differs in one of {@code changedPaths} and in a
   * related part, as {@link CompoundEdits} builds it.
   */
  boolean fitsCompoundEdit(Set<List<String>> changedPaths) {
    return changedPaths.stream().anyMatch(path -> fitsMovedValue(path) || fitsRemovedElement(path));
  }

  private boolean fitsMovedValue(List<String> path) {
    return FieldPaths.listPrefixes(path).stream()
        .filter(prefix -> !prefix.isEmpty() && stored.findNode(prefix) != null)
        .flatMap(prefix -> Trial.runOrElse(() -> listRecordsBeforeMove(prefix), List.of()).stream())
        .anyMatch(earlier -> Trial.runOrElse(() -> fitsRecord(earlier, path), false));
  }

  private List<Object> listRecordsBeforeMove(List<String> path) throws IOException {
    ResidualField.Builder change = ResidualField.newBuilder().addAllPath(path);
    ValueNode restored = restoredForm.findNode(path);
    if (restored != null) {
      change.setValue(restored.getShape().codec().encode(restored.getValue()));
    }
    Object earlier =
        FieldPatch.applyFields(stored.getShape(), stored.getValue(), List.of(change.build()));
    // If the residual fits without the sibling's value, then any such value would seem to fit.
    return mergeIfUnedited(earlier) != null
        ? List.of()
        : CompoundEdits.listRecordsBeforeMove(
            new ValueNode(stored.getShape(), earlier),
            path,
            Objects.requireNonNull(stored.findNode(path)));
  }

  private boolean fitsRemovedElement(List<String> path) {
    ValueNode reference = restoredForm.findNode(path);
    String pattern = ValuePatterns.findPattern(stored, path);
    if (reference == null || pattern == null) {
      return false;
    }
    return conversion.samples().getValues(pattern).stream()
        .flatMap(
            key ->
                Trial.runOrElse(
                    () ->
                        CompoundEdits.listRecordsBeforeRemoval(
                            stored, path, reference.getValue(), key),
                    List.of())
                    .stream())
        .anyMatch(earlier -> Trial.runOrElse(() -> fitsThirdValue(earlier, path), false));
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
    String pattern = ValuePatterns.findPattern(stored, path);
    if (pattern != null) {
      values.addAll(conversion.samples().getValues(pattern));
    }
    ValueNode restored = restoredForm.findNode(path);
    if (restored != null && restored.getValue() instanceof String) {
      // The field may have named another part of the record, such as the primary element.
      for (String text : ValueTexts.listTexts(stored.getShape(), stored.getValue())) {
        values.add(restored.getShape().codec().encode(text));
      }
    }
    List<ResidualField> probes = new ArrayList<>();
    values.forEach(
        value -> probes.add(ResidualField.newBuilder().addAllPath(path).setValue(value).build()));
    probes.add(ResidualField.newBuilder().addAllPath(path).build());
    return probes;
  }

  private boolean fitsProbe(ResidualField probe) throws IOException {
    return fitsThirdValue(
        FieldPatch.applyFields(stored.getShape(), stored.getValue(), List.of(probe)),
        probe.getPathList());
  }

  private boolean fitsThirdValue(Object earlier, List<String> path) throws IOException {
    return computeChecksum(earlier, path) != FieldDiff.computeChecksum(restoredForm.findNode(path))
        && fitsRecord(earlier, path);
  }

  /** Returns whether the residual fits {@code earlier}, which must differ at {@code path}. */
  private boolean fitsRecord(Object earlier, List<String> path) throws IOException {
    int checksum = computeChecksum(earlier, path);
    if (checksum == FieldDiff.computeChecksum(stored.findNode(path))) {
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
