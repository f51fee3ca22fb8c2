package io.phasegate.core.format;

import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Restores those fields of one residual that no edit in the source version contradicts.
 *
 * <p>A set of fields is restored if that leaves the record's source form unchanged, or if the
 * source fields that it changes have provably not been edited, which happens when a converter is
 * corrected after the residual was written. The whole residual is tried first, then halves of it,
 * so a few edits in a large record cost a logarithmic number of conversions.
 */
final class ResidualMerge {
  /** Bounds the subsets that {@link #restoreValidSubset} tries at 254. */
  private static final int MAX_SEARCHED_FIELDS = 8;

  private final Conversion conversion;
  private final Shape sourceShape;
  private final Shape targetShape;
  private final Object sourceValue;
  private final List<Conflict> conflicts = new ArrayList<>();
  private Object merged;
  private Object mergedSourceForm;

  /** The weakest evidence on which a set of fields is restored. */
  private enum Evidence {
    UNCHANGED_SOURCE,
    /** Valid only for a set with all the fields that affect the same source fields. */
    UNEDITED_SOURCE
  }

  /** Fields that were not restored, because restoring them changes {@code sourcePaths}. */
  private record Conflict(List<ResidualField> fields, Set<List<String>> sourcePaths) {}

  ResidualMerge(Conversion conversion, Object sourceValue, Object converted) throws IOException {
    this.conversion = conversion;
    this.sourceShape = conversion.source().shape();
    this.targetShape = conversion.target().shape();
    this.sourceValue = sourceValue;
    this.merged = converted;
    this.mergedSourceForm = conversion.computeSourceForm(converted);
  }

  Object restoreFields(List<ResidualField> fields) throws IOException {
    if (tryRestore(fields, Evidence.UNEDITED_SOURCE) != null) {
      restoreSeparately(ElementFilter.filterFields(conversion, merged, fields));
      restoreElements(fields);
    }
    return merged;
  }

  private void restoreElements(List<ResidualField> fields) throws IOException {
    List<UnkeyedLists.Candidates> lists = UnkeyedLists.findCandidates(conversion, merged, fields);
    if (!lists.isEmpty()) {
      restoreInvisibleFields(lists.stream().map(UnkeyedLists.Candidates::withoutOmitted).toList());
      restoreInvisibleFields(lists.stream().map(UnkeyedLists.Candidates::withOmitted).toList());
    }
  }

  /** Restores only fields that leave the source form unchanged, and returns the merged value. */
  Object restoreInvisibleFields(List<ResidualField> fields) throws IOException {
    restoreByBisection(fields, Evidence.UNCHANGED_SOURCE);
    return merged;
  }

  /** Restores as many of {@code fields} as possible, and returns the others. */
  List<ResidualField> restoreSeparately(List<ResidualField> fields) throws IOException {
    if (!fields.isEmpty()) {
      restoreByBisection(fields, Evidence.UNEDITED_SOURCE);
    }
    List<ResidualField> discarded = new ArrayList<>();
    for (Conflict conflict : conflicts) {
      if (tryRestore(conflict.fields(), Evidence.UNEDITED_SOURCE) != null) {
        discarded.addAll(
            conflict.sourcePaths().isEmpty()
                ? restoreValidSubset(conflict.fields())
                : restoreWithinElements(conflict));
      }
    }
    return discarded;
  }

  /**
   * A source list without a key differs as a whole, so one edit in it conflicts with unrelated
   * fields, such as the parts of a split name. Returns the fields that stay discarded.
   */
  private List<ResidualField> restoreWithinElements(Conflict conflict) throws IOException {
    ValueNode source = new ValueNode(sourceShape, sourceValue);
    if (conflict.sourcePaths().stream()
        .map(source::findNode)
        .noneMatch(
            node ->
                node != null
                    && node.getShape() instanceof CollectionShape list
                    && !list.isKeyed())) {
      return conflict.fields();
    }
    Map<List<String>, List<ResidualField>> fieldsByParent = new LinkedHashMap<>();
    for (ResidualField field : conflict.fields()) {
      List<String> parentPath =
          field.getPathList().subList(0, Math.max(0, field.getPathCount() - 1));
      fieldsByParent.computeIfAbsent(parentPath, unused -> new ArrayList<>()).add(field);
    }
    List<ResidualField> discarded = new ArrayList<>();
    for (List<ResidualField> siblings : fieldsByParent.values()) {
      if (siblings.size() == 1 || tryRestore(siblings, Evidence.UNCHANGED_SOURCE) != null) {
        discarded.addAll(restoreValidSubset(siblings));
      }
    }
    return discarded;
  }

  /**
   * Takes fields that a constructor rejects both singly and together. Some may be valid only with
   * each other, such as a latitude and a longitude, beside one that an edit has made invalid.
   * Returns those that stay discarded.
   */
  private List<ResidualField> restoreValidSubset(List<ResidualField> fields) throws IOException {
    List<ResidualField> remaining = new ArrayList<>(fields);
    if (fields.size() > MAX_SEARCHED_FIELDS) {
      return remaining;
    }
    for (int mask = (1 << fields.size()) - 2; mask > 0; mask--) {
      List<ResidualField> subset =
          BitSet.valueOf(new long[] {mask}).stream().mapToObj(fields::get).toList();
      if (remaining.containsAll(subset) && tryRestore(subset, Evidence.UNCHANGED_SOURCE) == null) {
        remaining.removeAll(subset);
      }
    }
    return remaining;
  }

