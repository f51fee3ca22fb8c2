package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of one record's source version that the opposite converter computes from other
 * fields, such as a total. No edit of such a field survives a round trip, so no restored field can
 * undo one.
 */
final class DerivedFields {
  private static final int MAX_SAMPLED_NESTING = 2;

  private final Conversion conversion;
  private final ValueNode sourceForm;
  private final Map<String, Boolean> ignoredByPattern = new HashMap<>();
  private @Nullable Object converted;

  DerivedFields(Conversion conversion, Object sourceForm) {
    this.conversion = conversion.withoutReplays();
    this.sourceForm = new ValueNode(conversion.source().shape(), sourceForm);
  }

  /**
   * Returns whether a merge may change the field at {@code path}.
   *
   * @param isStored whether the stored record has the value that the field has without that change.
   *     If that is a {@linkplain #isStateCode state code}, it says that the hidden fields are
   *     absent.
   */
  boolean isDerived(List<String> path, boolean isStored) {
    String pattern = ValuePatterns.findPattern(sourceForm, path);
    return pattern != null
        && ignoredByPattern.computeIfAbsent(pattern, unused -> isIgnored(path, pattern))
        && !(isStored && (isStateCode(path, pattern) || isInputFlag(path)));
  }

  /**
   * Returns {@code after} with the values that {@code before} has at {@code paths}, or nothing if
   * there is no path or a constructor rejects them.
   */
  Optional<Object> revertFields(Set<List<String>> paths, Object before, Object after) {
    Shape shape = sourceForm.getShape();
    return paths.isEmpty()
        ? Optional.empty()
        : Trial.runOrElse(
            () ->
                Optional.of(
                    FieldPatch.applyFieldsAt(
                        shape,
                        after,
                        FieldDiff.findDifferencesByIndex(shape, before, after),
                        paths)),
            Optional.empty());
  }

  /** Returns whether two source values differ only in what no round trip returns. */
  boolean haveEqualRoundTrips(Object first, Object second) throws IOException {
    return haveEqualSourceForms(
        conversion.convertForward(first), conversion.convertForward(second));
  }

  /** Returns whether two results differ only in fields that the opposite converter ignores. */
  private boolean haveEqualSourceForms(Object first, Object second) throws IOException {
    ValueNode root = new ValueNode(conversion.target().shape(), first);
    List<ResidualField> differences = FieldDiff.findDifferences(root.getShape(), first, second);
    return differences.isEmpty()
        || (differences.stream()
                .allMatch(
                    field ->
                        FieldRelations.isIgnored(conversion.reverse(), root, field.getPathList()))
            && FieldDiff.findDifferences(
                    sourceForm.getShape(),
                    conversion.computeSourceForm(first),
                    conversion.computeSourceForm(second))
                .isEmpty());
  }

  /**
   * Returns whether the field has the constant of every round trip, and is an enum, a boolean, or a
   * field whose other values no sample reaches. The converter may read such values although it
   * ignores each probe. A total is constant in samples that lack the elements of which it is the
   * sum.
   */
  private boolean isStateCode(List<String> path, String pattern) {
    ConversionSamples samples = conversion.samples();
    ValueNode node = sourceForm.findNode(path);
    return samples.isConstant(pattern, node)
        && (samples.getHiddenPatterns().contains(pattern) || isEnumOrBoolean(node))
        && ValuePatterns.listParts(sourceForm.getShape(), sourceForm.getValue()).keySet().stream()
            .filter(part -> part.endsWith(StructuredCodec.ELEMENT_SUFFIX))
            // Samples end at a fixed depth, so they lack the deeper elements of a recursive type.
            .filter(part -> part.split("\\[]", -1).length <= MAX_SAMPLED_NESTING + 1)
            .allMatch(samples::hasRoundTrip);
  }

  /**
   * Returns whether the field is an enum or boolean that the converter reads in other records. In
   * this one, truncation can hide its effect: 0 minutes are 0 seconds, whether enabled or not.
   */
  private boolean isInputFlag(List<String> path) {
    return isEnumOrBoolean(sourceForm.findNode(path))
        && FieldRelations.affectsRoundTrip(conversion, sourceForm, path);
  }

  private static boolean isEnumOrBoolean(@Nullable ValueNode node) {
    return !EnumSources.listConstants(node).isEmpty()
        || (node != null && node.getValue() instanceof Boolean);
  }

  private boolean isIgnored(List<String> path, String pattern) {
    boolean hasEvidence = false;
    for (ByteString value : conversion.samples().getValues(pattern)) {
      ResidualField probe = ResidualField.newBuilder().addAllPath(path).setValue(value).build();
      Optional<Boolean> isUnchanged =
          Trial.runOrElse(() -> Optional.of(keepsResult(probe)), Optional.empty());
      if (!isUnchanged.orElse(true)) {
        return false;
      }
      hasEvidence |= isUnchanged.isPresent();
    }
    return hasEvidence;
  }

  private boolean keepsResult(ResidualField probe) throws IOException {
    if (converted == null) {
      converted = conversion.convertForward(sourceForm.getValue());
    }
    Object probed =
        FieldPatch.applyFields(sourceForm.getShape(), sourceForm.getValue(), List.of(probe));
    return haveEqualSourceForms(converted, conversion.convertForward(probed));
  }
}
