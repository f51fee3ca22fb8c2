package io.phasegate.core.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CodecWarmupTest {
  private final CodecWarmup warmup = new CodecWarmup();
  private int decodeCount;

  private final Codec<ByteString> codec =
      new Codec<>() {
        @Override
        public ByteString encode(ByteString value) {
          return value;
        }

        @Override
        public ByteString decode(ByteString payload) throws IOException {
          decodeCount++;
          if (payload.isEmpty()) {
            throw new IOException("payload is empty");
          }
          return payload;
        }
      };

  @Test
  void stopsAfterFourMebibytes() {
    runRepeatedly(ByteString.copyFrom(new byte[1 << 20]));
    assertThat(decodeCount).isEqualTo(4);
  }

  @Test
  void stopsWithoutThrowingAfterTheCodecFails() {
    runRepeatedly(ByteString.EMPTY);
    assertThat(decodeCount).isEqualTo(1);
  }

  private void runRepeatedly(ByteString value) {
    for (int index = 0; index < 10; index++) {
      warmup.runCodec(codec, value);
    }
  }
}
