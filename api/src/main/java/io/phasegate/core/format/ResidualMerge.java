package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import io.phasegate.internal.protocol.ResidualData;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores those fields of one residual that no edit in the source version contradicts.
 *
 * <p>A set of fields is restored if that leaves the record's source form unchanged, apart from
 * {@link DerivedFields}, or if the source fields that it changes have provably not been edited,
 * which happens when a converter is corrected after the residual was written. The whole residual is
 * tried first, then the fields that no edit has reached, then halves of the rest, so a few edits in
 * a large record cost a logarithmic number of conversions.
 */
final class ResidualMerge {
  /** Bounds the subsets that {@link #restoreValidSubset} tries at 254. */
  private static final int MAX_SEARCHED_FIELDS = 8;

  /** Conflicts are common, so only the subsets of a small one are tried. */
  private static final int MAX_SEARCHED_CONFLICT_FIELDS = 4;

  /**
   * Bounds the trials for the fields that {@link ElementFilter} has not passed, times the number of
   * the residual's fields, since a trial converts the whole record.
   */
  private static final int RETRIAL_BUDGET = 1 << 16;

  private static final int MIN_RETRIAL_COUNT = 128;

  /**
   * The same for further trials. A retried field that is restored shows that the filter is wrong
   * about this record, so the trials since the last such field are granted again.
   */
  private static final int EXTENSION_BUDGET = 1 << 21;

  private static final int MAX_PASS_COUNT = 3;

  /** The same for the searches of {@link MaskedFields}, which convert the record many times. */
  private static final int SEARCH_BUDGET = 1 << 14;

  private static final int MIN_SEARCH_COUNT = 16;

  private final Conversion conversion;
  private final Shape sourceShape;
  private final Shape targetShape;
  private final Object sourceValue;
  private final DerivedFields derivedFields;
  private final List<Conflict> conflicts = new ArrayList<>();

  /** The residual's order field of each list, by the list's path. */
  private final Map<List<String>, ResidualField> orders = new HashMap<>();

  /** Paths name the keys that this value has, and a restored field can be a key. */
  private Object converted;

  /** The fields in which {@link #merged} differs from {@link #converted}, by path. */
  private Map<List<String>, ResidualField> restored = Map.of();

  private List<ResidualField> residualFields = List.of();

  /** The paths at which all of {@link #residualFields} together contradict the stored record. */
  private @Nullable Predicate<List<String>> isContradictedByResidual;

  private Set<String> uneditedPatterns = Set.of();

  private Origin origin =
      new Origin(0, Set.of(), new FlagSources(List.of()), /* isReleased= */ false);

  private final Map<Set<String>, Boolean> unmaskedByPatterns = new HashMap<>();
  private int remainingSearchCount = MIN_SEARCH_COUNT;
  private int remainingTrialCount = Integer.MAX_VALUE;
  private int initialTrialCount;
  private int remainingExtensionCount;

  /** The size of {@link #restored} at the first of {@link #conflicts}. */
  private int restoredCountAtConflict;

  private Object merged;
  private Object mergedSourceForm;

  /** The weakest evidence on which a set of fields is restored. */
  private enum Evidence {
    UNCHANGED_SOURCE,
    /** Valid only for a set with all the fields that affect the same source fields. */
    UNEDITED_SOURCE
  }

  /**
   * What a residual states about the conversion that stored it.
   *
   * @param converterChecksum 0 if it is unknown
   * @param isReleased whether release 0.2.0 or an earlier one stored it
   */
  record Origin(
      int converterChecksum,
      Set<Integer> contradictionHashes,
      FlagSources flagSources,
      boolean isReleased) {}

  /** Fields that were not restored, because restoring them changes {@code sourcePaths}. */
  private record Conflict(List<ResidualField> fields, Set<List<String>> sourcePaths) {}

  ResidualMerge(Conversion conversion, Object sourceValue, Object converted) throws IOException {
    this.conversion = conversion;
    this.sourceShape = conversion.source().shape();
    this.targetShape = conversion.target().shape();
    this.sourceValue = sourceValue;
    this.converted = converted;
    this.merged = converted;
    this.mergedSourceForm = conversion.computeSourceForm(converted);
    this.derivedFields = new DerivedFields(conversion, mergedSourceForm);
  }

