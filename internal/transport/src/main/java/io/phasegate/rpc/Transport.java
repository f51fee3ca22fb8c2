package io.phasegate.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.core.Internal;
import io.phasegate.core.config.Address;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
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

  /**
   * Returns a view whose channels have a thread of their own, so that a node's part in a step does
   * not wait for its clients' requests. It ends with this transport.
   */
  @Internal
  default Transport getControlTransport() {
    return this;
  }

  /** Serves {@code handlers}. An address other than loopback requires mutual TLS. */
  @Internal
  Listener listen(Address address, RpcHandlers handlers);

  /** Like {@link Peer#send} to each of {@code peers}, which this transport has accepted. */
  @Internal
  default <Q extends MessageLite> void sendToAll(
      List<Peer> peers, RpcMethod<Q, ?> method, Q message) {
    peers.forEach(peer -> peer.send(method, message));
  }

  /** Opens a probe port, with a large accept backlog, that answers with {@code sessionId}. */
  @Internal
  Listener listenForProbes(Address address, long sessionId);

  /** Connects to a probe port. The future never fails. */
  @Internal
  CompletableFuture<ProbeResult> probe(Address address, Duration timeout);

  /** Sets what later handshakes present and require. A transport without handshakes ignores it. */
  @Internal
  default void setIdentity(LocalIdentity identity) {}

  /** Returns what this process knows of the replicas' placement in the transport's cluster. */
  @Internal
  KnownPlacement getPlacement();

  @Override
  void close();
}
