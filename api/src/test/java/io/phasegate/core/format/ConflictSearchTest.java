package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConflictSearchTest {
  private static final List<Integer> CANDIDATES = IntStream.range(0, 100).boxed().toList();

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

    assertThat(
            ConflictSearch.findCausesByKey(
                CANDIDATES, String::valueOf, subset -> subset.contains(5) ? paths : Set.of()))
        .containsExactly(5);
  }
}