  /**
   * Returns the fields that a merge into {@code converted}, which is unedited, does not restore.
   */
  static List<ResidualField> listRejectedFields(
      Conversion conversion, Object converted, List<ResidualField> fields, Origin origin)
      throws IOException {
    ResidualMerge merge =
        new ResidualMerge(conversion, conversion.convertBackward(converted), converted);
    merge.origin = origin;
    merge.residualFields = fields;
    return merge.restoreSeparately(fields);
  }

  static Object mergeResidual(
      Conversion conversion, Object sourceValue, Object converted, ResidualData residual)
      throws IOException {
    ResidualMerge merge = new ResidualMerge(conversion, sourceValue, converted);
    merge.origin =
        new Origin(
            residual.getConverterChecksum(),
            Set.copyOf(residual.getContradictionHashesList()),
            new FlagSources(residual.getFlagSourcesList()),
            Residuals.isReleased(residual));
    List<ResidualField> fields = residual.getFieldsList();
    if (residual.getEnumSourcesCount() > 0) {
      EnumSources enums = new EnumSources(conversion, sourceValue, converted);
      merge.uneditedPatterns = enums.listUneditedPatterns(residual);
      fields = enums.removeOverriddenFields(residual);
    }
    merge.residualFields = fields;
    if (!fields.isEmpty() && merge.tryRestore(fields, Evidence.UNEDITED_SOURCE) != null) {
      merge.restoreAfterConflict(fields);
    }
    return merge.merged;
  }

  private void restoreAfterConflict(List<ResidualField> fields) throws IOException {
    ValueNode root = new ValueNode(targetShape, converted);
    fields.stream()
        .filter(field -> FieldDiff.isOrder(root, field))
        .forEach(order -> orders.put(getParentPath(order), order));
    Set<ResidualField> unedited = new LinkedHashSet<>(listUneditedFields(fields));
    if (!unedited.isEmpty()) {
      tryRestoreInAnyOrder(List.copyOf(unedited), Evidence.UNCHANGED_SOURCE);
    }
    List<ResidualField> remaining = listUnrestored(fields);
    Set<ResidualField> doubtful =
        ElementFilter.findDoubtfulFields(conversion, converted, remaining, origin);
    remainingSearchCount = Math.max(MIN_SEARCH_COUNT, SEARCH_BUDGET / fields.size());
    List<ResidualField> passed =
        remaining.stream().filter(field -> !doubtful.contains(field)).toList();
    if (doubtful.isEmpty()
        || passed.isEmpty()
        || tryRestore(passed, Evidence.UNEDITED_SOURCE) != null) {
      restoreSeparately(passed);
    }
    if (!doubtful.isEmpty()) {
      List<ResidualField> retried = remaining.stream().filter(doubtful::contains).toList();
      restoreCompatibleElements(retried);
      initialTrialCount = Math.max(MIN_RETRIAL_COUNT, RETRIAL_BUDGET / fields.size());
      remainingTrialCount = initialTrialCount;
      remainingExtensionCount = EXTENSION_BUDGET / fields.size();
      // The result for a field that the filter has passed says nothing about these.
      unmaskedByPatterns.clear();
      remainingSearchCount = Math.max(MIN_SEARCH_COUNT, SEARCH_BUDGET / fields.size());
      restoreSeparately(listUnrestored(retried).stream().filter(unedited::contains).toList());
      remainingTrialCount = Integer.MAX_VALUE;
      remainingExtensionCount = 0;
      List<ResidualField> edited =
          listUnrestored(retried).stream().filter(field -> !unedited.contains(field)).toList();
      if (!edited.isEmpty()) {
        tryRestoreInAnyOrder(edited, Evidence.UNCHANGED_SOURCE);
      }
    }
    converted = merged;
    restored = Map.of();
    restoreElements(fields);
    restorePartsOfObjects(fields);
  }

