package io.phasegate.harness.process;

import io.phasegate.harness.spec.KeySlice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Where the instances of a run are, and what connects them. An instance is named like table-1. */
public interface Network {
  /** Returns the IP address or host name of {@code instance}. */
  String getHost(String instance);

  /** Returns whether this runner starts the processes of {@code instance}. */
  boolean isLocal(String instance);

  /** Returns the keys that this runner's application processes use. */
  KeySlice getSlice();

  /** Returns the directory of the certificates, or empty if the network needs no TLS. */
  Optional<Path> getTlsDirectory();

  /** Returns the command that runs {@code command} at the address of {@code instance}. */
  List<String> wrapCommand(String instance, List<String> command);

  /** Replaces all packet filters atomically. */
  void setFilters(List<PacketFilter> filters) throws IOException, InterruptedException;

  /**
   * Drops {@code percent} of the packets that {@code instance} sends, in place of any earlier loss.
   */
  default void setPacketLoss(String instance, int percent)
      throws IOException, InterruptedException {
    throw new RunFailure("packet loss requires `network: namespaces`");
  }

  default Machines getMachines() {
    return Machines.SINGLE;
  }
}
