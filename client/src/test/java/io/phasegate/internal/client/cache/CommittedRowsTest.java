package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.phasegate.protocol.CacheBinding;
import io.phasegate.protocol.CacheKey;
import io.phasegate.protocol.CommitRequest;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RowWrite;
import java.lang.management.ManagementFactory;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CommittedRowsTest {
  private static final int ROW_COUNT = 10_000;

  /** A search of the writes for each key would create a cache key for each pair: gigabytes. */
  private static final long MAX_ALLOCATED_BYTES = 200L << 20;

  @Test
  void findsCopyOfEachRowWithoutSearchingAllWrites() {
    FleetState state =
        FleetState.newBuilder()
            .addCacheBindings(
                CacheBinding.newBuilder()
                    .setTableFormat("row")
                    .setCacheFormat("row")
                    .setKeyPrefix("copy:"))
            .build();
    CommitRequest.Builder request = CommitRequest.newBuilder();
    for (int index = 1; index <= ROW_COUNT; index++) {
      request.addWrites(
          RowWrite.newBuilder()
              .setFormat("row")
              .setKey("key-" + index)
              .setPut(Envelope.newBuilder().setVersion(index)));
    }
    CommittedRows rows =
        new CommittedRows(
            request.build(), CommitResponse.newBuilder().setPutsStoredUnchanged(true).build());
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    Function<CacheKey, EntryCommand.Builder> commands = rows.prepareInvalidations(state);
    for (int index = 1; index <= ROW_COUNT; index++) {
      CacheKey key = CacheKey.newBuilder().setFormat("row").setKey("copy:key-" + index).build();
      assertThat(commands.apply(key).getEnvelope().getVersion()).isEqualTo(index);
    }

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(MAX_ALLOCATED_BYTES);
  }
}
