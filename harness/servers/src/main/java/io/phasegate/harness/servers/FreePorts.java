package io.phasegate.harness.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Chooses the ports of servers. */
final class FreePorts {
  private FreePorts() {}

  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
