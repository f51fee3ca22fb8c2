package io.phasegate.harness.servers;

import java.io.IOException;

/** An external store's server on a fixed loopback port. */
public interface StoreServer extends AutoCloseable {
  /** Returns the address in the form that the server's adapter accepts. */
  String getUri();

  /** Ends the server with SIGKILL. */
  void kill();

  /** Kills the server if it runs, then starts it with the same port and directory. */
  void restart() throws IOException, InterruptedException;

  @Override
  void close();
}
