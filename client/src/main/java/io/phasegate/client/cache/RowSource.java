package io.phasegate.client.cache;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.operation.ClientMetrics;
import io.phasegate.core.Limits;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The table behind a {@link ReadThroughCache}, and the mapping from its rows to entries. */
public final class RowSource<T> {
  final Format<?> tableFormat;
  final Format<T> cacheFormat;
  private final TableStore table;
  private final BiFunction<ClientMetrics, Envelope, T> rowDecoder;

  /**
   * Creates a source whose entries are {@code derive} of a row. With one format, it is the
   * identity.
   */
  public <R> RowSource(
      TableStore table, Format<R> tableFormat, Format<T> cacheFormat, Function<R, T> derive) {
    this.table = table;
    this.tableFormat = tableFormat;
    this.cacheFormat = cacheFormat;
    this.rowDecoder = (metrics, row) -> derive.apply(metrics.decodeRecord(tableFormat, row));
  }

  CompletableFuture<GetRowResponse> readRow(Attempt attempt, String rowKey) {
    Limits.checkKey(rowKey);
    return table.getRow(
        GetRowRequest.newBuilder()
            .setHeader(attempt.header())
            .setFormat(tableFormat.getName())
            .setKey(rowKey)
            .addAllReadableVersions(tableFormat.getVersions())
            .build());
  }

  T decodeRow(ClientMetrics metrics, Envelope row) {
    return rowDecoder.apply(metrics, row);
  }

  /** Returns the entry for {@code row}. A copy of a row keeps its residuals for other builds. */
  Envelope encodeEntry(Attempt attempt, Envelope row, T value) {
    FormatState state = attempt.getFormatState(cacheFormat.getName());
    return tableFormat.getName().equals(cacheFormat.getName())
        ? cacheFormat.convert(row, state)
        : cacheFormat.encode(value, state, null);
  }

  int getShardCount() {
    return table.getShardCount();
  }
}