  /** Tries the fields of each element together, and then each field in all elements. */
  private void restoreCompatibleElements(List<ResidualField> fields) throws IOException {
    Collection<List<ResidualField>> elements =
        groupFields(fields, field -> ElementFilter.getElementPath(targetShape, field));
    restoreCompatibleGroups(List.copyOf(elements));
    ValueNode root = new ValueNode(targetShape, converted);
    Collection<List<ResidualField>> fieldsByPattern =
        groupFields(
            listUnrestored(fields),
            field -> String.valueOf(ValuePatterns.findPattern(root, field.getPathList())));
    if (elements.size() < fields.size()) {
      for (List<ResidualField> samePattern : fieldsByPattern) {
        restoreCompatibleGroups(samePattern.stream().map(List::of).toList());
      }
    }
  }

  private void restoreCompatibleGroups(List<List<ResidualField>> groups) throws IOException {
    Set<List<ResidualField>> conflicting =
        ConflictSearch.findSoleCauses(
            groups,
            subset ->
                Trial.runOrElse(
                    () -> findConflictingPaths(subset.stream().flatMap(List::stream).toList()),
                    Set.of(List.of())));
    List<ResidualField> others =
        groups.stream()
            .filter(group -> !conflicting.contains(group))
            .flatMap(List::stream)
            .toList();
    if (!others.isEmpty()) {
      tryRestoreInAnyOrder(others, Evidence.UNCHANGED_SOURCE);
    }
  }

