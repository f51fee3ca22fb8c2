package io.phasegate.core.format;

import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the fields of an older version's residual that a write overrides. Restored in the payload,
 * they would make the written value read as another one.
 */
final class WriteCheck {
  private final Conversion down;
  private final Object written;
  private final ResidualData olderResidual;

  WriteCheck(Conversion down, Object written, ResidualData olderResidual) {
    this.down = down;
    this.written = written;
    this.olderResidual = olderResidual;
  }

  /**
   * Returns whether the fields that {@code payload} has from the residual change the read value.
   */
  boolean isOverridden(Object payload) {
    return olderResidual.getFieldsCount() > 0
        && down.forward().merge == null
        && down.backward().merge == null
        && Trial.runOrElse(
            () -> affectsRoundTrip(payload) && !readsBack(down.target().normalizeValue(payload)),
            false)
        && readsBackWith(List.of());
  }

  ResidualData removeOverriddenFields() {
    return createResidual(addCompatibleFields(List.of(), olderResidual.getFieldsList()));
  }

  private List<ResidualField> addCompatibleFields(
      List<ResidualField> kept, List<ResidualField> fields) {
    List<ResidualField> all = Stream.concat(kept.stream(), fields.stream()).toList();
    if (readsBackWith(all)) {
      return all;
    }
    if (fields.size() == 1) {
      return kept;
    }
    int index = ResidualMerge.findSplitIndex(fields);
    return addCompatibleFields(
        addCompatibleFields(kept, fields.subList(0, index)), fields.subList(index, fields.size()));
  }

  /** Otherwise the merge of a read starts from the same values with and without those fields. */
  private boolean affectsRoundTrip(Object payload) throws IOException {
    Conversion up = down.reverse();
    Object plainPayload = up.computeSourceForm(written);
    Object roundTripped = up.convertForward(plainPayload);
    return !isEqual(up.convertForward(payload), roundTripped)
        || !FieldDiff.findDifferences(
                up.source().shape(), plainPayload, up.computeSourceForm(roundTripped))
            .isEmpty();
  }

  private boolean readsBackWith(List<ResidualField> fields) {
    return Trial.runOrElse(
        () ->
            readsBack(
                down.target()
                    .normalizeValue(down.convertAndMerge(written, createResidual(fields)))),
        false);
  }

  private boolean readsBack(Object payload) throws IOException {
    Object read = down.reverse().convertAndMerge(payload, down.computeResidual(written, payload));
    return isEqual(written, down.source().normalizeValue(read));
  }

  private boolean isEqual(Object first, Object second) throws IOException {
    return FieldDiff.findDifferences(down.source().shape(), first, second).isEmpty();
  }

  private ResidualData createResidual(List<ResidualField> fields) {
    return olderResidual.toBuilder().clearFields().addAllFields(fields).build();
  }
}
