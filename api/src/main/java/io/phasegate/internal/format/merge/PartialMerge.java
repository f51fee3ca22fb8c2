package io.phasegate.internal.format.merge;

import com.google.protobuf.ByteString;
import io.phasegate.internal.format.conversion.CheckedFunction;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.merge.EditEvidence.ElementCheck;
import io.phasegate.internal.format.merge.SourceComparison.Candidate;
import io.phasegate.internal.format.protobuf.UnknownFields;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A converted value with the residual fields that have been restored so far.
 *
 * <p>A set of fields is restored if that leaves the record's source form unchanged, apart from
 * {@link DerivedFields}, or if {@link EditEvidence} shows that the changed fields are unedited.
 */
final class PartialMerge {
  /** The weakest evidence on which a set of fields is restored. */
  enum Evidence {
    UNCHANGED_SOURCE,
    /** Valid only for a set with all the fields that affect the same source fields. */
    UNEDITED_SOURCE
  }

  /** Fields that were not restored, because restoring them changes {@code sourcePaths}. */
  record Conflict(List<ResidualField> fields, Set<List<String>> sourcePaths) {}

  private final Conversion conversion;
  private final Shape targetShape;
  private final SourceComparison comparison;
  private final DerivedFields derivedFields;
  private final EditEvidence editEvidence;

  /** The residual's order field of each list, by the list's path. */
  private final Map<List<String>, ResidualField> orders = new HashMap<>();

  /** The residual's fields for which the converter no longer gives the round-trip value. */
  private final Set<ResidualField> editedFields = new HashSet<>();

  /** Paths name the keys that this value has, and a restored field can be a key. */
  private ValueNode base;

  /** The fields in which {@link #current} differs from {@link #base}, by path. */
  private Map<List<String>, ResidualField> restored = Map.of();

  private Candidate current;
  private ElementCheck elementCheck = ElementCheck.ON_WHOLE_RECORD;

  /** {@code uneditedPatterns} are the source enums that {@link EnumSources} proves unedited. */
  PartialMerge(
      Conversion conversion,
      Object sourceValue,
      Object converted,
      List<ResidualField> residualFields,
      ResidualOrigin origin,
      Set<String> uneditedPatterns)
      throws IOException {
    this.conversion = conversion;
    this.targetShape = conversion.target().shape();
    this.comparison = new SourceComparison(conversion, sourceValue, origin.isReleased());
    this.base = new ValueNode(targetShape, converted);
    this.current = comparison.createCandidate(converted);
    this.derivedFields = new DerivedFields(conversion, current.sourceForm());
    this.editEvidence =
        new EditEvidence(comparison, origin, converted, residualFields, uneditedPatterns);
    for (ResidualField field : residualFields) {
      if (FieldDiff.isOrder(base, field)) {
        orders.put(FieldPaths.getParentPath(field), field);
      }
      if (!FieldDiff.hasRoundTripValue(base, field)) {
        editedFields.add(field);
      }
    }
  }

  Object getValue() {
    return current.value();
  }

  ValueNode getBase() {
    return base;
  }

  int getRestoredCount() {
    return restored.size();
  }

  boolean isEdited(ResidualField field) {
    return editedFields.contains(field);
  }

  void setElementCheck(ElementCheck elementCheck) {
    this.elementCheck = elementCheck;
  }

  /** Makes the paths of further fields relative to the value that has been merged so far. */
  void resetBase() {
    base = new ValueNode(targetShape, current.value());
    restored = Map.of();
    editedFields.clear();
  }

  List<ResidualField> listUnrestored(List<ResidualField> fields) {
    return fields.stream()
        .filter(field -> !Objects.equals(field, restored.get(field.getPathList())))
        .toList();
  }

  /** Returns whether the source form equals the stored record at all of {@code sourcePaths}. */
  boolean hasStoredValues(Set<List<String>> sourcePaths) throws IOException {
    return sourcePaths.stream().noneMatch(comparison.findPathsUnlikeStored(current.sourceForm()));
  }

  /** Returns where {@code fields} would move the source form away from the stored record. */
  Set<List<String>> findConflictingPaths(List<ResidualField> fields) throws IOException {
    return comparison.findConflictingPaths(current, applyPatch(extendPatch(fields).values()));
  }

  /**
   * A restored element is appended to its list, where the source version may show it. It is then
   * tried at its recorded index, and before all elements that the converter gives.
   */
  @Nullable Conflict tryRestoreInAnyOrder(List<ResidualField> fields, Evidence evidence)
      throws IOException {
    Conflict conflict = tryRestore(fields, evidence);
    if (conflict == null || orders.isEmpty()) {
      return conflict;
    }
    List<ResidualField> elements =
        fields.stream().filter(field -> !FieldDiff.isOrder(base, field)).toList();
    List<ResidualField> recorded =
        elements.stream()
            .filter(ResidualField::hasValue)
            .map(field -> orders.get(FieldPaths.getParentPath(field)))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (recorded.isEmpty()) {
      return conflict;
    }
    List<ResidualField> hiddenFirst = recorded.stream().map(this::retainHiddenElements).toList();
    for (List<ResidualField> order : List.of(recorded, List.<ResidualField>of(), hiddenFirst)) {
      List<ResidualField> trial = Stream.concat(elements.stream(), order.stream()).toList();
      if (!trial.equals(fields) && tryRestore(trial, Evidence.UNCHANGED_SOURCE) == null) {
        return null;
      }
    }
    return conflict;
  }

