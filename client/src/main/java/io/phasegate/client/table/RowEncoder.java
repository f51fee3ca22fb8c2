package io.phasegate.client.table;

import io.phasegate.client.operation.Attempt;
import io.phasegate.client.operation.ClientMetrics;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.RowWrite;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Turns a mutation into a store write, under the weakest condition that loses no stored field. A
 * put that needs nothing from the stored row is conditional only on the row's versions, so
 * concurrent puts of a hot key do not conflict.
 */
record RowEncoder(TableStore table, ClientMetrics metrics, Attempt attempt, RowMutation mutation) {
  static final long UNASSIGNED_REVISION = Long.MAX_VALUE;

  static CompletableFuture<GetRowResponse> readRow(
      TableStore table, Attempt attempt, Format<?> format, String key) {
    Limits.checkKey(key);
    return table.getRow(
        GetRowRequest.newBuilder()
            .setHeader(attempt.header())
            .setFormat(format.getName())
            .setKey(key)
            .addAllReadableVersions(format.getVersions())
            .build());
  }

  /** Returns the write for a commit that follows {@code conflictCount} failed ones. */
  CompletableFuture<RowWrite.Builder> createWrite(int conflictCount) {
    Limits.checkKey(mutation.key);
    RowWrite.Builder write =
        RowWrite.newBuilder().setFormat(mutation.format.getName()).setKey(mutation.key);
    mutation.expectedRevision.ifPresent(write::setExpectedRevision);
    if (mutation.action instanceof RowMutation.Delete) {
      write.setDelete(Empty.getDefaultInstance());
    } else if (mutation.action instanceof RowMutation.Write action) {
      if (action.readsValue() || conflictCount > 0 || mutation.format.isReadRequired(getState())) {
        return readPreviousRow().thenApply(row -> mergeRow(write, action, row));
      }
      replaceRow(write, action);
    }
    return CompletableFuture.completedFuture(write);
  }

  private CompletableFuture<GetRowResponse> readPreviousRow() {
    return readRow(table, attempt, mutation.format, mutation.key)
        .exceptionally(
            error -> {
              // No write has been sent, so the outcome is known even after a timeout.
              throw new PhasegateException(
                  PhasegateException.from(error).getFailure().toBuilder()
                      .clearOutcomeUnknown()
                      .build());
            });
  }

  private RowWrite.Builder replaceRow(RowWrite.Builder write, RowMutation.Write action) {
    return write
        .setPut(action.encoder().encodeRow(getState(), null, metrics))
        .addAllReplaceableVersions(getReplaceableVersions());
  }

  private RowWrite.Builder mergeRow(
      RowWrite.Builder write, RowMutation.Write action, GetRowResponse row) {
    if (write.hasExpectedRevision()) {
      if (write.getExpectedRevision() != row.getRevision()) {
        // The commit is still sent, because an inbox marker takes precedence over CONFLICT.
        return write.setExpectedRevision(UNASSIGNED_REVISION);
      }
    } else if (!action.readsValue() && (!row.hasEnvelope() || isReplaceable(row.getEnvelope()))) {
      return replaceRow(write, action);
    }
    Envelope previous = row.hasEnvelope() ? row.getEnvelope() : null;
    return write
        .setPut(action.encoder().encodeRow(getState(), previous, metrics))
        .setExpectedRevision(row.getRevision());
  }

  private boolean isReplaceable(Envelope stored) {
    List<Integer> versions = getReplaceableVersions();
    return versions.contains(stored.getVersion())
        && stored.getResidualsList().stream()
            .allMatch(residual -> versions.contains(residual.getVersion()));
  }

  /** Returns the versions that have no live field which this build's type cannot represent. */
  private List<Integer> getReplaceableVersions() {
    Format<?> format = mutation.format;
    return format.isReadRequired(getState())
        ? List.of(format.getNewestVersion())
        : format.getVersions();
  }

  private FormatState getState() {
    return attempt.getFormatState(mutation.format.getName());
  }
}
