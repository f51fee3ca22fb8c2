package io.phasegate.cli;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ThrottleChange;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "throttle",
    description = "Sets the rate limit of a change's backfill.",
    footer = {
      "%nExamples:",
      "  phasegate throttle cart --rate 50000",
      "  phasegate throttle cart --adaptive"
    })
final class ThrottleCommand extends ChangeCommand {
  @ArgGroup(multiplicity = "1")
  private Limit limit;

  @Override
  void setAction(AdminCommand.Builder command) {
    ThrottleChange.Builder throttle = command.getThrottleBuilder().setFormat(format);
    if (!limit.adaptive) {
      throttle.setMaxRecordsPerSecond(limit.recordsPerSecond).setUnthrottled(limit.unlimited);
    }
  }

  static final class Limit {
    @Option(
        names = "--rate",
        paramLabel = "RECORDS",
        converter = Arguments.PositiveIntegerConverter.class,
        description = "Follow foreground latency, up to this many records per second.")
    int recordsPerSecond;

    @Option(
        names = "--adaptive",
        description = "Follow foreground latency only, as a new change does.")
    boolean adaptive;

    @Option(names = "--unlimited", description = "Ignore foreground latency.")
    boolean unlimited;
  }
}