  private static Collection<List<ResidualField>> groupFields(
      List<ResidualField> fields, Function<ResidualField, Object> classifier) {
    return fields.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Release 0.2.0 stored an object whole also if it was the original of a sibling's default. */
  private void restorePartsOfObjects(List<ResidualField> fields) throws IOException {
    ValueNode root = new ValueNode(targetShape, merged);
    List<ResidualField> parts = new ArrayList<>();
    for (ResidualField field : fields) {
      List<String> path = field.getPathList();
      ValueNode node = field.hasValue() && !field.getValue().isEmpty() ? root.findNode(path) : null;
      if (node == null
          || !(node.getShape() instanceof StructShape struct)
          || !isSharedWithSibling(root, path)
          || !conversion.reverse().isConverted(merged, path)) {
        continue;
      }
      for (ResidualField part :
          FieldDiff.findDifferences(
              struct, struct.codec().decode(field.getValue()), node.getValue())) {
        List<String> partPath = Stream.concat(path.stream(), part.getPathList().stream()).toList();
        if (conversion
            .reverseSamples()
            .getHiddenPatterns()
            .contains(ValuePatterns.findPattern(root, partPath))) {
          parts.add(part.toBuilder().clearPath().addAllPath(partPath).build());
        }
      }
    }
    if (!parts.isEmpty()) {
      restoreInvisibleFields(parts);
    }
  }

  private static boolean isSharedWithSibling(ValueNode root, List<String> path) {
    ValueNode parent = path.isEmpty() ? null : root.findNode(path.subList(0, path.size() - 1));
    Object value = Objects.requireNonNull(root.findNode(path)).getValue();
    return parent != null
        && parent.getShape() instanceof StructShape struct
        && struct.getFields().stream()
                .filter(
                    field ->
                        StructuralEquality.isEqual(value, field.getter().apply(parent.getValue())))
                .count()
            > 1;
  }

  /** Returns the fields for which the converter still gives the value of the round trip. */
  private List<ResidualField> listUneditedFields(List<ResidualField> fields) throws IOException {
    ValueNode root = new ValueNode(targetShape, converted);
    List<ResidualField> unedited = new ArrayList<>();
    for (ResidualField field : fields) {
      if (FieldDiff.hasRoundTripValue(root, field)) {
        unedited.add(field);
      }
    }
    return unedited;
  }

  private List<ResidualField> listUnrestored(List<ResidualField> fields) {
    return fields.stream()
        .filter(field -> !Objects.equals(field, restored.get(field.getPathList())))
        .toList();
  }

  private static List<String> getParentPath(ResidualField field) {
    return field.getPathList().subList(0, Math.max(0, field.getPathCount() - 1));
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
    restoreByBisection(fields);
    return merged;
  }

  /** Restores as many of {@code fields} as possible, and returns the others. */
  private List<ResidualField> restoreSeparately(List<ResidualField> fields) throws IOException {
    List<ResidualField> remaining = fields;
    // A restored field can make another one invisible that conflicted before.
    for (int pass = 0; pass < MAX_PASS_COUNT && !remaining.isEmpty(); pass++) {
      conflicts.clear();
      restoreByBisection(remaining);
      for (Conflict conflict : conflicts) {
        restoreGroup(conflict);
      }
      remaining = listUnrestored(remaining);
      if (conflicts.isEmpty() || restoredCountAtConflict == restored.size()) {
        break;
      }
    }
    return remaining;
  }

  private void restoreGroup(Conflict conflict) throws IOException {
    List<ResidualField> fields = conflict.fields();
    if (tryRestoreInAnyOrder(fields, Evidence.UNEDITED_SOURCE) == null || fields.size() == 1) {
      return;
    }
    if (fields.size()
        <= (conflict.sourcePaths().isEmpty()
            ? MAX_SEARCHED_FIELDS
            : MAX_SEARCHED_CONFLICT_FIELDS)) {
      restoreValidSubset(fields);
      return;
    }
    List<ResidualField> unedited = listUneditedFields(fields);
    if (!unedited.isEmpty() && unedited.size() < fields.size()) {
      tryRestoreInAnyOrder(unedited, Evidence.UNCHANGED_SOURCE);
    }
    restoreByParent(listUnrestored(fields));
  }

  /**
   * A source list of another size differs as a whole, so one edit in it conflicts with unrelated
   * fields, such as the parts of a split name.
   */
  private void restoreByParent(List<ResidualField> fields) throws IOException {
    for (List<ResidualField> siblings : groupFields(fields, ResidualMerge::getParentPath)) {
      if (siblings.size() > 1 && tryRestore(siblings, Evidence.UNCHANGED_SOURCE) != null) {
        restoreValidSubset(siblings);
      }
    }
  }

  /**
   * Takes fields that are rejected both singly and together. Some may be valid only with each
   * other, such as a latitude and a longitude, beside one that an edit has made invalid.
   */
  private void restoreValidSubset(List<ResidualField> fields) throws IOException {
    if (fields.size() > MAX_SEARCHED_FIELDS) {
      restoreAllButOne(fields);
      return;
    }
    List<ResidualField> remaining = new ArrayList<>(fields);
    for (int mask = (1 << fields.size()) - 2; mask > 0; mask--) {
      List<ResidualField> subset =
          BitSet.valueOf(new long[] {mask}).stream().mapToObj(fields::get).toList();
      if (remaining.containsAll(subset) && tryRestore(subset, Evidence.UNCHANGED_SOURCE) == null) {
        remaining.removeAll(subset);
      }
    }
  }

  /** Stands in for the search of all subsets, among the fields of one object. */
  private void restoreAllButOne(List<ResidualField> fields) throws IOException {
    ValueNode parent = new ValueNode(targetShape, converted).findNode(getParentPath(fields.get(0)));
    if (parent != null && parent.getShape() instanceof CollectionShape) {
      return;
    }
    for (ResidualField omitted : fields) {
      List<ResidualField> others = fields.stream().filter(field -> !field.equals(omitted)).toList();
      if (tryRestore(others, Evidence.UNCHANGED_SOURCE) == null) {
        return;
      }
    }
  }

  private void restoreByBisection(List<ResidualField> fields) throws IOException {
    Conflict conflict =
        remainingTrialCount > 0 ? tryRestoreInAnyOrder(fields, Evidence.UNCHANGED_SOURCE) : null;
    if (conflict == null) {
      return;
    }
    if (fields.size() == 1) {
      if (conflicts.isEmpty()) {
        restoredCountAtConflict = restored.size();
      }
      addConflict(conflict);
    } else {
      int index = findSplitIndex(fields);
      restoreByBisection(fields.subList(0, index));
      restoreByBisection(fields.subList(index, fields.size()));
    }
  }

  /** Splits between the outermost parts, so each object and collection is first tried whole. */
  static int findSplitIndex(List<ResidualField> fields) {
    List<Integer> indexes = new ArrayList<>();
    int minDepth = Integer.MAX_VALUE;
    for (int index = 1; index < fields.size(); index++) {
      int depth =
          Arrays.mismatch(
              fields.get(index - 1).getPathList().toArray(),
              fields.get(index).getPathList().toArray());
      if (depth < minDepth) {
        minDepth = depth;
        indexes.clear();
      }
      if (depth == minDepth) {
        indexes.add(index);
      }
    }
    return indexes.get(indexes.size() / 2);
  }

  /**
   * A restored element is appended to its list, where the source version may show it. It is then
   * tried at its recorded index, and before all elements that the converter gives.
   */
  private @Nullable Conflict tryRestoreInAnyOrder(List<ResidualField> fields, Evidence evidence)
      throws IOException {
    Conflict conflict = tryRestore(fields, evidence);
    if (conflict == null || orders.isEmpty()) {
      return conflict;
    }
    ValueNode root = new ValueNode(targetShape, converted);
    List<ResidualField> elements =
        fields.stream().filter(field -> !FieldDiff.isOrder(root, field)).toList();
    List<ResidualField> recorded =
        elements.stream()
            .filter(ResidualField::hasValue)
            .map(field -> orders.get(getParentPath(field)))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (recorded.isEmpty()) {
      return conflict;
    }
    List<ResidualField> hiddenFirst =
        recorded.stream().map(order -> retainHiddenElements(root, order)).toList();
    for (List<ResidualField> order : List.of(recorded, List.<ResidualField>of(), hiddenFirst)) {
      List<ResidualField> trial = Stream.concat(elements.stream(), order.stream()).toList();
      if (!trial.equals(fields) && tryRestore(trial, Evidence.UNCHANGED_SOURCE) == null) {
        return null;
      }
    }
    return conflict;
  }

  private static ResidualField retainHiddenElements(ValueNode root, ResidualField order) {
    ValueNode list = root.findNode(getParentPath(order));
    String segments =
        Arrays.stream(order.getValue().toStringUtf8().split(",", -1))
            .filter(segment -> list == null || list.findNode(List.of(segment)) == null)
            .collect(Collectors.joining(","));
    return order.toBuilder().setValue(ByteString.copyFromUtf8(segments)).build();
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
    if (remainingTrialCount-- <= 0) {
      return new Conflict(new ArrayList<>(fields), changedPaths);
    }
    Map<List<String>, ResidualField> patch = extendPatch(fields);
    try {
      Object candidate =
          FieldPatch.applyFields(targetShape, converted, List.copyOf(patch.values()));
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
          || acceptsChanges(
              fields, patch.values(), evidence, candidate, sourceForm, changedPaths)) {
        restored = patch;
        merged = candidate;
        mergedSourceForm = sourceForm;
        extendTrials();
        return null;
      }
    } catch (FieldPatch.UnreadableFieldException | CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException invalidCombination) {
      // A constructor or converter rejects these fields beside the edited ones, so the edit wins.
    }
    return new Conflict(new ArrayList<>(fields), changedPaths);
  }

