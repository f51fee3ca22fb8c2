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
  void listsExactlyTheSettledSequences() {
    for (int round = 0; round < 2_000; round++) {
      InboxWatermark watermark = generateWatermark();

      assertThat(
              InboxWatermarks.listRanges(watermark).stream()
                  .flatMapToLong(range -> LongStream.range(range.getStart(), range.getEnd()))
                  .toArray())
          .containsExactly(
              LongStream.rangeClosed(0, SEQUENCE_LIMIT)
                  .filter(sequence -> declaresSettled(watermark, sequence))
                  .toArray());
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
