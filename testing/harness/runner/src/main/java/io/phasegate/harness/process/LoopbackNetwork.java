package io.phasegate.harness.process;

import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** All instances on the loopback interface, with no packet filters. */
public final class LoopbackNetwork implements Network {
  private final String host = selectHost();

  /**
   * Selects an address of 127.0.0.0/8 from the process ID, so that concurrent runs can use the same
   * ports. Some operating systems have only 127.0.0.1.
   */
  private static String selectHost() {
    long pid = ProcessHandle.current().pid();
    String candidate =
        "127.%d.%d.%d".formatted(1 + ((pid >> 16) & 127), (pid >> 8) & 255, pid & 255);
    try {
      new ServerSocket(0, 1, InetAddress.getByName(candidate)).close();
      return candidate;
    } catch (IOException e) {
      return "127.0.0.1";
    }
  }

  @Override
  public String getHost(String instance) {
    return host;
  }

  @Override
  public boolean isLocal(String instance) {
    return true;
  }

  @Override
  public KeySlice getSlice() {
    return KeySlice.ALL;
  }

  @Override
  public Optional<Path> getTlsDirectory() {
    return Optional.empty();
  }

  @Override
  public List<String> wrapCommand(String instance, List<String> command) {
    return command;
  }

  @Override
  public void setFilters(List<PacketFilter> filters) {
    throw new RunFailure("a partition requires `network: namespaces`");
  }
}
