package io.phasegate.internal.format.shape;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Compares collections without regard to order. */
public final class Permutations {
  private Permutations() {}

  /**
   * Returns whether the elements can be paired. Those with equal {@code hashKey} are paired in
   * linear time, and the others by {@code isEquivalent}.
   */
  public static boolean isPermutation(
      Collection<?> first,
      Collection<?> second,
      Function<Object, Object> hashKey,
      BiPredicate<Object, Object> isEquivalent) {
    Map<Object, List<Object>> candidatesByKey = new LinkedHashMap<>();
    for (Object element : second) {
      candidatesByKey
          .computeIfAbsent(hashKey.apply(element), key -> new ArrayList<>())
          .add(element);
    }
    List<Object> unpaired = new ArrayList<>();
    for (Object element : first) {
      List<Object> candidates = candidatesByKey.get(hashKey.apply(element));
      if (candidates == null || candidates.isEmpty()) {
        unpaired.add(element);
      } else {
        candidates.remove(candidates.size() - 1);
      }
    }
    List<Object> remaining = new ArrayList<>();
    candidatesByKey.values().forEach(remaining::addAll);
    for (Object element : unpaired) {
      int index = 0;
      while (index < remaining.size() && !isEquivalent.test(element, remaining.get(index))) {
        index++;
      }
      if (index == remaining.size()) {
        return false;
      }
      remaining.remove(index);
    }
    return remaining.isEmpty();
  }
}
