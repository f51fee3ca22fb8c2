package io.phasegate.store.conformance;

import static io.phasegate.store.conformance.StoreFixtures.FORMAT;
import static io.phasegate.store.conformance.StoreFixtures.createHeader;

import io.phasegate.core.store.TableStore;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.LoadRowsRequest;
import io.phasegate.protocol.Row;
import io.phasegate.protocol.RowWrite;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Builds the requests of table tests. */
public final class TableFixtures {
  private TableFixtures() {}

  public static RowWrite.Builder createPut(String key, Envelope envelope) {
    return RowWrite.newBuilder().setFormat(FORMAT).setKey(key).setPut(envelope);
  }

  public static RowWrite.Builder createDelete(String key) {
    return RowWrite.newBuilder()
        .setFormat(FORMAT)
        .setKey(key)
        .setDelete(Empty.getDefaultInstance());
  }

  /** Returns a commit of {@code write} on the shard of its key. */
  public static CommitRequest.Builder createCommit(
      TableStore table, long epoch, RowWrite.Builder write) {
    return CommitRequest.newBuilder()
        .setHeader(createHeader(epoch))
        .setShard(table.getShard(write.getKey()))
        .addWrites(write)
        .addAllReadableResultVersions(List.of(1, 2));
  }

  /** Returns a read by a process that decodes versions 1 and 2. */
  public static GetRowRequest.Builder createGet(long epoch, String key) {
    return GetRowRequest.newBuilder()
        .setHeader(createHeader(epoch))
        .setFormat(FORMAT)
        .setKey(key)
        .addAllReadableVersions(List.of(1, 2));
  }

  /** Returns one bulk load per shard, which together store {@code envelope} under each key. */
  public static List<LoadRowsRequest> createLoads(
      TableStore table, long epoch, List<String> keys, Envelope envelope) {
    Map<Integer, LoadRowsRequest.Builder> loads = new TreeMap<>();
    for (String key : keys) {
      loads
          .computeIfAbsent(
              table.getShard(key),
              shard ->
                  LoadRowsRequest.newBuilder()
                      .setHeader(createHeader(epoch))
                      .setShard(shard)
                      .setFormat(FORMAT))
          .addRows(Row.newBuilder().setKey(key).setEnvelope(envelope));
    }
    return loads.values().stream().map(LoadRowsRequest.Builder::build).toList();
  }

  public static List<String> createKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> "key-" + index).toList();
  }
}
