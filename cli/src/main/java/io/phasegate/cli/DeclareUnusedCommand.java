package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "declare-unused",
    description = "States that services do not use a SQL table, so that they hold no contract.",
    footer = {"%nExample:", "  phasegate declare-unused products --service billing --service mail"})
final class DeclareUnusedCommand extends MutatingCommand {
  @Parameters(paramLabel = "TABLE", description = "The name of the table.")
  private String table;

  @Option(
      names = "--service",
      required = true,
      paramLabel = "SERVICE",
      description = "A service that has a DataSource. Can be repeated.")
  private List<String> services;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.getDeclareUnusedTableBuilder().setTable(table).addAllServices(services);
  }
}
