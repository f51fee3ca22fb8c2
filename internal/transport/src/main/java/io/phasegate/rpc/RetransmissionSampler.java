package io.phasegate.rpc;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures the TCP retransmissions of this process's network namespace, from Linux's counters.
 * Thread-safe.
 */
final class RetransmissionSampler {
  /** Among fewer segments, one retransmission to a stopped machine would look like packet loss. */
  private static final int MIN_SEGMENT_COUNT = 200;

  private final Path countersFile;
  private long previousSentCount;
  private long previousRetransmittedCount;
  private double ratio;

  RetransmissionSampler(Path countersFile) {
    this.countersFile = countersFile;
  }

  /**
   * Returns the ratio of the latest period with enough segments, or 0 if the file is unreadable.
   */
  synchronized double sampleRatio() {
    List<List<String>> rows;
    try {
      rows =
          Files.readAllLines(countersFile).stream()
              .filter(line -> line.startsWith("Tcp:"))
              .map(line -> List.of(line.split(" ")))
              .toList();
    } catch (IOException e) {
      return 0;
    }
    long retransmittedCount = getCounter(rows, "RetransSegs");
    long sentCount = getCounter(rows, "OutSegs") + retransmittedCount;
    if (sentCount - previousSentCount >= MIN_SEGMENT_COUNT) {
      ratio =
          (double) (retransmittedCount - previousRetransmittedCount)
              / (double) (sentCount - previousSentCount);
      previousSentCount = sentCount;
      previousRetransmittedCount = retransmittedCount;
    }
    return ratio;
  }

  /** Reads a counter from a row of names and a row of values, or returns 0 without those rows. */
  private static long getCounter(List<List<String>> rows, String name) {
    return rows.size() < 2 ? 0 : Long.parseLong(rows.get(1).get(rows.get(0).indexOf(name)));
  }
}
