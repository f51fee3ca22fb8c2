package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.internal.spi.BoundKeys;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.RowWrite;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A commit, from which replicas update their copies of its rows instead of dropping them. */
public record CommittedRows(CommitRequest request, CommitResponse response) {
  /** Makes replicas drop their entries. */
  public static final CommittedRows UNKNOWN =
      new CommittedRows(CommitRequest.getDefaultInstance(), CommitResponse.getDefaultInstance());

  /** Returns the function that creates the command for a key. */
  Function<CacheKey, EntryCommand.Builder> prepareInvalidations(FleetState state) {
    Map<CacheKey, Envelope> copiesByKey = listCopies(state);
    return key -> createInvalidation(state, key, copiesByKey.get(key));
  }

  private EntryCommand.Builder createInvalidation(
      FleetState state, CacheKey key, @Nullable Envelope copy) {
    EntryCommand.Builder command =
        EntryCommand.newBuilder()
            .setKind(EntryCommand.Kind.INVALIDATE)
            .setFormat(key.getFormat())
            .setKey(ByteString.copyFromUtf8(key.getKey()))
            .setRevision(response.getRevision());
    return copy == null
        ? command.setHeader(RequestHeader.newBuilder().setClusterId(state.getCluster().getId()))
        : command.setHeader(request.getHeader()).setEnvelope(copy);
  }

  /** Returns the stored rows, by the keys of the entries that copy them. */
  private Map<CacheKey, Envelope> listCopies(FleetState state) {
    Map<CacheKey, Envelope> copiesByKey = new HashMap<>();
    for (int index = 0; index < request.getWritesCount(); index++) {
      RowWrite write = request.getWrites(index);
      if (!write.hasPut()
          || !(response.getPutsStoredUnchanged() || response.containsMergedPuts(index))) {
        continue;
      }
      for (CacheBinding binding : state.getCacheBindingsList()) {
        if (binding.getTableFormat().equals(write.getFormat())
            && binding.getCacheFormat().equals(write.getFormat())) {
          copiesByKey.put(
              CacheKey.newBuilder()
                  .setFormat(write.getFormat())
                  .setKey(BoundKeys.createCacheKey(state, binding.getKeyPrefix(), write.getKey()))
                  .build(),
              response.getMergedPutsOrDefault(index, write.getPut()));
        }
      }
    }
    return copiesByKey;
  }
}
