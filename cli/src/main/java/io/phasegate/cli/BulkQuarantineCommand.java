package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.OwnerOnlyFiles;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineRequest.Action;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.QuarantinedRecord;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Exchanges quarantined payloads with a directory that has one file, ID.payload, for each record.
 */
abstract class BulkQuarantineCommand extends QuarantineCommand.FormatCommand {
  private static final String FILE_SUFFIX = ".payload";

  /** Each repair takes one of a worker's task slots, and must get it within its timeout. */
  private static final int BATCH_SIZE = 32;

  @Parameters(
      index = "1",
      paramLabel = "DIRECTORY",
      description = "Has one file, ID.payload, for each record.")
  Path directory;

  private int failureCount;

  /** Returns the request for the record with {@code id}. */
  abstract QuarantineRequest.Builder createRequest(long id) throws IOException;

  /** Called for each request that succeeds. */
  abstract void handleResponse(QuarantineResponse response) throws IOException;

  final Path getFile(long id) {
    return directory.resolve(id + FILE_SUFFIX);
  }

  /**
   * Sends the request for each of {@code ids}. A refusal is printed, and stops no other request.
   */
  final void sendRequests(AdminClient admin, List<Long> ids) throws IOException {
    for (int startIndex = 0; startIndex < ids.size(); startIndex += BATCH_SIZE) {
      Map<Long, CompletableFuture<QuarantineResponse>> responses = new LinkedHashMap<>();
      for (long id : ids.subList(startIndex, Math.min(ids.size(), startIndex + BATCH_SIZE))) {
        responses.put(id, admin.manageQuarantine(createRequest(id).build()));
      }
      for (Map.Entry<Long, CompletableFuture<QuarantineResponse>> entry : responses.entrySet()) {
        try {
          handleResponse(entry.getValue().join());
        } catch (CompletionException e) {
          PhasegateException failure = PhasegateException.from(e);
          if (failure.isRetryable()) {
            throw failure;
          }
          failureCount++;
          printProgress("id=" + entry.getKey() + " failed: " + failure.getMessage());
        }
      }
    }
  }

  final int printSummary(String outcome, int requestCount) {
    int successCount = requestCount - failureCount;
    printResult(
        JsonNodeFactory.instance
            .objectNode()
            .put(outcome + "Count", successCount)
            .put("failureCount", failureCount),
        List.of("%s %d of %d records".formatted(outcome, successCount, requestCount)));
    return failureCount == 0 ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  @Command(name = "export", description = "Saves the payload of every record to a directory.")
  static final class Export extends BulkQuarantineCommand {
    @Override
    int runCommand(AdminClient admin) throws IOException {
      List<Long> ids =
          listRecords(admin).getRecordsList().stream().map(QuarantinedRecord::getId).toList();
      for (long id : ids) {
        if (Files.exists(getFile(id))) {
          throw new PhasegateException(
              ErrorCode.INVALID_ARGUMENT,
              "file=" + getFile(id) + " exists and may hold edits; export to another directory");
        }
      }
      Files.createDirectories(directory);
      sendRequests(admin, ids);
      return printSummary("exported", ids.size());
    }

    @Override
    QuarantineRequest.Builder createRequest(long id) {
      return createRequest(Action.SHOW, id);
    }

    @Override
    void handleResponse(QuarantineResponse response) throws IOException {
      Path file = getFile(response.getRecord().getId());
      OwnerOnlyFiles.createFile(file);
      Files.write(file, response.getEnvelope().getPayload().toByteArray());
    }
  }

  @Command(name = "import", description = "Repairs each record that has a file in a directory.")
  static final class Import extends BulkQuarantineCommand {
    private final List<CacheKey> invalidations = new ArrayList<>();

    @Override
    int runCommand(AdminClient admin) throws IOException {
      List<Long> ids = listFileIds();
      for (long id : ids) {
        Limits.checkSize(
            "payloadBytes of id=" + id, Files.size(getFile(id)), Limits.MAX_ENVELOPE_BYTES);
      }
      sendRequests(admin, ids);
      invalidateEntries(admin, invalidations);
      return printSummary("repaired", ids.size());
    }

    private List<Long> listFileIds() throws IOException {
      if (!Files.isDirectory(directory)) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT, "directory=" + directory + " does not exist");
      }
      try (Stream<Path> files = Files.list(directory)) {
        return files
            .map(file -> file.getFileName().toString())
            .filter(name -> name.matches("[0-9]{1,18}" + Pattern.quote(FILE_SUFFIX)))
            .map(name -> Long.valueOf(name.replace(FILE_SUFFIX, "")))
            .sorted()
            .toList();
      }
    }

    @Override
    QuarantineRequest.Builder createRequest(long id) throws IOException {
      return createRequest(Action.REPAIR, id)
          .setPayload(ByteString.copyFrom(Files.readAllBytes(getFile(id))));
    }

    @Override
    void handleResponse(QuarantineResponse response) {
      invalidations.addAll(response.getInvalidationsList());
    }
  }
}
