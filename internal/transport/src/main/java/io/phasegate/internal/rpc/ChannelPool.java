package io.phasegate.internal.rpc;

import io.phasegate.core.config.Address;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.rpc.Transport;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Shares one channel per address. Thread-safe. */
public final class ChannelPool implements AutoCloseable {
  private final Transport transport;
  private final Map<Address, RpcChannel> channels = new ConcurrentHashMap<>();

  public ChannelPool(Transport transport) {
    this.transport = transport;
  }

  public RpcChannel getChannel(Address address) {
    return channels.computeIfAbsent(address, transport::openChannel);
  }

  public KnownPlacement getPlacement() {
    return transport.getPlacement();
  }

  @Override
  public void close() {
    channels.values().forEach(RpcChannel::close);
  }
}
