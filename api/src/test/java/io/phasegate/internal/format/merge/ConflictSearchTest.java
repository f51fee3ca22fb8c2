package io.phasegate.internal.format.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictSearchTest {
  private static final List<Integer> CANDIDATES = IntStream.range(0, 100).boxed().toList();

  private static final List<Integer> MANY_CANDIDATES = IntStream.range(0, 1000).boxed().toList();

  @Test
  void findsEachSoleCauseAndNoCauseOfASharedPath() {
    assertThat(
            ConflictSearch.findSoleCauses(
                CANDIDATES,
                subset -> {
                  Set<List<String>> paths = new HashSet<>();
                  for (int candidate : subset) {
                    paths.add(List.of(candidate % 33 == 0 ? "line" + candidate : "total"));
                  }
                  return paths;
                }))
        .containsExactlyInAnyOrder(0, 33, 66, 99);
  }

  @Test
  void blamesNoCandidateForAConflictThatAnotherCausesAtItsKey() {
    Set<List<String>> paths = Set.of(List.of("5"), List.of("6"), List.of("70"));

    for (List<Integer> candidates : List.of(CANDIDATES, MANY_CANDIDATES)) {
      assertThat(
              ConflictSearch.findSoleCauses(
                  candidates, subset -> subset.contains(5) ? paths : Set.of()))
          .containsExactly(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void blamesNoCandidateWhoseNeighborCausesTwoConflicts(int count) {
    List<Integer> candidates = MANY_CANDIDATES.subList(0, count);

    Set<Integer> causes =
        ConflictSearch.findSoleCauses(
            candidates,
            subset ->
                subset.stream()
                    .filter(candidate -> candidate % 2 == 0)
                    .flatMap(candidate -> Stream.of(candidate, candidate + 1))
                    .map(index -> List.of("line" + index, "discount"))
                    .collect(Collectors.toSet()));

    assertThat(causes)
        .hasSameElementsAs(candidates.stream().filter(candidate -> candidate % 2 == 0).toList());
  }
}
