package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of one record's source version that the converter ignores, such as a total that
 * the opposite converter computes. No edit of such a field reaches the target version, so no
 * restored field can undo one.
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
   *     If that is a constant, it states that the hidden fields are absent.
   */
  boolean isDerived(List<String> path, boolean isStored) {
    String pattern = ValuePatterns.findPattern(sourceForm, path);
    return pattern != null
        && ignoredByPattern.computeIfAbsent(pattern, unused -> isIgnored(path, pattern))
        && !(isStored && isConstant(path, pattern));
  }

  /** A total is constant in samples that lack the elements from which it is computed. */
  private boolean isConstant(List<String> path, String pattern) {
    ConversionSamples samples = conversion.samples();
    return samples.isConstant(pattern, sourceForm.findNode(path))
        && ValuePatterns.listParts(sourceForm.getShape(), sourceForm.getValue()).keySet().stream()
            .filter(part -> part.endsWith(StructuredCodec.ELEMENT_SUFFIX))
            // Samples end at a fixed depth, so they lack the deeper elements of a recursive type.
            .filter(part -> part.split("\\[]", -1).length <= MAX_SAMPLED_NESTING + 1)
            .allMatch(samples::hasRoundTrip);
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
    return FieldDiff.findDifferences(
            conversion.target().shape(), converted, conversion.convertForward(probed))
        .isEmpty();
  }
}
