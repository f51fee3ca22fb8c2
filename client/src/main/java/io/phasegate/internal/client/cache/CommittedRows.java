package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;

/** A commit, from which replicas update their copies of its rows instead of dropping them. */
public record CommittedRows(CommitRequest request, CommitResponse response) {
  /** Makes replicas drop their entries. */
  public static final CommittedRows UNKNOWN =
      new CommittedRows(CommitRequest.getDefaultInstance(), CommitResponse.getDefaultInstance());

  EntryCommand.Builder createInvalidation(FleetState state, CacheKey key) {
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(EntryCommand.Kind.INVALIDATE)
            .setFormat(key.getFormat())
            .setKey(ByteString.copyFromUtf8(key.getKey()))
            .setRevision(response.getRevision());
    for (int index = 0; index < request.getWritesCount(); index++) {
      RowWrite write = request.getWrites(index);
      if (write.hasPut()
          && (response.getPutsStoredUnchanged() || response.containsMergedPuts(index))
          && isCopyOfRow(state, key, write)) {
        return command
            .setHeader(request.getHeader())
            .setEnvelope(response.getMergedPutsOrDefault(index, write.getPut()));
      }
    }
    return command.setHeader(RequestHeader.newBuilder().setClusterId(state.getCluster().getId()));
  }

  private static boolean isCopyOfRow(FleetState state, CacheKey key, RowWrite write) {
    if (!key.getFormat().equals(write.getFormat()) || !key.getKey().endsWith(write.getKey())) {
      return false;
    }
    for (CacheBinding binding : state.getCacheBindingsList()) {
      if (binding.getTableFormat().equals(write.getFormat())
          && binding.getCacheFormat().equals(write.getFormat())
          && key.getKey()
              .equals(BoundKeys.createCacheKey(state, binding.getKeyPrefix(), write.getKey()))) {
        return true;
      }
    }
    return false;
  }
}
