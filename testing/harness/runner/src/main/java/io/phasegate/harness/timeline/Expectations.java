package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.harness.checker.Report;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Bounds on fields of the report, by their JSON pointer without the leading slash.
 *
 * @param benchmark whether a run with no fault must have a baseline of 30 s, and meet the latency
 *     and hit ratio conditions
 */
public record Expectations(
    Map<String, BigDecimal> minimums, Map<String, BigDecimal> maximums, boolean benchmark) {
  public Expectations {
    minimums.forEach(
        (name, bound) -> requireSetting("a value for expectedMinimums." + name, bound));
    maximums.forEach(
        (name, bound) -> requireSetting("a value for expectedMaximums." + name, bound));
  }

  /** Describes each field of {@code report} that is absent or out of bounds. */
  public List<String> listFailures(Report report) {
    JsonNode fields = new ObjectMapper().valueToTree(report);
    return Stream.of(
            streamFailures(fields, minimums, "at least", comparison -> comparison >= 0),
            streamFailures(fields, maximums, "at most", comparison -> comparison <= 0),
            benchmark ? report.describeExceededFaultLatencies().stream() : Stream.<String>empty(),
            benchmark && report.faultCount() == 0
                ? Stream.concat(
                    report.describeShortBaseline().stream(),
                    report.describeFailedConditions().stream())
                : Stream.<String>empty())
        .flatMap(failures -> failures)
        .toList();
  }

  private static Stream<String> streamFailures(
      JsonNode fields, Map<String, BigDecimal> bounds, String relation, IntPredicate isAllowed) {
    return bounds.entrySet().stream()
        .flatMap(
            bound -> {
              JsonNode value = fields.at("/" + bound.getKey());
              return value.isNumber()
                      && isAllowed.test(
                          Double.compare(value.asDouble(), bound.getValue().doubleValue()))
                  ? Stream.empty()
                  : Stream.of(
                      "the report has %s=%s; expected %s %s"
                          .formatted(bound.getKey(), value, relation, bound.getValue()));
            });
  }
}
