package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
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
                CANDIDATES,
                candidate -> List.of(candidate.toString()),
                subset -> subset.contains(5) ? paths : Set.of()))
        .containsExactly(5);
  }

  @Test
  void needsThreeTrialsIfAllAreCausesUnderOtherKeys() {
    List<List<Integer>> trials = new ArrayList<>();

    Set<Integer> causes =
        ConflictSearch.findCausesByKey(
            CANDIDATES,
            candidate -> List.of("key" + candidate),
            subset -> {
              trials.add(subset);
              Set<List<String>> paths = new HashSet<>();
              subset.forEach(candidate -> paths.add(List.of("line" + candidate, "discount")));
              return paths;
            });

    assertThat(causes).hasSameElementsAs(CANDIDATES);
    assertThat(trials).hasSize(3);
  }
}
