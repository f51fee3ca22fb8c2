package io.phasegate.internal.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.phasegate.protocol.Envelope;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CostSampleTest {
  @Test
  void measuresTheCompressionOfTheConvertedRecords() {
    Random random = new Random(1);
    CostSample sample =
        new CostSample(
            stored ->
                stored.toBuilder()
                    .setPayload(stored.getPayload().concat(stored.getPayload()))
                    .build());

    while (!sample.isFull()) {
      byte[] payload = new byte[200];
      random.nextBytes(payload);
      sample.addRecord(Envelope.newBuilder().setPayload(ByteString.copyFrom(payload)).build());
    }

    assertThat(sample.measureCompressionRatio()).isBetween(0.45, 0.6);
  }
}
