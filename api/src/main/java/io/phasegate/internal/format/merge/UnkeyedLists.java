package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.CheckedFunction;
import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.format.shape.ValueTexts;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges a list without a key after an edit. A residual has such a list whole, so its elements are
 * identified by the values that they have after a round trip. The list may have got a key since.
 */
final class UnkeyedLists {
  private final Conversion conversion;
  private final Object merged;

  /** A list of the residual, and the list that the merged value has at its path. */
  private record EditedList(
      ResidualField field, CollectionShape.ListShape shape, Object stored, Object current) {}

  /** Replacements for one list: with the elements that the round trip omits, and without them. */
  record Candidates(ResidualField withOmitted, ResidualField withoutOmitted) {}

  private UnkeyedLists(Conversion conversion, Object merged) {
    this.conversion = conversion;
    this.merged = merged;
  }

  /** Returns replacements for the lists among {@code fields} that {@code merged} does not have. */
  static List<Candidates> findCandidates(
      Conversion conversion, Object merged, List<ResidualField> fields) throws IOException {
    ValueNode root = new ValueNode(conversion.target().shape(), merged);
    List<EditedList> lists = new ArrayList<>();
    for (ResidualField field : fields) {
      ValueNode node =
          field.hasValue() && !field.getValue().isEmpty()
              ? root.findNode(field.getPathList())
              : null;
      if (node != null && node.getShape() instanceof CollectionShape.ListShape shape) {
        Object stored = shape.codec().decode(field.getValue());
        if (!FieldDiff.findDifferences(shape, stored, node.getValue()).isEmpty()) {
          lists.add(new EditedList(field, shape, stored, node.getValue()));
        }
      }
    }
    return lists.isEmpty() ? List.of() : new UnkeyedLists(conversion, merged).mergeLists(lists);
  }

  private List<Candidates> mergeLists(List<EditedList> lists) throws IOException {
    ValueNode roundTripped = computeRoundTrip(lists.stream().map(EditedList::field).toList());
    List<Candidates> candidates = new ArrayList<>();
    for (EditedList list : lists) {
      if (roundTripped != null) {
        candidates.add(mergeList(list, listElements(roundTripped, list)));
      }
    }
    return candidates;
  }

  private Candidates mergeList(EditedList list, List<Object> roundTripped) throws IOException {
    Shape element = list.shape().element();
    List<Object> stored = new ArrayList<>(CollectionShape.ListShape.getElements(list.stored()));
    boolean isAligned = stored.size() == roundTripped.size() && !(list.stored() instanceof Set);
    Map<Object, Integer> unassignedCounts = new HashMap<>();
    roundTripped.forEach(
        value -> unassignedCounts.merge(computeKey(element, value), 1, Integer::sum));
    Map<Object, Queue<Integer>> storedIndexesByKey = new HashMap<>();
    List<Integer> omittedIndexes = new ArrayList<>();
    for (int index = 0; index < stored.size(); index++) {
      Object key = computeKey(element, (isAligned ? roundTripped : stored).get(index));
      if (!unassignedCounts.containsKey(key)) {
        key = computeRoundTripKey(list, stored.get(index));
      }
      if (unassignedCounts.merge(key, -1, Integer::sum) >= 0) {
        storedIndexesByKey.computeIfAbsent(key, unused -> new ArrayDeque<>()).add(index);
      } else {
        omittedIndexes.add(index);
      }
    }

    List<Object> elements = new ArrayList<>(CollectionShape.ListShape.getElements(list.current()));
    List<Integer> editedIndexes = new ArrayList<>();
    Set<Integer> matchedIndexes = new HashSet<>();
    for (int index = 0; index < elements.size(); index++) {
      Queue<Integer> matches = storedIndexesByKey.get(computeKey(element, elements.get(index)));
      if (matches == null || matches.isEmpty()) {
        editedIndexes.add(index);
      } else {
        matchedIndexes.add(matches.element());
        elements.set(index, stored.get(matches.remove()));
      }
    }
    Supplier<StructShape.Field> key = list.shape().key();
    Map<String, Integer> indexesByKey = new HashMap<>();
    for (int index = 0; key != null && index < roundTripped.size(); index++) {
      if (!matchedIndexes.contains(index)) {
        indexesByKey.put(
            CollectionShape.ListShape.hashKey(key.get(), roundTripped.get(index)), index);
      }
    }
    for (int index : editedIndexes) {
      Object edited = elements.get(index);
      int storedIndex =
          key == null
              ? index
              : indexesByKey.getOrDefault(
                  CollectionShape.ListShape.hashKey(key.get(), edited), stored.size());
      if (isAligned && storedIndex < stored.size() && matchedIndexes.add(storedIndex)) {
        elements.set(
            index,
            restoreUneditedFields(
                element, stored.get(storedIndex), roundTripped.get(storedIndex), edited));
      }
    }
    ResidualField withoutOmitted = createField(list, elements);
    omittedIndexes.forEach(
        index -> elements.add(Math.min(index, elements.size()), stored.get(index)));
    return new Candidates(createField(list, elements), withoutOmitted);
  }

