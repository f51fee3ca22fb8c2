package io.phasegate.harness.spec;

import java.nio.file.Path;
import java.util.Map;

/**
 * The launch specification of one application process, which reads it from a JSON file.
 *
 * @param name unique in the run; names the history files and the instance
 * @param processIndex unique in the run over all hosts, so that write IDs are unique
 * @param historyDirectory shared by all processes that use the same key slice
 * @param clockOffsetNanos the offset of the host's {@code HarnessClock}
 * @param releaseJar a workload jar; its file name without the extension is the build name
 * @param releaseParameters settings that the release defines
 */
public record ApplicationSpec(
    String name,
    int processIndex,
    Path clusterFile,
    Path historyDirectory,
    long clockOffsetNanos,
    long seed,
    Path releaseJar,
    Map<String, String> releaseParameters,
    String service,
    DataSpec data,
    Task task) {
  public static final int MAX_PROCESS_INDEX = (1 << 20) - 1;

  public ApplicationSpec {
    Ranges.checkRange("processIndex", processIndex, 0, MAX_PROCESS_INDEX);
  }
}
