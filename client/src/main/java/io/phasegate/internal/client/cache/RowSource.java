package io.phasegate.internal.client.cache;

import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.SqlTable;
import io.phasegate.core.store.TableStore;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.ClientMetrics;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The table behind a {@link ReadThroughCache}, and the mapping from its rows to entries. */
public final class RowSource<T> {
  final String tableFormat;
  final Format<T> cacheFormat;
  private final TableStore table;

  /** Empty for a SQL table, whose rows the application reads. */
  private final List<Integer> readableVersions;

  /** Null if entries are copies of rows. */
  private final @Nullable Derivation derivation;

  private final BiFunction<ClientMetrics, Envelope, T> rowDecoder;

  /**
   * Creates a source whose entries are {@code derive} of a row. If {@code copiesRows}, that is the
   * identity.
   */
  public <R> RowSource(
      TableStore table,
      Format<R> tableFormat,
      Format<T> cacheFormat,
      Function<R, T> derive,
      boolean copiesRows) {
    this.derivation = copiesRows ? null : new Derivation(tableFormat, cacheFormat);
    this.table = table;
    this.tableFormat = tableFormat.getName();
    this.readableVersions = tableFormat.getVersions();
    this.cacheFormat = cacheFormat;
    this.rowDecoder = (metrics, row) -> derive.apply(metrics.decodeRecord(tableFormat, row));
  }

  /** Creates a source whose reads return only the revision for a fill. */
  public RowSource(TableStore table, SqlTable sqlTable, Format<T> cacheFormat) {
    this.derivation = new Derivation(/* tableFormat= */ null, cacheFormat);
    this.table = table;
    this.tableFormat = sqlTable.getName();
    this.readableVersions = List.of();
    this.cacheFormat = cacheFormat;
    this.rowDecoder = (metrics, row) -> metrics.decodeRecord(cacheFormat, row);
  }

  boolean isSqlTable() {
    return readableVersions.isEmpty();
  }

  CompletableFuture<GetRowResponse> readRow(Attempt attempt, String rowKey) {
    return table.getRow(createRequest(rowKey).setHeader(attempt.header()).build());
  }

  GetRowRequest.Builder createRequest(String rowKey) {
    Limits.checkKey(rowKey);
    return GetRowRequest.newBuilder()
        .setFormat(tableFormat)
        .setKey(rowKey)
        .addAllReadableVersions(readableVersions);
  }

  T decodeRow(ClientMetrics metrics, Envelope row) {
    return rowDecoder.apply(metrics, row);
  }

  /** Returns whether {@code entry} has every field that this build would get from the row. */
  boolean isComplete(Attempt attempt, EntryReply entry) {
    if (derivation == null) {
      return entry.getDerivations() == 0;
    }
    int id =
        derivation.computeId(attempt.getFormatState(tableFormat), Replies.parseEnvelope(entry));
    return (int) entry.getDerivations() == id
        || (int) (entry.getDerivations() >>> Integer.SIZE) == id;
  }

  boolean copiesRows() {
    return derivation == null;
  }

  /**
   * Puts the entry for {@code row} into {@code fill}. It keeps the fields of other builds: the
   * residuals of a copied row, or what another build derived from the same revision.
   */
  EntryCommand.Builder setEntry(
      EntryCommand.Builder fill,
      Attempt attempt,
      GetRowResponse row,
      T value,
      @Nullable EntryReply stored) {
    FormatState state = attempt.getFormatState(cacheFormat.getName());
    if (derivation == null) {
      return fill.setEnvelope(cacheFormat.convert(row.getEnvelope(), state));
    }
    Envelope previous = null;
    long otherId = 0;
    // Two loads from a SQL table can have one revision and still differ.
    if (stored != null
        && !isSqlTable()
        && stored.getDerivations() != 0
        && stored.getRevision() == row.getRevision()) {
      previous = Replies.parseEnvelope(stored);
      boolean isLatestIdOwn =
          (int) stored.getDerivations()
              == derivation.computeId(attempt.getFormatState(tableFormat), previous);
      otherId = isLatestIdOwn ? stored.getDerivations() >>> Integer.SIZE : stored.getDerivations();
    }
    Envelope entry = cacheFormat.encode(value, state, previous);
    int ownId = derivation.computeId(attempt.getFormatState(tableFormat), entry);
    return fill.setDerivations((otherId << Integer.SIZE) | Integer.toUnsignedLong(ownId))
        .setEnvelope(entry);
  }

  int getShardCount() {
    return table.getShardCount();
  }
}