  /** The two diffs agree on a field only if it still has its round-trip value. */
  private static @Nullable Object restoreUneditedFields(
      Shape shape, @Nullable Object stored, @Nullable Object roundTripped, @Nullable Object edited)
      throws IOException {
    if (stored == null || roundTripped == null || edited == null) {
      return edited;
    }
    List<ResidualField> fields =
        new ArrayList<>(FieldDiff.findDifferences(shape, stored, roundTripped));
    fields.retainAll(new HashSet<>(FieldDiff.findDifferences(shape, stored, edited)));
    Set<String> sharedTexts = new HashSet<>(ValueTexts.listTexts(shape, roundTripped));
    sharedTexts.retainAll(new HashSet<>(ValueTexts.listTexts(shape, edited)));
    if (sharedTexts.stream().allMatch(String::isEmpty)
        && !hasConstantField(new ValueNode(shape, edited), fields)) {
      // Nothing shows that this is the same element.
      return edited;
    }
    return fields.isEmpty() ? edited : FieldPatch.applyFields(shape, edited, fields);
  }

  /** An enum has no text, so it can be all that an edited element keeps. */
  private static boolean hasConstantField(ValueNode element, List<ResidualField> fields) {
    return fields.stream()
        .map(field -> element.findNode(field.getPathList()))
        .anyMatch(node -> !EnumSources.listConstants(node).isEmpty());
  }

  /** Returns a key that matches no element if the round trip omits {@code element}. */
  private Object computeRoundTripKey(EditedList list, @Nullable Object element) throws IOException {
    ValueNode roundTripped =
        computeRoundTrip(List.of(createField(list, Collections.singletonList(element))));
    List<Object> elements = roundTripped == null ? List.of() : listElements(roundTripped, list);
    return elements.size() == 1
        ? computeKey(list.shape().element(), elements.get(0))
        : new Object();
  }

  /** Returns null if a constructor or converter rejects {@code fields} beside the edited ones. */
  private @Nullable ValueNode computeRoundTrip(List<ResidualField> fields) {
    Shape shape = conversion.target().shape();
    try {
      Object sourceForm =
          conversion.computeSourceForm(FieldPatch.applyFields(shape, merged, fields));
      return new ValueNode(shape, conversion.convertForward(sourceForm));
    } catch (CheckedFunction.ImpurityException e) {
      throw e;
    } catch (IOException | RuntimeException invalidCombination) {
      return null;
    }
  }

  private static List<Object> listElements(ValueNode root, EditedList list) {
    ValueNode node = root.findNode(list.field().getPathList());
    return node == null
        ? List.of()
        : new ArrayList<>(CollectionShape.ListShape.getElements(node.getValue()));
  }

  private static Object computeKey(Shape shape, @Nullable Object element) {
    return ValueDigests.computeDigest(shape, element);
  }

  private static ResidualField createField(EditedList list, List<Object> elements)
      throws IOException {
    Object value = list.shape().factory().apply(new ArrayList<>(elements));
    return list.field().toBuilder().setValue(list.shape().codec().encode(value)).build();
  }
}
