package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.cli.plan.DiscardGuard;
import io.phasegate.internal.cli.plan.MessageRemoval;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "remove",
    description = "Removes a format, a queue or messages that no build uses.",
    subcommands = {
      RemoveCommand.RemoveFormat.class,
      RemoveCommand.RemoveQueue.class,
      RemoveCommand.RemoveMessages.class
    })
final class RemoveCommand {
  private RemoveCommand() {}

  @Command(
      name = "format",
      description = {
        "Removes a format that has no build, row, message or cache binding.",
        "A build that declares it again restores it at the same version."
      },
      footer = {"%nExample:", "  phasegate remove format fax"})
  static final class RemoveFormat extends MutatingCommand {
    @Parameters(paramLabel = "FORMAT", description = "The name of the format.")
    private String format;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.setRemoveFormat(format);
    }
  }

  @Command(
      name = "queue",
      description = {
        "Removes a queue that has no consumer and no message.",
        "An enqueue restores it."
      },
      footer = {"%nExample:", "  phasegate remove queue fax faxes"})
  static final class RemoveQueue extends MutatingCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The format of the messages.")
    private String format;

    @Parameters(index = "1", paramLabel = "QUEUE", description = "The name of the queue.")
    private String queue;

    @Override
    void setAction(AdminCommand.Builder command) {
      command.getRemoveQueueBuilder().setFormat(format).setQueue(queue);
    }
  }

  @Command(
      name = "messages",
      description = "Discards the queued messages of a version that no build has.",
      footer = {"%nExample:", "  phasegate remove messages job 2 --confirm"})
  static final class RemoveMessages extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The format of the messages.")
    private String format;

    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        converter = Arguments.PositiveIntegerConverter.class,
        description = "The version in which they are stored.")
    private int version;

    @Option(names = "--confirm", description = "Confirm that the messages are lost permanently.")
    private boolean confirmed;

    @Override
    int runCommand(AdminClient admin) {
      if (!confirmed) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "discarding the messages of version=" + version + " cannot be undone; add --confirm");
      }
      DiscardGuard guard =
          new DiscardGuard(
              admin,
              DiscardCheck.newBuilder()
                  .setFormat(format)
                  .setVersion(version)
                  .setIncludesRememberedBuilds(true)
                  .build(),
              "began to discard the messages of version=" + version);
      long messageCount =
          callStores(
              (environment, stores) ->
                  new MessageRemoval(
                          stores.getQueue(),
                          format,
                          version,
                          () -> admin.getStatus(format).join().getCommittedState(),
                          guard)
                      .discardMessages());
      printResult(
          JsonNodeFactory.instance.objectNode().put("messageCount", messageCount),
          List.of("discarded messageCount=" + messageCount));
      return ExitCode.SUCCESS;
    }
  }
}
