package io.phasegate.cli;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AuditEntry;
import io.phasegate.internal.protocol.AuditHistory;
import io.phasegate.internal.protocol.HistoryRequest;
import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "history",
    description = "Prints the audit log, oldest entry first.",
    footer = {"%nExample:", "  phasegate history cart --limit 20"})
final class HistoryCommand extends OperatorCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "FORMAT",
      description = "Print only the entries of this format.")
  private String format = "";

  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      converter = Arguments.PositiveIntegerConverter.class,
      description = "The number of latest entries. Default: ${DEFAULT-VALUE}.")
  private int maxEntryCount = 100;

  @Override
  int runCommand(AdminClient admin) throws IOException {
    AuditHistory history =
        admin
            .getHistory(
                HistoryRequest.newBuilder()
                    .setFormat(format)
                    .setMaxEntryCount(maxEntryCount)
                    .build())
            .join();
    TextTable table = new TextTable("TIME", "EPOCH", "ACTOR", "FORMAT", "EVENT");
    for (AuditEntry entry : history.getEntriesList()) {
      table.addRow(
          Instant.ofEpochMilli(entry.getTimeMillis()),
          entry.getEpoch(),
          entry.getActor(),
          entry.getFormat(),
          entry.getDescription());
    }
    printResult(history, table.formatLines());
    return ExitCode.SUCCESS;
  }
}
