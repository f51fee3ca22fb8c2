package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.merge.PartialMerge.Conflict;
import io.phasegate.internal.format.merge.PartialMerge.Evidence;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Restores the valid ones of fields that conflict together. It tries halves, so a few edits in a
 * large record cost a logarithmic number of conversions, and then the groups of rejected fields
 * that change the same source fields.
 */
final class SubsetSearch {
  /** The largest group of which every subset is tried. Each further field doubles the time. */
  private static final int MAX_EXHAUSTIVE_FIELD_COUNT = 8;

  private final PartialMerge merge;
  private final List<Conflict> conflicts = new ArrayList<>();

  /** The number of restored fields at the first of {@link #conflicts}. */
  private int restoredCountAtConflict;

  SubsetSearch(PartialMerge merge) {
    this.merge = merge;
  }

  /** Restores as many of {@code fields} as possible, and returns the others. */
  List<ResidualField> restoreSeparately(List<ResidualField> fields) throws IOException {
    List<ResidualField> remaining = fields;
    // A restored field can make another one invisible that conflicted before.
    while (!remaining.isEmpty()) {
      conflicts.clear();
      restoreByBisection(remaining);
      restoreUneditedGroups();
      for (Conflict conflict : conflicts) {
        restoreGroup(merge.listUnrestored(conflict.fields()));
      }
      int previousCount = remaining.size();
      remaining = merge.listUnrestored(remaining);
      if (conflicts.isEmpty()
          || restoredCountAtConflict == merge.getRestoredCount()
          || remaining.size() == previousCount) {
        break;
      }
    }
    return remaining;
  }

  /** Restores only fields that leave the source form unchanged. */
  void restoreByBisection(List<ResidualField> fields) throws IOException {
    Conflict conflict = merge.tryRestoreInAnyOrder(fields, Evidence.UNCHANGED_SOURCE);
    if (conflict == null) {
      return;
    }
    if (fields.size() == 1) {
      if (conflicts.isEmpty()) {
        restoredCountAtConflict = merge.getRestoredCount();
      }
      addConflict(conflict);
    } else {
      int index = FieldPaths.findSplitIndex(fields);
      restoreByBisection(fields.subList(0, index));
      restoreByBisection(fields.subList(index, fields.size()));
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

  /**
   * A constructor's rejection names no source field, and a source list of another size differs as a
   * whole. So a group can have unrelated fields, and is searched by element and then by object.
   */
  private void restoreGroup(List<ResidualField> fields) throws IOException {
    if (fields.isEmpty()
        || merge.tryRestoreInAnyOrder(fields, Evidence.UNEDITED_SOURCE) == null
        || fields.size() == 1) {
      return;
    }
    List<ResidualField> unedited = fields.stream().filter(field -> !merge.isEdited(field)).toList();
    if (unedited.size() > 1 && unedited.size() < fields.size()) {
      merge.tryRestoreInAnyOrder(unedited, Evidence.UNCHANGED_SOURCE);
    }
    for (List<ResidualField> element :
        FieldPaths.groupFields(merge.listUnrestored(fields), this::getEnclosingElementPath)) {
      Collection<List<ResidualField>> groups =
          element.size() <= MAX_EXHAUSTIVE_FIELD_COUNT
              ? List.of(element)
              : FieldPaths.groupFields(element, FieldPaths::getParentPath);
      for (List<ResidualField> group : groups) {
        if (group.size() > 1
            && (group.size() == fields.size()
                || merge.tryRestore(group, Evidence.UNCHANGED_SOURCE) != null)) {
          restoreValidSubset(group);
        }
      }
    }
  }

  /**
   * Fields that are valid only together can each change another source field, and so form several
   * groups. One of those alone might pass as unedited, and then exclude the others.
   */
  private void restoreUneditedGroups() throws IOException {
    Map<List<String>, List<List<ResidualField>>> groupsByElement = new LinkedHashMap<>();
    for (Conflict conflict : conflicts) {
      if (conflict.fields().stream().noneMatch(merge::isEdited)) {
        for (List<ResidualField> group :
            FieldPaths.groupFields(conflict.fields(), this::getEnclosingElementPath)) {
          groupsByElement
              .computeIfAbsent(getEnclosingElementPath(group.get(0)), unused -> new ArrayList<>())
              .add(group);
        }
      }
    }
    for (List<List<ResidualField>> groups : groupsByElement.values()) {
      if (groups.size() > 1 && !restoreTogether(joinGroups(groups, List.of()))) {
        restoreAllGroupsButOne(groups);
      }
    }
  }

  /** An edit can leave the round-trip values of one group unchanged. */
  private void restoreAllGroupsButOne(List<List<ResidualField>> groups) throws IOException {
    for (List<ResidualField> omitted : groups) {
      if (groups.size() > 2 && restoreTogether(joinGroups(groups, omitted))) {
        return;
      }
    }
  }

  private static List<ResidualField> joinGroups(
      List<List<ResidualField>> groups, List<ResidualField> omitted) {
    return groups.stream().filter(group -> !group.equals(omitted)).flatMap(List::stream).toList();
  }

  private List<String> getEnclosingElementPath(ResidualField field) {
    List<String> path = ElementFilter.getElementPath(merge.getBase().getShape(), field);
    return path.size() < field.getPathCount() ? path : List.of();
  }

  /**
   * Takes fields that are rejected both singly and together. Some may be valid only with each
   * other, such as a latitude and a longitude, beside one that an edit has made invalid.
   */
  private void restoreValidSubset(List<ResidualField> fields) throws IOException {
    if (fields.size() > MAX_EXHAUSTIVE_FIELD_COUNT) {
      restoreFromLargeObject(fields);
      return;
    }
    List<ResidualField> remaining = new ArrayList<>(fields);
    for (int mask = (1 << fields.size()) - 2; mask > 0; mask--) {
      List<ResidualField> subset =
          BitSet.valueOf(new long[] {mask}).stream().mapToObj(fields::get).toList();
      if (remaining.containsAll(subset) && restoreTogether(subset)) {
        remaining.removeAll(subset);
      }
    }
  }

  /** Tries all fields but one, and then each pair. */
  private void restoreFromLargeObject(List<ResidualField> fields) throws IOException {
    ValueNode parent = merge.getBase().findNode(FieldPaths.getParentPath(fields.get(0)));
    if (parent != null && parent.getShape() instanceof CollectionShape) {
      return;
    }
    for (ResidualField omitted : fields) {
      if (restoreTogether(fields.stream().filter(field -> !field.equals(omitted)).toList())) {
        return;
      }
    }
    for (int second = 1; second < fields.size(); second++) {
      for (int first = 0; first < second; first++) {
        List<ResidualField> pair = List.of(fields.get(first), fields.get(second));
        if (merge.listUnrestored(pair).equals(pair)) {
          restoreTogether(pair);
        }
      }
    }
  }

  private boolean restoreTogether(List<ResidualField> fields) throws IOException {
    return merge.tryRestore(fields, Evidence.UNCHANGED_SOURCE) == null;
  }
}
