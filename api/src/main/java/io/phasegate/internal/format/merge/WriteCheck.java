package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValuePatterns;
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
 * they would make the written value read as another one, in either version.
 */
final class WriteCheck {
  /** Above this, a {@link ConflictSearch} precedes the bisection. */
  private static final int MAX_BISECTED_FIELD_COUNT = 16;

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
        && Trial.runOrElse(
            () -> affectsRoundTrip(payload) && !readsBack(down.target().normalizeValue(payload)),
            false)
        && readsBackWith(Set.of());
  }

  /** Each trial merges the whole record, so a field is first tried in all elements together. */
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
      if (groups.get(0).size() > 1) {
        addCompatibleElements(kept, groups.get(0));
      }
      return;
    }
    int middle = groups.size() / 2;
    for (List<List<ResidualField>> half :
        List.of(groups.subList(0, middle), groups.subList(middle, groups.size()))) {
      addGroups(kept, half);
    }
  }

  private void addGroups(Set<ResidualField> kept, List<List<ResidualField>> groups) {
    Set<ResidualField> trial = new HashSet<>(kept);
    groups.forEach(trial::addAll);
    if (readsBackWith(trial)) {
      kept.addAll(trial);
    } else {
      addCompatibleGroups(kept, groups);
    }
  }

  /** Takes one field of several elements, which are incompatible together. */
  private void addCompatibleElements(Set<ResidualField> kept, List<ResidualField> fields) {
    Set<ResidualField> overridden =
        fields.size() <= MAX_BISECTED_FIELD_COUNT
            ? Set.of()
            : ConflictSearch.findSoleCauses(
                fields,
                subset -> {
                  Set<ResidualField> trial = new HashSet<>(kept);
                  trial.addAll(subset);
                  return findMisreadPaths(trial);
                });
    List<List<ResidualField>> others =
        fields.stream().filter(field -> !overridden.contains(field)).map(List::of).toList();
    if (overridden.isEmpty()) {
      addCompatibleGroups(kept, others);
    } else if (!others.isEmpty()) {
      addGroups(kept, others);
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
    return Trial.runOrElse(() -> readsBack(createPayload(fields)), false);
  }

  /** A trial that fails has the empty path. */
  private Set<List<String>> findMisreadPaths(Set<ResidualField> fields) {
    return Trial.runOrElse(
        () -> {
          Object payload = createPayload(fields);
          Set<List<String>> paths = new HashSet<>(findReinterpretedPaths(payload));
          if (!isReadByMergeFunction()) {
            paths.addAll(
                FieldPaths.listPaths(
                    FieldDiff.findDifferencesByIndex(
                        down.source().shape(), written, readValue(payload))));
          }
          return paths;
        },
        Set.of(List.of()));
  }

  private Object createPayload(Set<ResidualField> fields) throws IOException {
    return down.target().normalizeValue(down.convertAndMerge(written, createResidual(fields)));
  }

  private boolean readsBack(Object payload) throws IOException {
    return (isReadByMergeFunction() || isEqual(written, readValue(payload)))
        && findReinterpretedPaths(payload).isEmpty();
  }

  /** The write then checks that function itself, but not what old code reads. */
  private boolean isReadByMergeFunction() {
    return down.backward().merge != null;
  }

  /**
   * Returns where the round trip of {@code payload} differs from that of the payload without the
   * residual's fields. The newer version's residual can correct that, but old code does not read
   * it.
   */
  private Set<List<String>> findReinterpretedPaths(Object payload) throws IOException {
    Conversion up = down.reverse();
    Object plainPayload = up.computeSourceForm(written);
    SourceComparison comparison =
        new SourceComparison(up, plainPayload, /* ignoresNotation= */ false);
    return comparison.findConflictingPaths(
        comparison.createCandidate(up.convertForward(plainPayload)),
        comparison.createCandidate(up.convertForward(payload)));
  }

  private Object readValue(Object payload) throws IOException {
    // A field that contradicts the payload would read back, but old code could not edit it.
    ResidualData residual =
        down.computeTrialResidual(written, payload).toBuilder().clearContradictionHashes().build();
    return down.source().normalizeValue(down.reverse().convertAndMerge(payload, residual));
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
