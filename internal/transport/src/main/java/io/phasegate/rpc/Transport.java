package io.phasegate.rpc;

import io.phasegate.core.Internal;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The network access of one process. Thread-safe; several sessions may share one. The methods that
 * open a port block briefly, so an I/O thread must not call them.
 */
public interface Transport extends AutoCloseable {
  /** Creates a channel with its own connection. {@code pushHandlers} serve {@link Peer#send}. */
  @Internal
  RpcChannel openChannel(Address address, RpcHandlers pushHandlers);

  @Internal
  default RpcChannel openChannel(Address address) {
    return openChannel(address, new RpcHandlers());
  }

  /** Serves {@code handlers}. An address other than loopback requires mutual TLS. */
  @Internal
  Listener listen(Address address, RpcHandlers handlers);

  /** Opens a probe port, with a large accept backlog, that answers with {@code sessionId}. */
  @Internal
  Listener listenForProbes(Address address, long sessionId);

  /** Connects to a probe port. The future never fails. */
  @Internal
  CompletableFuture<ProbeResult> probe(Address address, Duration timeout);

  /** Sets what later handshakes present and require. A transport without handshakes ignores it. */
  @Internal
  default void setIdentity(LocalIdentity identity) {}

  @Override
  void close();
}
