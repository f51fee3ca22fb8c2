package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.protocol.RecordPass;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "job",
    description = "Controls a named job, which a build declares with backfillJob.",
    footer = {"%nExample:", "  phasegate job start album assign-public-ids --rate 1000"},
    subcommands = {JobCommand.Start.class, JobCommand.Pause.class})
final class JobCommand {
  private JobCommand() {}

  abstract static class NamedJobCommand extends MutatingCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
    private String format;

    @Parameters(index = "1", paramLabel = "NAME", description = "The name of the job.")
    private String name;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getConfigureJobBuilder().setKind(RecordPass.Kind.JOB).setFormat(format).setName(name);
    }
  }

  @Command(
      name = "start",
      description = "Starts or resumes a job. A finished job never runs again.")
  static final class Start extends NamedJobCommand {
    @Option(
        names = "--rate",
        paramLabel = "COUNT",
        converter = Arguments.PositiveIntegerConverter.class,
        description = "The most rows a second. Default: what the adaptive budget allows.")
    private int rowsPerSecond;

    @Override
    void setAction(AdminCommand.Builder command) {
      super.setAction(command);
      command.getConfigureJobBuilder().setMaxRecordsPerSecond(rowsPerSecond);
    }
  }

  @Command(name = "pause", description = "Pauses a job until the next 'job start'.")
  static final class Pause extends NamedJobCommand {
    @Override
    void setAction(AdminCommand.Builder command) {
      super.setAction(command);
      command.getConfigureJobBuilder().setPaused(true);
    }
  }
}
