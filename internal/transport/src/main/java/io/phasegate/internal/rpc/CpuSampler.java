package io.phasegate.internal.rpc;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures the processors that this process may use, from Linux's /proc. Thread-safe. */
public final class CpuSampler {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";
  private static final Pattern PROCESSOR_LINE = Pattern.compile("cpu([0-9]+) (.*)");
  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;

  /** The later columns, the time of guests, are also part of the first two. */
  private static final int COLUMN_COUNT = 8;

  private final Path procDirectory;
  private long previousTotalTicks;
  private long previousIdleTicks;

  public CpuSampler() {
    this(Path.of("/proc"));
  }

  CpuSampler(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the busy share since the previous call or the boot, or 0 if /proc is unreadable. */
  public synchronized double sampleUtilization() {
    long totalTicks = 0;
    long idleTicks = 0;
    try {
      BigInteger affinityMask = readAffinityMask();
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        Matcher matcher = PROCESSOR_LINE.matcher(line);
        if (matcher.matches() && affinityMask.testBit(Integer.parseInt(matcher.group(1)))) {
          long[] ticks =
              Stream.of(matcher.group(2).split(" ")).mapToLong(Long::parseLong).toArray();
          totalTicks += LongStream.of(ticks).limit(COLUMN_COUNT).sum();
          idleTicks += ticks[IDLE_COLUMN] + ticks[IO_WAIT_COLUMN];
        }
      }
    } catch (IOException e) {
      return 0;
    }
    long elapsedTicks = totalTicks - previousTotalTicks;
    long busyTicks = elapsedTicks - (idleTicks - previousIdleTicks);
    previousTotalTicks = totalTicks;
    previousIdleTicks = idleTicks;
    return elapsedTicks <= 0 ? 0 : (double) busyTicks / elapsedTicks;
  }

  /** Returns the number of measured processors, which a container's CPU quota does not lower. */
  public int countProcessors() {
    try {
      BigInteger affinityMask = readAffinityMask();
      // The mask also has bits for processors that are offline.
      return (int)
          Math.max(
              1,
              Files.readAllLines(procDirectory.resolve("stat")).stream()
                  .map(PROCESSOR_LINE::matcher)
                  .filter(
                      matcher ->
                          matcher.matches()
                              && affinityMask.testBit(Integer.parseInt(matcher.group(1))))
                  .count());
    } catch (IOException e) {
      return Runtime.getRuntime().availableProcessors();
    }
  }

  private BigInteger readAffinityMask() throws IOException {
    return Files.readAllLines(procDirectory.resolve("self/status")).stream()
        .filter(line -> line.startsWith(AFFINITY_PREFIX))
        .map(
            line ->
                new BigInteger(
                    line.substring(AFFINITY_PREFIX.length()).strip().replace(",", ""), 16))
        .findFirst()
        .orElse(BigInteger.ZERO);
  }
}
