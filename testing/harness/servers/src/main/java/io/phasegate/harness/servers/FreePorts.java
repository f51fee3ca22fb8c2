package io.phasegate.harness.servers;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/** Ports for servers whose address must be known before they start. */
public final class FreePorts {
  private static final int MIN_PORT = 20_000;

  /** The kernel can give a port from here on to any connection, before its server has started. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_ATTEMPT_COUNT = 100;

  /** A UDP socket reserves its port number among all JVMs, and leaves the TCP port free. */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private FreePorts() {}

  /** Returns a free loopback port that no other call returns until this JVM exits. */
  public static int allocatePort() throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, FIRST_EPHEMERAL_PORT);
      try {
        RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
        return port;
      } catch (BindException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new IOException("found no free port in attemptCount=" + attemptCount, e);
        }
      }
    }
  }
}
