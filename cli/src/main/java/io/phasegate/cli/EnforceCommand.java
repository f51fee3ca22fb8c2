package io.phasegate.cli;

import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.client.cache.CacheQuorum;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.internal.spi.SqlTableRules;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ListRowsRequest;
import io.phasegate.protocol.ListRowsResponse;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "enforce",
    description = "Makes a format's PostgreSQL table refuse every writer without the library.",
    footer = {"%nExample:", "  phasegate enforce listing"})
final class EnforceCommand extends OperatorCommand {
  private static final int PAGE_BYTES = 64 << 10;

  @Parameters(paramLabel = "FORMAT", description = "A SQL table, or a format that has a baseline.")
  private String format;

  @Override
  int runCommand(AdminClient admin) throws IOException {
    long invalidatedKeyCount =
        callStores(
            (environment, stores) ->
                invalidateRows(
                    environment,
                    stores,
                    BaselineCommand.getPostgresTable(stores).enforceTable(format).join()));
    printResult(
        Structs.of(
            "format",
            Values.of(format),
            "invalidatedKeyCount",
            Values.of((double) invalidatedKeyCount)),
        List.of("format=" + format + " is enforced; invalidatedKeyCount=" + invalidatedKeyCount));
    return ExitCode.SUCCESS;
  }

  /** A writer without the library invalidated nothing, so any cached row can be outdated. */
  private long invalidateRows(Environment environment, Stores stores, FleetState fence) {
    List<CacheBinding> bindings =
        fence.getCacheBindingsList().stream()
            .filter(binding -> binding.getTableFormat().equals(format))
            .toList();
    // No row of a SQL table is cached before its enforcement.
    if (bindings.isEmpty() || SqlTableRules.isSqlTable(fence, format)) {
      return 0;
    }
    CacheQuorum cache = new CacheQuorum(environment, stores.getCache());
    ListRowsRequest.Builder listing =
        ListRowsRequest.newBuilder()
            .setHeader(RequestHeader.newBuilder().setEpoch(fence.getEpoch()))
            .setFormat(format)
            .addAllReadableVersions(fence.getFormatsOrThrow(format).getLiveVersionsList())
            .setMaxBytes(PAGE_BYTES);
    long invalidatedKeyCount = 0;
    do {
      ListRowsResponse page = stores.getTable().listRows(listing.build()).join();
      List<CacheKey> keys = new ArrayList<>();
      for (CacheBinding binding : bindings) {
        for (Row row : page.getRowsList()) {
          keys.add(
              CacheKey.newBuilder()
                  .setFormat(binding.getCacheFormat())
                  .setKey(BoundKeys.createCacheKey(fence, binding.getKeyPrefix(), row.getKey()))
                  .build());
        }
      }
      cache.invalidate(fence, keys).join();
      invalidatedKeyCount += keys.size();
      listing.setPageToken(page.getNextPageToken());
    } while (!listing.getPageToken().isEmpty());
    return invalidatedKeyCount;
  }
}