  private void extendTrials() {
    if (remainingExtensionCount > 0) {
      int count = Math.min(remainingExtensionCount, initialTrialCount - remainingTrialCount);
      remainingExtensionCount -= count;
      remainingTrialCount += count;
    }
  }

  private Map<List<String>, ResidualField> extendPatch(List<ResidualField> fields) {
    Map<List<String>, ResidualField> patch = new LinkedHashMap<>(restored);
    fields.forEach(field -> patch.put(field.getPathList(), field));
    return patch;
  }

  /** Removes derived fields from {@code changedPaths}, since they link unrelated conflicts. */
  private boolean acceptsChanges(
      List<ResidualField> fields,
      Collection<ResidualField> patch,
      Evidence evidence,
      Object candidate,
      Object sourceForm,
      Set<List<String>> changedPaths)
      throws IOException {
    if (conversion.target().isProtobuf()
        && fields.stream()
            .anyMatch(field -> field.getPathList().contains(UnknownFields.FIELD.name()))) {
      // An unknown field that changes the source form is an outdated copy of a source field.
      return false;
    }
    Predicate<List<String>> isStored = findPathsUnlikeStored(mergedSourceForm).negate();
    Set<List<String>> derivedPaths = new HashSet<>(changedPaths);
    derivedPaths.removeIf(path -> !derivedFields.isDerived(path, isStored.test(path)));
    if (derivedPaths.equals(changedPaths) && isInvisibleToConverter(sourceForm)) {
      return true;
    }
    if (!derivedPaths.equals(changedPaths)) {
      changedPaths.removeAll(derivedPaths);
    }
    if (evidence != Evidence.UNEDITED_SOURCE || !isSourceUnedited(fields, candidate, sourceForm)) {
      return false;
    }
    ValueNode source = new ValueNode(sourceShape, sourceValue);
    if (origin
        .flagSources()
        .undoesEdit(
            fields,
            source,
            new ValueNode(sourceShape, mergedSourceForm),
            new ValueNode(sourceShape, sourceForm))) {
      return false;
    }
    if (!origin.contradictionHashes().isEmpty()
        && changedPaths.stream()
            .allMatch(
                path ->
                    origin.contradictionHashes().contains(MaskedFields.hashPart(source, path)))) {
      return true;
    }
    if (dependsOnOmittedFields(changedPaths)) {
      return false;
    }
    // The checksums cannot show an edit between values that the converter maps to one.
    return changedPaths.stream()
            .filter(isStored)
            .map(path -> ValuePatterns.findPattern(source, path))
            .allMatch(pattern -> pattern != null && uneditedPatterns.contains(pattern))
        || (!isInvisibleToConverter(sourceForm)
            && !isUnmaskedByEdit(
                new MaskedFields(
                    conversion,
                    sourceValue,
                    sourceForm,
                    FieldDiff.findDifferences(targetShape, candidate, merged),
                    List.copyOf(patch)),
                changedPaths));
  }