  private void restoreByBisection(List<ResidualField> fields, Evidence evidence)
      throws IOException {
    Conflict conflict = tryRestore(fields, evidence);
    if (conflict == null) {
      return;
    }
    if (fields.size() == 1) {
      addConflict(conflict);
    } else {
      restoreByBisection(fields.subList(0, fields.size() / 2), Evidence.UNCHANGED_SOURCE);
      restoreByBisection(
          fields.subList(fields.size() / 2, fields.size()), Evidence.UNCHANGED_SOURCE);
    }
  }

  /**
   * Groups fields that change the same source field: the parts of a split name agree only together.
   */
  private void addConflict(Conflict conflict) {
    for (Iterator<Conflict> iterator = conflicts.iterator(); iterator.hasNext(); ) {
      Conflict other = iterator.next();
      if (other.sourcePaths().equals(conflict.sourcePaths())
          || !Collections.disjoint(other.sourcePaths(), conflict.sourcePaths())) {
        conflict.fields().addAll(0, other.fields());
        conflict.sourcePaths().addAll(other.sourcePaths());
        iterator.remove();
      }
    }
    conflicts.add(conflict);
  }

  /** Restores all of {@code fields} and returns null, or restores none and returns the conflict. */
  private @Nullable Conflict tryRestore(List<ResidualField> fields, Evidence evidence)
      throws IOException {
    Set<List<String>> changedPaths = new HashSet<>();
    try {
      Object candidate = FieldPatch.applyFields(targetShape, merged, fields);
      Object sourceForm = conversion.computeSourceForm(candidate);
      if (conversion.source().isProtobuf() && conversion.target().isProtobuf()) {
        Set<List<String>> replacedMembers =
            OneofSelections.findReplacedMembers(conversion, fields, sourceValue, sourceForm);
        if (!replacedMembers.isEmpty()) {
          return new Conflict(new ArrayList<>(fields), replacedMembers);
        }
      }
      changedPaths = findChangedSourcePaths(sourceForm);
      if (changedPaths.isEmpty()
          || (evidence == Evidence.UNEDITED_SOURCE
              && isSourceUnedited(fields, candidate, sourceForm))) {
        merged = candidate;
        mergedSourceForm = sourceForm;
        return null;
      }
    } catch (FieldPatch.UnreadableFieldException | CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException invalidCombination) {
      // A constructor or converter rejects these fields beside the edited ones, so the edit wins.
    }
    return new Conflict(new ArrayList<>(fields), changedPaths);
  }

  private Set<List<String>> findChangedSourcePaths(Object sourceForm) throws IOException {
    Set<List<String>> paths = findDifferingPaths(sourceShape, sourceForm, mergedSourceForm);
    if (!paths.isEmpty()) {
      // A change towards the stored value is harmless, and so is a field generated on every call.
      Set<List<String>> pathsUnlikeStored =
          findDifferingPaths(sourceShape, sourceForm, sourceValue);
      Set<List<String>> ancestors = new HashSet<>();
      pathsUnlikeStored.forEach(path -> ancestors.addAll(listPrefixes(path)));
      paths.removeIf(path -> !ancestors.contains(path) && !isCovered(path, pathsUnlikeStored));
      paths.removeAll(
          findDifferingPaths(sourceShape, conversion.computeSourceForm(merged), mergedSourceForm));
    }
    return paths;
  }

  /**
   * Returns whether the changed source fields reach the target version only through those of {@code
   * fields} that still have their recorded round-trip values.
   */
  private boolean isSourceUnedited(List<ResidualField> fields, Object candidate, Object sourceForm)
      throws IOException {
    if (fields.stream()
        .anyMatch(field -> field.getPathList().contains(UnknownFields.FIELD.name()))) {
      // An unknown field that changes the source form is an outdated copy of a source field.
      return false;
    }
    // A recomputed field equals the recorded one only if its round-trip checksum does.
    List<ResidualField> recomputed = FieldDiff.findDifferences(targetShape, candidate, merged);
    if (!new HashSet<>(fields).containsAll(recomputed)) {
      return false;
    }
    Object reference = conversion.convertForward(mergedSourceForm);
    Set<List<String>> permittedPaths =
        findDifferingPaths(targetShape, conversion.convertForward(mergedSourceForm), reference);
    recomputed.forEach(field -> permittedPaths.add(List.copyOf(field.getPathList())));
    Object roundTripped = conversion.convertForward(sourceForm);
    // In this argument order, an object that the source version removed differs as a whole.
    return findDifferingPaths(targetShape, reference, roundTripped).stream()
        .allMatch(path -> isCovered(path, permittedPaths));
  }

  private static Set<List<String>> findDifferingPaths(Shape shape, Object first, Object second)
      throws IOException {
    Set<List<String>> paths = new HashSet<>();
    for (ResidualField field : FieldDiff.findDifferences(shape, first, second)) {
      paths.add(List.copyOf(field.getPathList()));
    }
    return paths;
  }

  static boolean isCovered(List<String> path, Set<List<String>> subtrees) {
    return listPrefixes(path).stream().anyMatch(subtrees::contains);
  }

  static List<List<String>> listPrefixes(List<String> path) {
    return IntStream.rangeClosed(0, path.size())
        .mapToObj(length -> path.subList(0, length))
        .toList();
  }
}
