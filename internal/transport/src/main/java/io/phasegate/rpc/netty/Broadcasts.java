package io.phasegate.rpc.netty;

import io.netty.channel.EventLoop;
import io.phasegate.internal.rpc.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends one frame to many connections, with one task for each I/O thread. */
final class Broadcasts {
  private Broadcasts() {}

  static void sendFrame(List<Peer> peers, Frame frame) {
    Map<EventLoop, List<Connection>> connectionsByLoop = new HashMap<>();
    for (Peer peer : peers) {
      Connection connection = (Connection) peer;
      connectionsByLoop
          .computeIfAbsent(connection.channel.eventLoop(), unused -> new ArrayList<>())
          .add(connection);
    }
    connectionsByLoop.forEach(
        (loop, connections) ->
            NettyTransport.submitTask(loop, () -> writeFrame(connections, frame)));
  }

  /**
   * Flushes each connection at once, so that they reuse one buffer and the first receivers start.
   */
  private static void writeFrame(List<Connection> connections, Frame frame) {
    for (Connection connection : connections) {
      connection.sendOneWay(frame);
      connection.writer.flush();
    }
  }
}
