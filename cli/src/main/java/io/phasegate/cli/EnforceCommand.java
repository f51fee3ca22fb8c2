package io.phasegate.cli;

import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.protocol.FleetState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "enforce",
    description = "Makes a format's PostgreSQL table refuse every writer without the library.",
    footer = {"%nExample:", "  phasegate enforce listing"})
final class EnforceCommand extends OperatorCommand {
  @Parameters(paramLabel = "FORMAT", description = "A SQL table, or a format that has a baseline.")
  private String format;

  @Override
  boolean mayCreateSchema() {
    return true;
  }

  @Override
  int runCommand(AdminClient admin) throws IOException {
    callStores(
        (environment, stores) -> {
          PostgresTable table = BaselineCommand.getPostgresTable(stores);
          FleetState fence = table.enforceTable(format).join();
          CacheRenewal.awaitRenewal(
              environment, table, fence, /* earlierStamps= */ Map.of(), options);
          return fence;
        });
    printResult(
        Structs.of("format", Values.of(format)), List.of("format=" + format + " is enforced"));
    return ExitCode.SUCCESS;
  }
}
