package io.phasegate.internal.coordinator.state;

import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.ReplacedServer;
import java.util.List;
import java.util.stream.IntStream;

/** Bounds the list of replaced servers, which is part of every state that the fleet receives. */
final class ReplacedServers {
  private static final int MAX_SERVER_COUNT_PER_STORE = 16;

  private ReplacedServers() {}

  /** Beyond the limit, the oldest two become one that matches each server that they matched. */
  static void addServer(FleetState.Builder state, ReplacedServer server) {
    state.addReplacedServers(server);
    List<Integer> indexes =
        IntStream.range(0, state.getReplacedServersCount())
            .filter(index -> state.getReplacedServers(index).getStore().equals(server.getStore()))
            .boxed()
            .toList();
    if (indexes.size() > MAX_SERVER_COUNT_PER_STORE) {
      ReplacedServer.Builder second = state.getReplacedServersBuilder(indexes.get(1));
      second.setHeartbeatCount(
          Math.min(
              second.getHeartbeatCount(),
              state.getReplacedServers(indexes.get(0)).getHeartbeatCount()));
      state.removeReplacedServers(indexes.get(0));
    }
  }
}
