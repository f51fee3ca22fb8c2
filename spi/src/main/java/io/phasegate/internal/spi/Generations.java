package io.phasegate.internal.spi;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.time.Duration;
import java.time.Instant;

/**
 * Each recovery from older state starts a generation. Its epochs, revisions and sequences are above
 * those of every earlier generation, including the ones that were lost.
 *
 * <p>A restore of the whole cluster leaves no record of the lost generations, so it can repeat
 * their numbers. The first generation after a recovery of the coordinator therefore gets a random
 * <em>lineage ID</em>, which later ones keep until the next such recovery.
 */
public final class Generations {
  private static final long EPOCHS_PER_GENERATION = 1_000_000;
  private static final int SEQUENCE_BITS = 48;
  private static final int DELIVERY_COUNT_BITS = 16;
  private static final long MAX_GENERATION = (Long.MAX_VALUE >> SEQUENCE_BITS) - 1;

  /** A counter may start this far into its generation, which leaves it as many values. */
  public static final long MAX_SEQUENCE_OFFSET = 1L << (SEQUENCE_BITS - 1);

  private static final long OFFSET_START_MILLIS =
      Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();
  private static final long SEQUENCES_PER_MILLISECOND = 128;

  /** Assumed to exceed the generations that only sessions remember after a restore. */
  private static final long SKIPPED_GENERATION_COUNT = 4;

  /** Assumed to be less than the mean interval between two steps. */
  private static final long MILLIS_PER_SKIPPED_EPOCH = 500;

  /** Bounds the generations that one recovery uses. */
  private static final long AGE_PERIOD_MILLIS = Duration.ofDays(60).toMillis();

  /**
   * The key of the lineage ID in {@code FleetState.recovery_ids}, which release 0.4.0 keeps too.
   */
  public static final String LINEAGE_KEY = "LINEAGE";

  private Generations() {}

  /** Returns 0 if no shard has been recovered since the start or recovery of the coordinator. */
  public static long getLineageId(FleetState state) {
    return state.getRecoveryIdsOrDefault(LINEAGE_KEY, 0);
  }

  /** Returns whether two lineage IDs are known and differ. */
  public static boolean areDifferentLineages(long firstId, long secondId) {
    return firstId != secondId && firstId != 0 && secondId != 0;
  }

  /**
   * Returns a number of 31 bits that tells the generation of {@code state} from any other, also
   * from one that a restore has lost. It has no order.
   */
  public static long getGenerationId(FleetState state) {
    return getGenerationId(state.getEpoch(), getLineageId(state));
  }

  /** Returns the result of {@link #getGenerationId(FleetState)} for the state of {@code header}. */
  public static long getGenerationId(RequestHeader header) {
    return getGenerationId(header.getEpoch(), header.getLineageId());
  }

  private static long getGenerationId(long epoch, long lineageId) {
    return (getGeneration(epoch) + lineageId) & Integer.MAX_VALUE;
  }

  /**
   * Returns the epoch at which a recovered coordinator continues after {@code knownEpoch}. It rises
   * with the {@code ageMillis} of the recovered state, so that a second restore of one backup
   * continues above the epochs that followed the first.
   */
  public static long getRecoveryEpoch(long knownEpoch, long ageMillis) {
    long skippedCount = Math.max(0, ageMillis) % AGE_PERIOD_MILLIS / MILLIS_PER_SKIPPED_EPOCH;
    long maxOffset = EPOCHS_PER_GENERATION / 2;
    return getFirstEpoch(
            getGeneration(knownEpoch) + SKIPPED_GENERATION_COUNT + skippedCount / maxOffset)
        + skippedCount % maxOffset;
  }

  public static long getGeneration(long epoch) {
    return epoch / EPOCHS_PER_GENERATION;
  }

  /** Returns the generation in which a shard with {@code sequence} was last recovered, or 0. */
  public static long getSequenceGeneration(long sequence) {
    return sequence >> SEQUENCE_BITS;
  }

  /** Throws LIMIT_EXCEEDED if the sequences of {@code generation} would overflow. */
  public static long getFirstEpoch(long generation) {
    Limits.checkSize("generation", generation, MAX_GENERATION);
    return generation * EPOCHS_PER_GENERATION;
  }

  /** Returns a count above every delivery count from before {@code sequenceFloor}'s generation. */
  public static int getDeliveryCountFloor(long sequenceFloor) {
    return (int) (sequenceFloor >> SEQUENCE_BITS) << DELIVERY_COUNT_BITS;
  }

  /** Returns whether a recovered shard has raised {@code deliveryCount} to its floor. */
  public static boolean isAboveLostDeliveries(int deliveryCount) {
    return deliveryCount >> DELIVERY_COUNT_BITS > 0;
  }

  /** Returns an offset within a generation that rises with {@code wallClockMillis} until 2059. */
  public static long getSequenceOffset(long wallClockMillis) {
    long elapsedMillis = Math.max(wallClockMillis, OFFSET_START_MILLIS) - OFFSET_START_MILLIS;
    return Math.min(elapsedMillis, MAX_SEQUENCE_OFFSET / SEQUENCES_PER_MILLISECOND)
        * SEQUENCES_PER_MILLISECOND;
  }

  /** Returns a number above every revision and sequence of a generation before {@code epoch}'s. */
  public static long getSequenceFloor(long epoch) {
    return getGeneration(epoch) << SEQUENCE_BITS;
  }
}
