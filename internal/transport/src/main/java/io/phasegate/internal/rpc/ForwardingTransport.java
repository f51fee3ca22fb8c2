package io.phasegate.internal.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.Address;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The base of a decorator that changes only how channels are opened. */
public abstract class ForwardingTransport implements Transport {
  protected final Transport delegate;

  protected ForwardingTransport(Transport delegate) {
    this.delegate = delegate;
  }

  @Override
  public Listener listen(Address address, RpcHandlers handlers) {
    return delegate.listen(address, handlers);
  }

  @Override
  public <Q extends MessageLite> void sendToAll(
      List<Peer> peers, RpcMethod<Q, ?> method, Q message) {
    delegate.sendToAll(peers, method, message);
  }

  @Override
  public Listener listenForProbes(Address address, long sessionId) {
    return delegate.listenForProbes(address, sessionId);
  }

  @Override
  public CompletableFuture<ProbeResult> probe(Address address, Duration timeout) {
    return delegate.probe(address, timeout);
  }

  @Override
  public void setIdentity(LocalIdentity identity) {
    delegate.setIdentity(identity);
  }

  @Override
  public KnownPlacement getPlacement() {
    return delegate.getPlacement();
  }
}
