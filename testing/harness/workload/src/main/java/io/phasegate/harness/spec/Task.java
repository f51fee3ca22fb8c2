package io.phasegate.harness.spec;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.phasegate.harness.history.Operation;
import java.util.List;

/**
 * What an application process does. Serve and Join run until stopped; the others exit when done.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(Task.Load.class),
  @JsonSubTypes.Type(Task.Serve.class),
  @JsonSubTypes.Type(Task.Join.class),
  @JsonSubTypes.Type(Task.Drain.class),
  @JsonSubTypes.Type(Task.Verify.class)
})
public sealed interface Task {
  /**
   * Writes every row, cache-only entry and backlog message of the slice, in batches.
   *
   * @param delayedMessageCount how many of each queue's messages are delayed by {@code delayMillis}
   * @param inFlightMessageCount how many are received with a visibility timeout of {@code
   *     delayMillis} and never acknowledged
   * @param deadLetterCount how many are dead-lettered
   * @param individualWrites whether to use ordinary puts, deletes and enqueues in place of batches
   */
  record Load(
      int threadCount,
      int delayedMessageCount,
      int inFlightMessageCount,
      int deadLetterCount,
      long delayMillis,
      boolean individualWrites)
      implements Task {}

  /**
   * Holds sessions and sends open-loop traffic.
   *
   * @param sendingSessionCount how many of the sessions send the traffic
   * @param separateSessions whether each session has its own stores, as a process has, and each
   *     sending session its own consumers
   * @param poolSize if positive, each session has a DataSource with up to this many connections,
   *     and enqueues in its transactions
   * @param churnPerSecond how often one of the other sessions is closed and a new one opened
   * @param backfillThreadCount conversion threads of this process; 0 opts out
   * @param warmupMillis how long the traffic ramps up before the process is ready. These operations
   *     are checked, but are not part of the latency figures.
   * @param staleWritesPerSecond the rate after {@link ProcessProtocol#START_STALE_WRITES}
   * @param maxInFlightCount the number of incomplete operations at which later ones wait
   */
  record Serve(
      int sessionCount,
      int sendingSessionCount,
      boolean separateSessions,
      int poolSize,
      double churnPerSecond,
      int backfillThreadCount,
      List<Traffic> traffic,
      long warmupMillis,
      double staleWritesPerSecond,
      int maxInFlightCount)
      implements Task {
    public Serve {
      Ranges.checkRange("maxInFlightCount", maxInFlightCount, 1, 10_000_000);
      Ranges.checkRange("sessionCount", sessionCount, 1, 100_000);
      Ranges.checkRange(
          "sendingSessionCount", sendingSessionCount, traffic.isEmpty() ? 0 : 1, sessionCount);
    }
  }

  /** One stream of operations of a process, with Poisson arrivals. */
  record Traffic(String dataset, Operation operation, double ratePerSecond) {
    public Traffic {
      Ranges.checkRange("ratePerSecond", ratePerSecond, 0, 10_000_000);
    }
  }

  /**
   * Holds no session until {@link ProcessProtocol#JOIN}. Then it tries to open one and, if it is
   * admitted, reads and writes for {@code holdMillis} and closes it. A refusal is not an error.
   */
  record Join(long holdMillis) implements Task {}

  /** Runs the handlers until every queue is empty, including delayed and in-flight messages. */
  record Drain(int concurrency, boolean replayDeadLetters) implements Task {}

  /**
   * Reads every row and cache-only entry of the slice, and the effect of every message that the
   * history directory shows as sent. Start it after the traffic has stopped.
   *
   * @param sampleInterval of the keys that no traffic wrote, one in this many is read
   * @param checksums whether it also scans its share of the shards, for the digests of all slices
   */
  record Verify(int threadCount, int sampleInterval, boolean checksums) implements Task {}
}
