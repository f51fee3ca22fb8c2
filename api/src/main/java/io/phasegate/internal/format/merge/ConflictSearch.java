package io.phasegate.internal.format.merge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds which of many candidates cause conflicts, in a logarithmic number of trials. A bisection
 * takes a trial for each cause, and each trial converts the whole record.
 */
final class ConflictSearch {
  private ConflictSearch() {}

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
