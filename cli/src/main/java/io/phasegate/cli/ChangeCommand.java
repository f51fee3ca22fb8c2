package io.phasegate.cli;

import io.phasegate.core.PhasegateException;
import io.phasegate.internal.cli.plan.TableTrial;
import io.phasegate.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Parameters;

/** A command that acts on the changes of one format. */
abstract class ChangeCommand extends MutatingCommand {
  @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
  String format;

  /** Calls {@link PostgresTable#inspectChange}, if the table is on PostgreSQL. */
  final List<String> inspectTable(int targetVersion) {
    try {
      return callStores(
          (environment, stores) -> TableTrial.inspectChange(stores, format, targetVersion));
    } catch (CompletionException e) {
      PhasegateException failure = PhasegateException.from(e);
      if (failure.getCode() == ErrorCode.FAILED_PRECONDITION) {
        throw failure;
      }
      // An operator needs no access to the database.
      printProgress(
          "the coordinator will inspect the table, which this command could not: "
              + failure.getMessage());
      return List.of();
    }
  }
}
