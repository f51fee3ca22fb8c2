package io.phasegate.cli;

import io.phasegate.internal.cli.SubcommandProvider;
import io.phasegate.internal.config.Durations;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code bin/phasegate}. */
@Command(
    name = "phasegate",
    description = "Carries data format changes through expand, migrate and contract.",
    version = "phasegate 0.2.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Success",
      "1:A check failed, or an unexpected error occurred",
      "2:Invalid argument or input file",
      "3:Refused in the current state",
      "4:Timeout",
      "5:The cluster is unavailable",
      "6:Permission denied"
    })
public final class PhasegateCommand {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          ApplyCommand.class,
          StartCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          PromoteCommand.class,
          ContractCommand.class,
          RollbackCommand.class,
          PauseCommand.class,
          ResumeCommand.class,
          ThrottleCommand.class,
          MembersCommand.class,
          EvictCommand.class,
          HistoryCommand.class,
          QuarantineCommand.class,
          DeadLettersCommand.class,
          WorkerCommand.class,
          JobCommand.class,
          RemoveCommand.class,
          ResidualsCommand.class,
          PlanCommand.class,
          ManifestCommand.class,
          CanDeployCommand.class,
          RecordBuildCommand.class,
          RecordReaderCommand.class,
          RetireCommand.class,
          DeclareUnusedCommand.class,
          BaselineCommand.class,
          EnforceCommand.class,
          SqlCommand.class,
          CacheCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ReplicaCommand.class,
          CompletionCommand.class,
          ClusterCommand.class,
          UpgradeCommand.class,
          NodeCommand.class,
          HelpCommand.class);

  private PhasegateCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new PhasegateCommand());
    selectSubcommands(arguments.length == 0 ? "" : arguments[0])
        .forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Duration.class, PhasegateCommand::parseDuration)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(ErrorPrinter::printUsageError)
        .setExecutionExceptionHandler(
            (error, command, parseResult) -> ErrorPrinter.printExecutionError(error, command));
  }

  /**
   * Omits the subcommands that {@code name} does not need, because their reflection delays
   * start-up.
   */
  private static List<Class<?>> selectSubcommands(String name) {
    List<Class<?>> selected =
        SUBCOMMANDS.stream()
            .filter(type -> type != HelpCommand.class && type != CompletionCommand.class)
            .filter(type -> type.getAnnotation(Command.class).name().equals(name))
            .toList();
    return selected.isEmpty() ? listAllSubcommands() : selected;
  }

  private static List<Class<?>> listAllSubcommands() {
    Stream<Class<?>> providedSubcommands =
        ServiceLoader.load(SubcommandProvider.class).stream()
            .flatMap(provider -> provider.get().listSubcommands().stream());
    return Stream.concat(SUBCOMMANDS.stream(), providedSubcommands).toList();
  }

  private static Duration parseDuration(String text) {
    try {
      return Durations.parse(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