  /**
   * Returns whether {@code changedPaths} differ from the stored record only because the rest of the
   * residual is missing, as for one of two numbers that the converter has swapped.
   */
  private boolean dependsOnOmittedFields(Set<List<String>> changedPaths) {
    if (origin.converterChecksum() != conversion.backwardChecksum()) {
      return false;
    }
    if (isContradictedByResidual == null) {
      isContradictedByResidual =
          Trial.runOrElse(
              () ->
                  findPathsUnlikeStored(
                      conversion.computeSourceForm(
                          FieldPatch.applyFields(targetShape, converted, residualFields))),
              path -> true);
    }
    return changedPaths.stream().noneMatch(isContradictedByResidual);
  }

  /** In a long list, the later elements share the result of an earlier one. */
  private boolean isUnmaskedByEdit(MaskedFields masked, Set<List<String>> changedPaths) {
    ValueNode source = new ValueNode(sourceShape, sourceValue);
    Set<String> patterns = new HashSet<>();
    changedPaths.forEach(
        path -> patterns.add(String.valueOf(ValuePatterns.findPattern(source, path))));
    if (remainingSearchCount-- > 0 || !unmaskedByPatterns.containsKey(patterns)) {
      unmaskedByPatterns.put(patterns, fitsEarlierRecord(masked, changedPaths));
    }
    return unmaskedByPatterns.getOrDefault(patterns, false);
  }

  /** A corrected converter explains the changes as well as an edit does. */
  private boolean fitsEarlierRecord(MaskedFields masked, Set<List<String>> changedPaths) {
    if (origin.converterChecksum() == 0) {
      return conversion.backward().revision == 0 && masked.fitsEarlierValue(changedPaths);
    }
    return origin.converterChecksum() == conversion.backwardChecksum()
        && (masked.fitsEarlierValue(changedPaths)
            || masked.fitsAbsentAncestor(changedPaths)
            || masked.fitsCompoundEdit(changedPaths));
  }

  private boolean isInvisibleToConverter(Object sourceForm) throws IOException {
    return findDifferingPaths(
            targetShape,
            conversion.convertForward(mergedSourceForm),
            conversion.convertForward(sourceForm))
        .isEmpty();
  }

  private Predicate<List<String>> findPathsUnlikeStored(Object sourceForm) throws IOException {
    Set<List<String>> paths = findDifferingSourcePaths(sourceForm, sourceValue);
    Set<List<String>> ancestors = new HashSet<>();
    paths.forEach(path -> ancestors.addAll(listPrefixes(path)));
    return path -> ancestors.contains(path) || isCovered(path, paths);
  }

