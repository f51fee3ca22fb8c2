package io.phasegate.harness.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.harness.checker.Report;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpectationsTest {
  @ParameterizedTest
  @CsvSource({"true, 29.9, 1", "true, 30, 0", "false, 2, 0"})
  void failsBenchmarkWithShortBaseline(
      boolean isBenchmark, double baselineSeconds, int expectedFailureCount)
      throws JsonProcessingException {
    Report report =
        new ObjectMapper()
            .readValue(
                """
                {"latencies": [{"operation": "CACHE_READ", "phase": "BASELINE",
                                "durationSeconds": %s, "p99Millis": 1, "baselineP99Millis": 1}],
                 "pairedLatencies": [], "rolloutLatencies": [], "faultLatencies": [],
                 "hitRatioConditionHeld": true}
                """
                    .formatted(baselineSeconds),
                Report.class);

    assertThat(new Expectations(Map.of(), Map.of(), isBenchmark).listFailures(report))
        .hasSize(expectedFailureCount)
        .allMatch(failure -> failure.contains("durationSeconds=" + baselineSeconds));
  }
}
