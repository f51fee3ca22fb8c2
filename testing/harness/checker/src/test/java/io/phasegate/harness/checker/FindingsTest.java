package io.phasegate.harness.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FindingsTest {
  private static Findings createFindings(LongStream timesMicros) {
    Findings findings = new Findings();
    timesMicros.forEach(
        micros -> findings.addViolation(Promise.P8, micros, () -> "time=" + micros));
    return findings;
  }

  @Test
  void keepsFirstExampleOfEachBurstOfEachHost() {
    Findings findings =
        createFindings(LongStream.concat(LongStream.range(20_000, 20_500), LongStream.of(90_000)));

    findings.addAll(
        createFindings(
            LongStream.concat(LongStream.range(0, 500), LongStream.range(50_000, 50_500))));

    assertThat(findings.violationCounts()).containsEntry(Promise.P8, 1501L);
    assertThat(findings.describeExamples().get(Promise.P8))
        .hasSize(10)
        .allMatch(description -> description.startsWith("time="))
        .containsSubsequence("time=0", "time=20000", "time=50000", "time=90000");
  }

  @Test
  void keepsExampleOfEachQuarterOfContinuousViolations() {
    assertThat(createFindings(LongStream.range(0, 100_000)).examples().get(Promise.P8))
        .map(example -> example.timeMicros() / 25_000)
        .contains(0L, 1L, 2L, 3L);
  }
}
