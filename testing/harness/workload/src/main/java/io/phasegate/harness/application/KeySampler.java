package io.phasegate.harness.application;

import io.phasegate.harness.spec.Ranges;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws the ordinals of a slice from a Zipf distribution. Not thread-safe. */
final class KeySampler {
  /** A prime above every key count, so multiplication permutes the ranks and scatters hot keys. */
  private static final long RANK_MULTIPLIER = 2_654_435_761L;

  private final int keyCount;
  private final DiscreteSampler ranks;

  KeySampler(int keyCount, double zipfExponent, long seed) {
    Ranges.checkRange("keyCount", keyCount, 1, Integer.MAX_VALUE);
    this.keyCount = keyCount;
    ranks =
        RejectionInversionZipfSampler.of(
            new SplittableRandom(seed)::nextLong, keyCount, zipfExponent);
  }

  long sampleOrdinal() {
    return ranks.sample() * RANK_MULTIPLIER % keyCount;
  }
}
