package io.phasegate.cli;

import io.phasegate.internal.cli.plan.PlanReport;
import io.phasegate.internal.postgres.column.ColumnChangeReport;
import java.util.ArrayList;
import java.util.List;

/** Formats the report of a dry run for a terminal. */
final class PlanText {
  private PlanText() {}

  static List<String> formatColumnChanges(String table, List<ColumnChangeReport> reports) {
    List<String> lines = new ArrayList<>();
    for (ColumnChangeReport report : reports) {
      lines.add(
          "%s v%d to v%d: %,d rows checked"
              .formatted(table, report.version() - 1, report.version(), report.checkedRowCount()));
      report.objects().forEach(object -> lines.add("  " + object));
      report
          .contractBlockers()
          .forEach(blocker -> lines.add("  the contract waits while " + blocker));
      report
          .lossyRowCounts()
          .forEach(
              (column, rowCount) ->
                  lines.add(
                      "  lossy: down does not restore column=%s in %,d rows"
                          .formatted(column, rowCount)));
      lines.add("  Before the build is admitted:");
      report.expandStatements().forEach(statement -> lines.add("    " + statement + ";"));
      lines.add("  At the contract:");
      report.contractStatements().forEach(statement -> lines.add("    " + statement + ";"));
    }
    return lines.isEmpty() ? List.of(table + " has no change to make") : lines;
  }

  static List<String> formatReport(PlanReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s to v%d: checked %,d of %,d records; nothing was written"
            .formatted(
                report.format(),
                report.targetVersion(),
                report.checkedRecordCount(),
                report.totalRecordCount()));
    lines.add("failures: %,d".formatted(report.failureCount()));
    for (PlanReport.FailedRecord failure : report.failures()) {
      lines.add(
          "  %s shard %d, key %s: %s"
              .formatted(
                  failure.store(),
                  failure.shard(),
                  failure.key(),
                  failure.reason().replace('\n', ' ')));
    }
    lines.add(
        report.lossyFields().isEmpty()
            ? "lossy fields: none"
            : "lossy fields, which the contract erases:");
    for (PlanReport.LossyField field : report.lossyFields()) {
      lines.add(
          "  v%d %s: %,d records".formatted(field.version(), field.path(), field.recordCount()));
    }
    if (!report.contractBlockers().isEmpty()) {
      lines.add("the contract is refused until these are moved to the new columns, or dropped:");
      report.contractBlockers().forEach(blocker -> lines.add("  " + blocker));
    }
    if (report.currentBytes() > 0) {
      lines.add(
          "size of the checked records: %,d bytes, %+.1f%% when converted, %+.1f%% after the contract"
              .formatted(
                  report.currentBytes(),
                  100.0 * report.convertedBytes() / report.currentBytes() - 100,
                  100.0 * report.contractedBytes() / report.currentBytes() - 100));
      lines.add(
          "expected duration: %s at %,d records/s"
              .formatted(
                  StatusText.formatSeconds(report.expectedSeconds()), report.recordsPerSecond()));
    }
    if (report.stagedBytes() > 0) {
      lines.add(
          "  of which staging: %s, which can overlap the rollout and the revert window"
              .formatted(StatusText.formatSeconds(report.stagingSeconds())));
      lines.add(
          "disk space until the contract: %,d MB more for each replica, over all shards"
              .formatted((report.stagedBytes() + 999_999) / 1_000_000));
    }
    return lines;
  }
}
