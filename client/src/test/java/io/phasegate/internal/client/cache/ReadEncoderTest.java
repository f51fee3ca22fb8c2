package io.phasegate.internal.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadEncoderTest {
  record Login(long userId) {}

  private static final Format<Login> FORMAT = Format.define("login", 3, JsonCodec.of(Login.class));

  @Test
  void encodesSameBytesAsGeneratedCodeInEachEpoch() {
    ReadEncoder encoder = new ReadEncoder(FORMAT);
    for (int epoch = 0; epoch < 3; epoch++) {
      Attempt attempt =
          new Attempt(
              FleetState.newBuilder()
                  .setCacheReplicaMap(
                      CacheReplicaMap.newBuilder()
                          .setGeneration(epoch)
                          .setSealed(epoch == 1)
                          .setReplacedNodeId("cache-1"))
                  .build(),
              RequestHeader.newBuilder().setEpoch(epoch).setSessionId(7).build());
      for (String key : List.of("key", "é".repeat(300))) {
        EntryBatch expected =
            EntryBatch.newBuilder()
                .setShard(epoch)
                .addCommands(
                    CacheQuorum.createCommand(EntryCommand.Kind.READ, attempt, FORMAT, key))
                .build();

        assertThat(EncodedCommand.encodeBatch(epoch, List.of(encoder.encodeRead(attempt, key))))
            .isEqualTo(expected.toByteArray());
      }
    }
  }
}
