package io.phasegate.internal.client.table;

import com.google.protobuf.ByteString;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.RowReader;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.client.operation.ClientMetrics;
import io.phasegate.internal.format.RowAction;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.RowWrite;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Turns a mutation into a store write, under the weakest condition that loses no stored field. A
 * put that needs nothing from the stored row is conditional only on the row's versions, and one
 * that keeps hidden fields only on those fields, so concurrent puts of a hot key do not conflict.
 *
 * @param reservable whether a read reserves the row. A commit reserves at most one, because two
 *     commits could otherwise wait for each other's.
 */
record RowEncoder(
    RowReader table,
    ClientMetrics metrics,
    Executor applicationExecutor,
    Attempt attempt,
    RowMutation mutation,
    boolean reservable) {
  private static final long UNASSIGNED_REVISION = Long.MAX_VALUE;

  static GetRowRequest createReadRequest(Attempt attempt, Format<?> format, String key) {
    Limits.checkKey(key);
    return GetRowRequest.newBuilder()
        .setHeader(attempt.header())
        .setFormat(format.getName())
        .setKey(key)
        .addAllReadableVersions(format.getVersions())
        .build();
  }

  /** Returns the write for a commit that follows {@code conflictCount} failed ones. */
  CompletableFuture<RowWrite.Builder> createWrite(int conflictCount) {
    Limits.checkKey(mutation.getKey());
    RowWrite.Builder write =
        RowWrite.newBuilder().setFormat(mutation.getFormat().getName()).setKey(mutation.getKey());
    mutation.getExpectedRevision().ifPresent(write::setExpectedRevision);
    if (mutation.getAction() instanceof RowAction.Delete) {
      write.setDelete(Empty.getDefaultInstance());
    } else if (mutation.getAction() instanceof RowAction.Write action) {
      if (mutation.getFormat().getNewestVersion() > getState().getWriteVersion()) {
        write.setWriterVersion(mutation.getFormat().getNewestVersion());
      }
      if (action.readsValue()
          || conflictCount > 0
          || mutation.getFormat().isReadRequired(getState())) {
        return readAndMergeRow(write, action, conflictCount);
      }
      replaceRow(write, action);
    }
    return CompletableFuture.completedFuture(write);
  }

  private CompletableFuture<RowWrite.Builder> readAndMergeRow(
      RowWrite.Builder write, RowAction.Write action, int conflictCount) {
    GetRowRequest request =
        createReadRequest(attempt, mutation.getFormat(), mutation.getKey()).toBuilder()
            .setSharedReservation(!action.readsValue())
            // A put that was too slow for the short reservation must not lose its row again.
            .setLongReservation(!action.readsValue() && conflictCount > 0)
            .build();
    // A write on a known revision would only give the other writers time to replace that revision.
    boolean reserves = reservable && !write.hasExpectedRevision();
    return clearUnknownOutcome(reserves ? table.reserveRow(request) : table.getRow(request))
        .thenApplyAsync(
            row -> {
              try {
                return mergeRow(write, action, row);
              } catch (RuntimeException refusal) {
                if (reserves) {
                  table.releaseRow(request);
                }
                throw refusal;
              }
            },
            applicationExecutor);
  }

  private static CompletableFuture<GetRowResponse> clearUnknownOutcome(
      CompletableFuture<GetRowResponse> read) {
    return read.exceptionally(
        error -> {
          // No write has been sent, so the outcome is known even after a timeout.
          throw new PhasegateException(
              PhasegateException.from(error).getFailure().toBuilder()
                  .clearOutcomeUnknown()
                  .build());
        });
  }

  private RowWrite.Builder replaceRow(RowWrite.Builder write, RowAction.Write action) {
    return write
        .setPut(action.encoder().encodeRow(getState(), null, metrics))
        .addAllReplaceableVersions(getReplaceableVersions())
        .setKeepResidualsAboveVersion(mutation.getFormat().getNewestVersion());
  }

  private RowWrite.Builder mergeRow(
      RowWrite.Builder write, RowAction.Write action, GetRowResponse row) {
    boolean hasHiddenFields = row.hasEnvelope() && !isReplaceable(row.getEnvelope());
    if (write.hasExpectedRevision()) {
      if (write.getExpectedRevision() != row.getRevision()) {
        // The commit is still sent, because an inbox marker takes precedence over CONFLICT.
        return write.setExpectedRevision(UNASSIGNED_REVISION);
      }
    } else if (!action.readsValue() && !hasHiddenFields) {
      return replaceRow(write, action);
    }
    Envelope previous = row.hasEnvelope() ? row.getEnvelope() : null;
    Envelope encoded = action.encoder().encodeRow(getState(), previous, metrics);
    if (hasHiddenFields) {
      encoded = encoded.toBuilder().setHiddenFieldsDigest(computeDigest(encoded)).build();
      if (!action.readsValue() && !write.hasExpectedRevision()) {
        write.setEquivalentDigest(computeDigest(row.getEnvelope()));
      }
    }
    return write
        .setPut(encoded)
        .setExpectedRevision(row.getRevision())
        .setPredictedDigest(row.getPredictedDigest());
  }

  /** Returns no bytes, which match no row, if a converter fails on {@code record}. */
  private ByteString computeDigest(Envelope record) {
    try {
      return mutation.getFormat().computeHiddenFieldsDigest(record, getState());
    } catch (PhasegateException conversionFailure) {
      return ByteString.EMPTY;
    }
  }

  private boolean isReplaceable(Envelope stored) {
    List<Integer> versions = getReplaceableVersions();
    return versions.contains(stored.getVersion())
        && stored.getResidualsList().stream()
            .allMatch(residual -> versions.contains(residual.getVersion()));
  }

  /** Returns the versions that have no live field which this build's type cannot represent. */
  private List<Integer> getReplaceableVersions() {
    Format<?> format = mutation.getFormat();
    return format.isReadRequired(getState())
        ? List.of(format.getNewestVersion())
        : format.getVersions();
  }

  private FormatState getState() {
    return attempt.getFormatState(mutation.getFormat().getName());
  }
}
