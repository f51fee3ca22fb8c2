package io.phasegate.internal.rpc;

import io.phasegate.core.config.Address;

/** A bound server socket. */
public interface Listener extends AutoCloseable {
  /** Returns the bound address, with the assigned port if port 0 was requested. */
  Address getAddress();

  /** Identifies the network stack that has the socket; empty if the system has no such ID. */
  default String getNetworkId() {
    return "";
  }

  /** For a probe port, returns a port of the same host that refuses connections; otherwise 0. */
  default int getClosedPort() {
    return 0;
  }

  /** Closes the socket and its accepted connections. */
  @Override
  void close();
}
