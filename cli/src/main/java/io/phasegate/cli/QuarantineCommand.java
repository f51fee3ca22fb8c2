package io.phasegate.cli;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.backfill.BackfillMethods;
import io.phasegate.internal.node.OwnerOnlyFiles;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.ListQuarantineRequest;
import io.phasegate.internal.protocol.ListQuarantineResponse;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineRequest.Action;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "quarantine",
    description = "Manages the records that the backfill failed to convert.",
    footer = {
      "%nExample:",
      "  phasegate quarantine list cart",
      "  phasegate quarantine show cart 7 --output cart.json",
      "  phasegate quarantine repair cart 7 cart.json"
    },
    subcommands = {
      QuarantineCommand.ListRecords.class,
      QuarantineCommand.Show.class,
      QuarantineCommand.Repair.class,
      BulkQuarantineCommand.Export.class,
      BulkQuarantineCommand.Import.class,
      QuarantineCommand.Retry.class,
      QuarantineCommand.Discard.class
    })
final class QuarantineCommand {
  private QuarantineCommand() {}

  abstract static class FormatCommand extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
    String format;

    final QuarantineRequest.Builder createRequest(Action action, long id) {
      return QuarantineRequest.newBuilder()
          .setAction(action)
          .setFormat(format)
          .setId(id)
          .setOperator(System.getProperty("user.name"));
    }

    final void invalidateEntries(AdminClient admin, List<CacheKey> keys) {
      if (!keys.isEmpty()) {
        FleetState state = admin.getStatus(format).join().getCommittedState();
        callStores(
            (environment, stores) ->
                new CacheQuorum(environment, stores.getCache()).invalidate(state, keys).join());
      }
    }

    final ListQuarantineResponse listRecords(AdminClient admin) {
      return admin
          .call(
              BackfillMethods.LIST_QUARANTINE,
              ListQuarantineRequest.newBuilder().setFormat(format).build())
          .join();
    }

    static QuarantineResponse sendRequest(AdminClient admin, QuarantineRequest.Builder request) {
      return admin.manageQuarantine(request.build()).join();
    }
  }

  abstract static class RecordCommand extends FormatCommand {
    @Parameters(index = "1", paramLabel = "ID", description = "The ID that `list` prints.")
    long id;

    /** Reports success only when no cache can return the replaced row. */
    final int replaceRecord(AdminClient admin, QuarantineRequest.Builder request, String outcome)
        throws IOException {
      QuarantineResponse response = sendRequest(admin, request);
      invalidateEntries(admin, response.getInvalidationsList());
      printResult(response, List.of(outcome + " key=" + response.getKey()));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "list", description = "Lists the quarantined records of a format.")
  static final class ListRecords extends FormatCommand {
    @Override
    int runCommand(AdminClient admin) throws IOException {
      ListQuarantineResponse response = listRecords(admin);
      TextTable table = new TextTable("ID", "STORE", "SHARD", "VERSION", "FAILURE");
      for (QuarantinedRecord record : response.getRecordsList()) {
        table.addRow(
            record.getId(),
            record.getStore(),
            record.getShard(),
            record.getVersion(),
            record.getReason().replace('\n', ' '));
      }
      printResult(response, table.formatLines());
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "show", description = "Prints a record's key, failure and payload.")
  static final class Show extends RecordCommand {
    @Option(names = "--output", paramLabel = "FILE", description = "Write the payload to FILE.")
    private @Nullable Path outputFile;

    @Override
    int runCommand(AdminClient admin) throws IOException {
      QuarantineResponse response = sendRequest(admin, createRequest(Action.SHOW, id));
      ByteString payload = response.getEnvelope().getPayload();
      if (outputFile != null) {
        OwnerOnlyFiles.createFile(outputFile);
        Files.write(outputFile, payload.toByteArray());
      }
      printResult(
          response,
          List.of(
              "key: " + response.getKey(),
              "version: " + response.getEnvelope().getVersion(),
              "failure: " + response.getRecord().getReason(),
              "payload: "
                  + (outputFile == null && payload.isValidUtf8()
                      ? payload.toStringUtf8()
                      : payload.size() + " bytes")));
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "repair",
      description = "Replaces a record's payload, if a worker can convert it.")
  static final class Repair extends RecordCommand {
    @Parameters(
        index = "2",
        paramLabel = "FILE",
        description = "The corrected payload, in the version that the record has.")
    private Path payloadFile;

    @Option(names = "--drop-residuals", description = "Discard the fields of other versions.")
    private boolean dropResiduals;

    @Override
    int runCommand(AdminClient admin) throws IOException {
      if (!Files.isRegularFile(payloadFile)) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "file=" + payloadFile + " does not exist or is not a regular file");
      }
      Limits.checkSize("payloadBytes", Files.size(payloadFile), Limits.MAX_ENVELOPE_BYTES);
      ByteString payload = ByteString.copyFrom(Files.readAllBytes(payloadFile));
      return replaceRecord(
          admin,
          createRequest(Action.REPAIR, id).setPayload(payload).setDropResiduals(dropResiduals),
          "repaired");
    }
  }

  @Command(name = "retry", description = "Converts one record, or all of them, again.")
  static final class Retry extends FormatCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "ID", description = "Default: all.")
    private long id;

    @Override
    int runCommand(AdminClient admin) throws IOException {
      printResult(sendRequest(admin, createRequest(Action.RETRY, id)), List.of("retry started"));
      return ExitCode.SUCCESS;
    }
  }

  @Command(name = "discard", description = "Deletes a record from its store.")
  static final class Discard extends RecordCommand {
    @Option(names = "--confirm", description = "Confirm that the record is lost permanently.")
    private boolean confirmed;

    @Override
    int runCommand(AdminClient admin) throws IOException {
      if (!confirmed) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT, "discarding id=" + id + " cannot be undone; add --confirm");
      }
      return replaceRecord(admin, createRequest(Action.DISCARD, id), "discarded");
    }
  }
}
