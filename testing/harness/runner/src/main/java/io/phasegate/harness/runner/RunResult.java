package io.phasegate.harness.runner;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.phasegate.harness.checker.Report;
import java.util.List;

/**
 * The outcome of a scenario. Its JSON form is the checker's report with the other fields added.
 *
 * @param failures the unmet expectations, and why the timeline ended early
 */
public record RunResult(
    String scenario, long seed, List<String> failures, @JsonUnwrapped Report report) {
  public boolean isPassed() {
    return failures.isEmpty() && !report.hasViolations();
  }
}
