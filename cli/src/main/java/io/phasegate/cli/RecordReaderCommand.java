package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record-reader",
    description = {
      "Records a service that reads the database without the library, until it is retired.",
      "A change waits until the service is recorded with the new version."
    },
    footer = {"%nExample:", "  phasegate record-reader --service revenue products=2 listing=1,2"})
final class RecordReaderCommand extends MutatingCommand {
  private static final Pattern ARGUMENT = Pattern.compile("(.+)=(\\d{1,9}(?:,\\d{1,9})*)");

  @Parameters(
      arity = "1..*",
      paramLabel = "FORMAT=VERSION,...",
      description = "Every SQL table and format that the service reads, with its versions.")
  private List<String> arguments;

  @Option(
      names = "--service",
      required = true,
      paramLabel = "SERVICE",
      description = "The name of the service.")
  private String service;

  @Override
  void setAction(AdminCommand.Builder command) {
    command.setRecordReader(
        ServiceBuild.newBuilder()
            .setService(service)
            .setBuild("reader")
            .addAllCapabilities(
                arguments.stream().map(RecordReaderCommand::parseArgument).toList()));
  }

  private static FormatCapability parseArgument(String argument) {
    Matcher parts = ARGUMENT.matcher(argument);
    if (!parts.matches()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "argument=%s must have the form FORMAT=VERSION,..., such as listing=1,2"
              .formatted(argument));
    }
    FormatCapability.Builder capability = FormatCapability.newBuilder().setFormat(parts.group(1));
    Pattern.compile(",")
        .splitAsStream(parts.group(2))
        .mapToInt(Integer::parseInt)
        .sorted()
        .distinct()
        .forEach(version -> capability.addVersionsBuilder().setVersion(version));
    return capability.build();
  }
}
