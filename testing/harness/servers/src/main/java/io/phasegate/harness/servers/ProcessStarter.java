package io.phasegate.harness.servers;

import java.io.IOException;

/** Starts a server's process, so that a supervisor can own it. */
@FunctionalInterface
public interface ProcessStarter {
  Process startProcess(ProcessBuilder builder) throws IOException;
}
