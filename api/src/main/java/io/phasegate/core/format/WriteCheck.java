package io.phasegate.core.format;

import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds the fields of an older version's residual that a write overrides. Restored in the payload,
 * they would make the written value read as another one.
 */
final class WriteCheck {
  private static final int MAX_SPLIT_FIELD_COUNT = 16;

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
        && readsBackWith(Set.of());
  }

  /** Each trial merges the whole record, so a field is tried in all elements together. */
  ResidualData removeOverriddenFields() throws IOException {
    ValueNode payload = new ValueNode(down.target().shape(), down.convertForward(written));
    Map<String, List<ResidualField>> fieldsByPattern = new LinkedHashMap<>();
    for (ResidualField field : olderResidual.getFieldsList()) {
      String pattern =
          Objects.requireNonNullElse(ValuePatterns.findPattern(payload, field.getPathList()), "");
      fieldsByPattern.computeIfAbsent(pattern, unused -> new ArrayList<>()).add(field);
    }
    Set<ResidualField> kept = new HashSet<>();
    addCompatibleGroups(kept, List.copyOf(fieldsByPattern.values()));
    return createResidual(kept);
  }

  /** Takes groups of fields that are incompatible together. */
  private void addCompatibleGroups(Set<ResidualField> kept, List<List<ResidualField>> groups) {
    if (groups.size() == 1) {
      List<ResidualField> fields = groups.get(0);
      if (fields.size() > 1 && fields.size() <= MAX_SPLIT_FIELD_COUNT) {
        addCompatibleGroups(kept, fields.stream().map(List::of).toList());
      }
      return;
    }
    int middle = groups.size() / 2;
    for (List<List<ResidualField>> half :
        List.of(groups.subList(0, middle), groups.subList(middle, groups.size()))) {
      Set<ResidualField> trial = new HashSet<>(kept);
      half.forEach(trial::addAll);
      if (readsBackWith(trial)) {
        kept.addAll(trial);
      } else {
        addCompatibleGroups(kept, half);
      }
    }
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

  private boolean readsBackWith(Set<ResidualField> fields) {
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

  private ResidualData createResidual(Set<ResidualField> fields) {
    return olderResidual.toBuilder()
        .clearFields()
        .addAllFields(olderResidual.getFieldsList().stream().filter(fields::contains).toList())
        .build();
  }
}
