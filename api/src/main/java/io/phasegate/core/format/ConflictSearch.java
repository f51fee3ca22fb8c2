package io.phasegate.core.format;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds which of many candidates cause conflicts, in a logarithmic number of trials. A bisection
 * takes a trial for each cause, and each trial converts the whole record.
 */
final class ConflictSearch {
  /** Up to this size, the trials of {@link #findSoleCauses} take about a second. */
  private static final int MAX_EXACT_CANDIDATE_COUNT = 256;

  private ConflictSearch() {}

  /**
   * Like {@link #findSoleCauses}. Many candidates take three trials if each conflict has the keys
   * of its cause as path segments, or if each candidate causes conflicts in one object. Two of the
   * trials check that each half of those causes has exactly its own conflicts.
   */
  static <C> Set<C> findCausesByKey(
      List<C> candidates,
      Function<C, List<String>> getKeys,
      Function<List<C>, Set<List<String>>> findConflicts) {
    if (candidates.size() <= MAX_EXACT_CANDIDATE_COUNT) {
      return findSoleCauses(candidates, findConflicts);
    }
    Set<List<String>> conflicts = findConflicts.apply(candidates);
    List<C> affected = listAffected(candidates, getKeys, conflicts);
    if (!affected.isEmpty()
        && splitList(affected)
            .allMatch(
                half ->
                    listAffected(candidates, getKeys, findConflicts.apply(half)).equals(half))) {
      return Set.copyOf(affected);
    }
    return countParents(conflicts) == candidates.size()
            && splitList(candidates)
                .allMatch(half -> countParents(findConflicts.apply(half)) == half.size())
        ? Set.copyOf(candidates)
        : findSoleCauses(candidates, findConflicts);
  }

  private static <C> List<C> listAffected(
      List<C> candidates, Function<C, List<String>> getKeys, Set<List<String>> conflicts) {
    Map<String, List<List<String>>> pathsBySegment = new HashMap<>();
    for (List<String> path : conflicts) {
      path.forEach(
          segment ->
              pathsBySegment.computeIfAbsent(segment, unused -> new ArrayList<>()).add(path));
    }
    return candidates.stream()
        .filter(
            candidate -> {
              List<String> keys = getKeys.apply(candidate);
              return !keys.isEmpty()
                  && pathsBySegment.getOrDefault(keys.get(0), List.of()).stream()
                      .anyMatch(path -> path.containsAll(keys));
            })
        .toList();
  }

  private static long countParents(Set<List<String>> paths) {
    return paths.stream()
        .map(path -> path.subList(0, Math.max(0, path.size() - 1)))
        .distinct()
        .count();
  }

  /** Splits by a hash of the index, since a regular pattern is balanced in contiguous halves. */
  private static <C> Stream<List<C>> splitList(List<C> list) {
    return Stream.of(0, 1)
        .map(
            bit ->
                IntStream.range(0, list.size())
                    .filter(
                        index ->
                            (Long.bitCount(Layouts.hashText(Integer.toString(index))) & 1) == bit)
                    .mapToObj(list::get)
                    .toList());
  }

  /**
   * Returns each candidate that is the only cause of a conflict at some path. The candidates are
   * split by each bit of their index, and the halves that have the conflict give that index.
   *
   * @param findConflicts returns the paths that are wrong with a subset of {@code candidates}
   */
  static <C> Set<C> findSoleCauses(
      List<C> candidates, Function<List<C>, Set<List<String>>> findConflicts) {
    Map<List<String>, Integer> indexesByPath = new HashMap<>();
    findConflicts.apply(candidates).forEach(path -> indexesByPath.put(path, 0));
    for (int mask = 1; mask < candidates.size() && !indexesByPath.isEmpty(); mask <<= 1) {
      int bit = mask;
      List<C> withBit = new ArrayList<>();
      List<C> withoutBit = new ArrayList<>();
      IntStream.range(0, candidates.size())
          .forEach(index -> ((index & bit) == 0 ? withoutBit : withBit).add(candidates.get(index)));
      Set<List<String>> pathsWithBit = findConflicts.apply(withBit);
      Set<List<String>> pathsWithoutBit = findConflicts.apply(withoutBit);
      indexesByPath
          .keySet()
          .removeIf(path -> pathsWithBit.contains(path) == pathsWithoutBit.contains(path));
      indexesByPath.replaceAll((path, index) -> pathsWithBit.contains(path) ? index | bit : index);
    }
    Set<C> causes = new HashSet<>();
    for (int index : indexesByPath.values()) {
      if (index < candidates.size()) {
        causes.add(candidates.get(index));
      }
    }
    return causes;
  }
}
