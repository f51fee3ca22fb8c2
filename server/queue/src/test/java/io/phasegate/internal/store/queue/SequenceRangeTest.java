package io.phasegate.internal.store.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequenceRangeTest {
  @Test
  void matchesBitSetOnRandomRanges() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      BitSet accepted = new BitSet();
      List<Long> bounds = List.of();
      for (int step = 0; step < 20; step++) {
        int start = random.nextInt(50);
        int end = start + 1 + random.nextInt(6);
        SequenceRange range = new SequenceRange(start, end);

        assertThat(
                range.subtract(bounds).stream()
                    .flatMapToLong(part -> LongStream.range(part.start(), part.end()))
                    .toArray())
            .isEqualTo(
                IntStream.range(start, end)
                    .filter(index -> !accepted.get(index))
                    .asLongStream()
                    .toArray());

        accepted.set(start, end);
        bounds = range.addTo(bounds);
        assertThat(bounds)
            .isEqualTo(
                IntStream.range(0, 60)
                    .filter(index -> accepted.get(index) != (index > 0 && accepted.get(index - 1)))
                    .asLongStream()
                    .boxed()
                    .toList());
      }
    }
  }
}