  /** Returns where {@code fields} would move the source form away from the stored record. */
  private Set<List<String>> findConflictingPaths(List<ResidualField> fields) throws IOException {
    Object sourceForm =
        conversion.computeSourceForm(
            FieldPatch.applyFields(
                targetShape, converted, List.copyOf(extendPatch(fields).values())));
    Set<List<String>> paths = findDifferingSourcePaths(sourceForm, mergedSourceForm);
    paths.removeIf(findPathsUnlikeStored(sourceForm).negate());
    return paths;
  }

  private Set<List<String>> findChangedSourcePaths(Object sourceForm) throws IOException {
    Set<List<String>> paths = findDifferingSourcePaths(sourceForm, mergedSourceForm);
    if (!paths.isEmpty()) {
      // A change towards the stored value is harmless, and so is a field generated on every call.
      Predicate<List<String>> isUnlikeStored = findPathsUnlikeStored(sourceForm);
      if (paths.stream().anyMatch(isUnlikeStored)
          || !(omitsStoredInput(sourceForm) || mixesElements(sourceForm, paths, isUnlikeStored))) {
        paths.removeIf(isUnlikeStored.negate());
      }
      paths.removeAll(
          findDifferingSourcePaths(conversion.computeSourceForm(merged), mergedSourceForm));
    }
    return paths;
  }

  /**
   * Returns whether {@code sourceForm} converts less like the stored record than the present source
   * form does. A price can return to its stored value and so lose the rebate that was deducted from
   * it.
   */
  private boolean omitsStoredInput(Object sourceForm) throws IOException {
    Object expected = conversion.convertForward(sourceValue);
    Set<List<String>> paths =
        findDifferingPaths(targetShape, expected, conversion.convertForward(sourceForm));
    if (paths.isEmpty()) {
      return false;
    }
    Set<List<String>> earlierPaths =
        findDifferingPaths(targetShape, expected, conversion.convertForward(mergedSourceForm));
    return !paths.stream().allMatch(path -> isCovered(path, earlierPaths));
  }

  /**
   * Returns whether a list without a key has each index like the stored record or like the present
   * source form, and yet has other elements than both. A converter that sorts gives the two
   * different orders.
   */
  private boolean mixesElements(
      Object sourceForm, Set<List<String>> changedPaths, Predicate<List<String>> isUnlikeStored)
      throws IOException {
    Set<List<String>> listPaths = new HashSet<>();
    for (List<String> path : changedPaths) {
      int index = path.indexOf(CollectionShape.ListShape.INDEX_KEY_SEGMENT);
      if (index >= 0 && isUnlikeStored.test(path.subList(0, index))) {
        listPaths.add(path.subList(0, index));
      }
    }
    if (listPaths.isEmpty()) {
      return false;
    }
    Object roundTripped = conversion.computeSourceForm(conversion.convertForward(sourceForm));
    for (Object reference : List.of(sourceValue, mergedSourceForm)) {
      Set<List<String>> paths =
          findDifferingPaths(
              sourceShape,
              roundTripped,
              conversion.computeSourceForm(conversion.convertForward(reference)));
      listPaths.removeIf(path -> !isCovered(path, paths));
    }
    return !listPaths.isEmpty();
  }

  private Set<List<String>> findDifferingSourcePaths(Object first, Object second)
      throws IOException {
    return listPaths(
        ignoresNotation()
            ? FieldDiff.findEdits(sourceShape, first, second, /* comparesByIndex= */ true)
            : FieldDiff.findDifferencesByIndex(sourceShape, first, second));
  }

  /**
   * Returns whether the changed source fields reach the target version only through those of {@code
   * fields} that still have their recorded round-trip values.
   */
  private boolean isSourceUnedited(List<ResidualField> fields, Object candidate, Object sourceForm)
      throws IOException {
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

  private Set<List<String>> findDifferingPaths(Shape shape, Object first, Object second)
      throws IOException {
    return listPaths(
        ignoresNotation()
            ? FieldDiff.findEdits(shape, first, second, /* comparesByIndex= */ false)
            : FieldDiff.findDifferences(shape, first, second));
  }

  /** PostgreSQL returns the written notation, except for the rows of releases up to 0.2.0. */
  private boolean ignoresNotation() {
    return origin.isReleased();
  }

  static Set<List<String>> listPaths(List<ResidualField> fields) {
    Set<List<String>> paths = new HashSet<>();
    for (ResidualField field : fields) {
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
