package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.cli.plan.DiscardGuard;
import io.phasegate.internal.cli.plan.StoredResiduals;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.DiscardCheck;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "residuals",
    description = "Lists or removes the fields that records keep for other versions.",
    footer = {
      "%nExample:",
      "  phasegate residuals list cart",
      "  phasegate residuals purge cart 2 --field coupon --confirm"
    },
    subcommands = {ResidualsCommand.ListFields.class, ResidualsCommand.Purge.class})
final class ResidualsCommand {
  private ResidualsCommand() {}

  abstract static class FormatCommand extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "FORMAT", description = "The name of the format.")
    String format;

    final StoredResiduals openResiduals(AdminClient admin, Stores stores) {
      if (stores.getAll().containsKey(StoreKind.CACHE)) {
        // The state from the opening of the stores is absent if the coordinator was slow.
        stores
            .getCache()
            .adoptReplicaMap(
                admin.getStatus(format).join().getCommittedState().getCacheReplicaMap());
      }
      return new StoredResiduals(
          stores, format, () -> admin.getStatus(format).join().getCommittedState());
    }
  }

  @Command(name = "list", description = "Scans all records, and counts the residual fields.")
  static final class ListFields extends FormatCommand {
    @Override
    int runCommand(AdminClient admin) {
      TextTable table = new TextTable("VERSION", "FIELD", "RECORDS", "DEFAULTS");
      ObjectNode result = JsonNodeFactory.instance.objectNode();
      ArrayNode fields = result.putArray("fields");
      callStores((environment, stores) -> openResiduals(admin, stores).countFields())
          .forEach(
              (version, counts) ->
                  counts.forEach(
                      (field, count) -> {
                        table.addRow(version, field, count.recordCount(), count.defaultCount());
                        fields
                            .addObject()
                            .put("version", version)
                            .put("field", field)
                            .put("recordCount", count.recordCount())
                            .put("defaultCount", count.defaultCount());
                      }));
      printResult(result, table.formatLines());
      return ExitCode.SUCCESS;
    }
  }

  @Command(
      name = "purge",
      description = "Removes the fields that a reverted build left for its version.")
  static final class Purge extends FormatCommand {
    @Parameters(
        index = "1",
        paramLabel = "VERSION",
        converter = Arguments.PositiveIntegerConverter.class,
        description = "The version of the reverted build.")
    private int version;

    @Option(
        names = "--field",
        paramLabel = "FIELD",
        description = "A field that `list` prints. Repeatable. Default: all.")
    private Set<String> fields = new HashSet<>();

    @Option(names = "--confirm", description = "Confirm that the values are lost permanently.")
    private boolean confirmed;

    @Override
    int runCommand(AdminClient admin) {
      if (!confirmed) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "purging version=" + version + " cannot be undone; add --confirm");
      }
      DiscardGuard guard =
          new DiscardGuard(
              admin,
              DiscardCheck.newBuilder().setFormat(format).setVersion(version).build(),
              "began to purge fields=%s of version=%d"
                  .formatted(fields.isEmpty() ? "all" : new TreeSet<>(fields), version));
      long recordCount =
          callStores(
              (environment, stores) -> {
                Optional<CacheQuorum> cache =
                    stores.getAll().containsKey(StoreKind.CACHE)
                        ? Optional.of(new CacheQuorum(environment, stores.getCache()))
                        : Optional.empty();
                return openResiduals(admin, stores)
                    .purgeFields(
                        version,
                        fields,
                        guard,
                        (state, keys) ->
                            cache.ifPresent(quorum -> quorum.invalidate(state, keys).join()));
              });
      printResult(
          JsonNodeFactory.instance.objectNode().put("recordCount", recordCount),
          List.of("purged recordCount=" + recordCount));
      return ExitCode.SUCCESS;
    }
  }
}
