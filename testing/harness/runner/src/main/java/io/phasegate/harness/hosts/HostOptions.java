package io.phasegate.harness.hosts;

import java.nio.file.Path;

/**
 * One host's part in a run.
 *
 * @param index the host's zero-based position in the host list
 * @param recovering whether the machine was lost during the run, and only restarts its nodes
 */
public record HostOptions(int index, Path tlsDirectory, Path workDirectory, boolean recovering) {
  /** Returns the directory of the nodes' data, which outlives a runner that is killed. */
  public Path getDataDirectory() {
    return workDirectory.toAbsolutePath().resolve("phasegate-host-" + index);
  }
}
