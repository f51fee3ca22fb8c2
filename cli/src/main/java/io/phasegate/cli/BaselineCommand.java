package io.phasegate.cli;

import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.postgres.table.PostgresTable;
import io.phasegate.internal.postgres.table.TableMapping;
import io.phasegate.internal.rpc.config.YamlFiles;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "baseline",
    description =
        "Declares an existing PostgreSQL table as the rows of a format, without rewriting it.",
    footer = {
      "%nRun it again to add the columns of new versions.",
      "%nExample:",
      "  phasegate baseline listing-table.yaml"
    })
final class BaselineCommand extends OperatorCommand {
  @Parameters(
      paramLabel = "MAPPING_FILE",
      description = "The table mapping; see docs/reference/existing-tables.md.")
  private Path mappingFile;

  @Override
  boolean mayCreateSchema() {
    return true;
  }

  @Override
  int runCommand(AdminClient admin) throws IOException {
    TableMapping mapping = YamlFiles.readFile(mappingFile, TableMapping.class);
    callStores((environment, stores) -> getPostgresTable(stores).baselineTable(mapping).join());
    String table = mapping.schema() + "." + mapping.table();
    printResult(
        Structs.of("format", Values.of(mapping.format()), "table", Values.of(table)),
        List.of(
            "format=%s uses table=%s with baselineVersion=%d"
                .formatted(mapping.format(), table, mapping.baselineVersion())));
    return ExitCode.SUCCESS;
  }

  static PostgresTable getPostgresTable(Stores stores) {
    if (stores.getTable() instanceof PostgresTable table) {
      return table;
    }
    throw new PhasegateException(
        ErrorCode.FAILED_PRECONDITION,
        "the command requires table.type=postgres in the cluster file");
  }
}
