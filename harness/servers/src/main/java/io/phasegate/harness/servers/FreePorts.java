package io.phasegate.harness.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Ports for servers whose address must be known before they start. */
public final class FreePorts {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final Set<Integer> ALLOCATED_PORTS = ConcurrentHashMap.newKeySet();

  private FreePorts() {}

  /** Returns a loopback port that is free now, and that no earlier call in this JVM returned. */
  public static int allocatePort() throws IOException {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        if (ALLOCATED_PORTS.add(socket.getLocalPort())) {
          return socket.getLocalPort();
        }
      }
    }
    throw new IOException("found no unallocated port in attemptCount=" + MAX_ATTEMPT_COUNT);
  }
}
