package io.phasegate.internal.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.store.replicated.storage.MemoryStorage;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.simulator.SimulatedDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ConversionWarmUpTest {
  @Test
  void convertsEveryUnchangedRecordAndWritesNoFile() {
    ShardOperations operations =
        new ShardOperations(new RpcHandlers(), null, null, Runnable::run, null);
    operations.addFencedStoreOperations(
        new ShardLogic() {
          @Override
          public void addOperations(ShardOperations unused) {}

          @Override
          public String describeLocator(
              ShardTransaction transaction, String format, ByteString locator) {
            return "";
          }

          @Override
          public void onRecordRepaired(ShardTransaction transaction, RepairRecordRequest request) {}
        });
    SimulatedDisk disk = new SimulatedDisk();
    Path directory = Path.of("/scratch");

    int convertedCount =
        new ConversionWarmUp(new MemoryStorage(disk, directory), operations.getCommandHandlers())
            .convertBatches();

    assertThat(convertedCount)
        .isEqualTo(
            ConversionWarmUp.BATCH_COUNT * (ConversionWarmUp.RECORD_COUNT - 1)
                + ConversionWarmUp.STAGED_COPY_COUNT * ConversionWarmUp.RECORD_COUNT);
    assertThat(disk.exists(directory)).isFalse();
  }
}
