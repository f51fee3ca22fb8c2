package io.phasegate.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.protocol.InboxWatermark;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InboxWatermarksTest {
  private static final int SEQUENCE_LIMIT = 12;

  private final Random random = new Random(1);

  @Test
  void mergeSettlesExactlyWhatEitherWatermarkSettles() {
    for (int round = 0; round < 2_000; round++) {
      InboxWatermark stored = generateWatermark();
      InboxWatermark reported = generateWatermark();

      InboxWatermark merged = InboxWatermarks.merge(stored, reported);

      assertThat(merged.getUnsettledSequencesList()).isSorted().doesNotHaveDuplicates();
      for (long sequence = 0; sequence <= SEQUENCE_LIMIT; sequence++) {
        assertThat(InboxWatermarks.isSettled(merged, sequence))
            .isEqualTo(declaresSettled(stored, sequence) || declaresSettled(reported, sequence));
      }
    }
  }

  private static boolean declaresSettled(InboxWatermark watermark, long sequence) {
    return sequence < watermark.getSettledBelow()
        && !watermark.getUnsettledSequencesList().contains(sequence);
  }

  private InboxWatermark generateWatermark() {
    return InboxWatermark.newBuilder()
        .setSettledBelow(random.nextInt(SEQUENCE_LIMIT))
        .addAllUnsettledSequences(
            LongStream.range(0, SEQUENCE_LIMIT)
                .filter(sequence -> random.nextBoolean())
                .boxed()
                .toList())
        .build();
  }
}
