package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.client.queue.DeadLetter;
import io.phasegate.client.queue.DeadLetters;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.client.queue.DefaultDeadLetters;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminResult;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dead-letters",
    description = "Lists and replays the messages that used all their attempts.",
    subcommands = {DeadLettersCommand.ListMessages.class, DeadLettersCommand.Replay.class})
final class DeadLettersCommand {
  private DeadLettersCommand() {}

  abstract static class QueueCommand extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The format of the messages.")
    String format;

    @Parameters(index = "1", paramLabel = "QUEUE", description = "The name of the queue.")
    String queue;

    final <R> R callDeadLetters(Function<DeadLetters, R> operation) {
      return callStores(
          (environment, stores) ->
              operation.apply(new DefaultDeadLetters(stores.getQueue(), format, queue)));
    }
  }

  @Command(
      name = "list",
      description = "Lists the dead letters of a queue.",
      footer = {"%nExample:", "  phasegate dead-letters list order checkout --limit 20"})
  static final class ListMessages extends QueueCommand {
    @Option(
        names = "--limit",
        paramLabel = "COUNT",
        defaultValue = "100",
        description = "The limit of listed messages. Default: 100.")
    private int limit;

    @Override
    int runCommand(AdminClient admin) throws IOException {
      TextTable table = new TextTable("MESSAGE_ID", "ATTEMPTS", "FAILURE");
      ObjectNode result = JsonNodeFactory.instance.objectNode();
      ArrayNode entries = result.putArray("deadLetters");
      for (DeadLetter message : callDeadLetters(deadLetters -> deadLetters.list(limit))) {
        table.addRow(
            message.messageId(), message.attemptCount(), message.reason().replace('\n', ' '));
        entries
            .addObject()
            .put("messageId", message.messageId())
            .put("attemptCount", message.attemptCount())
            .put("reason", message.reason());
      }
      printResult(result, table.formatLines());
      return ExitCode.SUCCESS;
    }
  }

  static final class Selection {
    @Option(
        names = "--id",
        paramLabel = "MESSAGE_ID",
        description = "Replay this message. Repeatable.")
    Set<String> messageIds = new HashSet<>();

    @Option(names = "--all", description = "Replay every dead letter of the queue.")
    boolean all;
  }

  @Command(
      name = "replay",
      description = "Delivers dead letters again. Steps that they completed do not run again.",
      footer = {"%nExample:", "  phasegate dead-letters replay order checkout --id 3-p17-204"})
  static final class Replay extends QueueCommand {
    @ArgGroup(multiplicity = "1")
    Selection selection = new Selection();

    @Override
    int runCommand(AdminClient admin) throws IOException {
      long replayedCount =
          callDeadLetters(
              deadLetters ->
                  deadLetters.replay(
                      message ->
                          selection.all || selection.messageIds.contains(message.messageId())));
      if (replayedCount > 0) {
        // A replay needs no coordinator, so it has succeeded whether or not this call does.
        admin
            .recordStoreAction(
                format, "replayed messageCount=%d of queue=%s".formatted(replayedCount, queue))
            .exceptionally(
                error -> {
                  printProgress(
                      "the replay is not in the history: "
                          + PhasegateException.from(error).getMessage());
                  return AdminResult.getDefaultInstance();
                })
            .join();
      }
      printResult(
          JsonNodeFactory.instance.objectNode().put("replayedCount", replayedCount),
          List.of("replayed messageCount=" + replayedCount));
      return ExitCode.SUCCESS;
    }
  }
}
