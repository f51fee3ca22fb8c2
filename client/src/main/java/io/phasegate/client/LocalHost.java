package io.phasegate.client;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Determines the address at which the coordinator can probe this process. */
final class LocalHost {
  private LocalHost() {}

  /** Returns the source address of the route to the first routable node. Sends no packet. */
  static String findSourceAddress(List<NodeConfig> nodes) {
    List<String> errors = new ArrayList<>();
    for (NodeConfig node : nodes) {
      try (DatagramSocket socket = new DatagramSocket()) {
        socket.connect(new InetSocketAddress(node.address().host(), node.address().port()));
        return socket.getLocalAddress().getHostAddress();
      } catch (IOException e) {
        errors.add(node.address() + ": " + e.getMessage());
      }
    }
    throw new PhasegateException(
        ErrorCode.INVALID_ARGUMENT,
        "advertisedHost must be set, because no coordinator node has a route: " + errors);
  }
}