  private ResidualField retainHiddenElements(ResidualField order) {
    ValueNode list = base.findNode(FieldPaths.getParentPath(order));
    String segments =
        Arrays.stream(order.getValue().toStringUtf8().split(",", -1))
            .filter(segment -> list == null || list.findNode(List.of(segment)) == null)
            .collect(Collectors.joining(","));
    return order.toBuilder().setValue(ByteString.copyFromUtf8(segments)).build();
  }

  /** Restores all of {@code fields} and returns null, or restores none and returns the conflict. */
  @Nullable Conflict tryRestore(List<ResidualField> fields, Evidence evidence) throws IOException {
    Set<List<String>> changedPaths = new HashSet<>();
    Map<List<String>, ResidualField> patch = extendPatch(fields);
    try {
      Candidate next = applyPatch(patch.values());
      if (conversion.source().isProtobuf() && conversion.target().isProtobuf()) {
        Set<List<String>> replacedMembers =
            OneofSelections.findReplacedMembers(
                conversion, fields, comparison.sourceValue(), next.sourceForm());
        if (!replacedMembers.isEmpty()) {
          return new Conflict(new ArrayList<>(fields), replacedMembers);
        }
      }
      changedPaths = comparison.findChangedPaths(current, next);
      if ((changedPaths.isEmpty()
              || acceptsChanges(fields, patch.values(), evidence, next, changedPaths))
          && !replacesEditedValue(fields, next)) {
        restored = patch;
        current = next;
        return null;
      }
    } catch (FieldPatch.UnreadableFieldException | CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException invalidCombination) {
      // A constructor or converter rejects these fields beside the edited ones, so the edit wins.
    }
    return new Conflict(new ArrayList<>(fields), changedPaths);
  }

  private Map<List<String>, ResidualField> extendPatch(List<ResidualField> fields) {
    Map<List<String>, ResidualField> patch = new LinkedHashMap<>(restored);
    fields.forEach(field -> patch.put(field.getPathList(), field));
    return patch;
  }

  private Candidate applyPatch(Collection<ResidualField> patch) throws IOException {
    return comparison.createCandidate(
        FieldPatch.applyFields(targetShape, base.getValue(), List.copyOf(patch)));
  }

  /** Removes derived fields from {@code changedPaths}, since they link unrelated conflicts. */
  private boolean acceptsChanges(
      List<ResidualField> fields,
      Collection<ResidualField> patch,
      Evidence evidence,
      Candidate next,
      Set<List<String>> changedPaths)
      throws IOException {
    if (conversion.target().isProtobuf()
        && fields.stream()
            .anyMatch(field -> field.getPathList().contains(UnknownFields.FIELD.name()))) {
      // An unknown field that changes the source form is an outdated copy of a source field.
      return false;
    }
    Predicate<List<String>> isUnlikeStored = comparison.findPathsUnlikeStored(current.sourceForm());
    Set<List<String>> derivedPaths = new HashSet<>(changedPaths);
    derivedPaths.removeIf(path -> !derivedFields.isDerived(path, !isUnlikeStored.test(path)));
    Object before = current.sourceForm();
    Object after = next.sourceForm();
    boolean areAllDerived = derivedPaths.equals(changedPaths);
    if (areAllDerived
        && derivedFields.haveEqualRoundTrips(
            derivedFields.revertFields(derivedPaths, before, after).orElse(before), after)) {
      return true;
    }
    if (!areAllDerived) {
      changedPaths.removeAll(derivedPaths);
    }
    return evidence == Evidence.UNEDITED_SOURCE
        && editEvidence.isUnedited(
            fields,
            patch,
            current,
            areAllDerived
                ? next
                : new Candidate(
                    next.value(),
                    derivedFields.revertFields(derivedPaths, before, after).orElse(after)),
            changedPaths,
            elementCheck);
  }

  /**
   * Returns whether one of {@code fields} replaces an edited value that the source form does not
   * carry. No source form shows an edit to a value that the opposite converter never gives, such as
   * a range whose ends are reversed.
   */
  private boolean replacesEditedValue(List<ResidualField> fields, Candidate next)
      throws IOException {
    List<List<String>> editedPaths = new ArrayList<>();
    for (ResidualField field : fields) {
      if (isEdited(field)) {
        ValueNode node = base.findNode(field.getPathList());
        if ((node == null || node.getShape() instanceof Shape.Scalar)
            && !FieldDiff.isOnlyMarked(node, field)) {
          editedPaths.add(field.getPathList());
        }
      }
    }
    if (editedPaths.isEmpty()) {
      return false;
    }
    Set<List<String>> lostPaths =
        comparison.findDifferingPaths(
            targetShape, base.getValue(), conversion.convertForward(next.sourceForm()));
    return editedPaths.stream()
        .anyMatch(
            path ->
                lostPaths.contains(path)
                    && FieldRelations.hasSource(conversion.reverse(), base, path));
  }
}
