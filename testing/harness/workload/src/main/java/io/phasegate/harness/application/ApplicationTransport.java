package io.phasegate.harness.application;

import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.rpc.Transport;
import java.util.List;
import java.util.function.Supplier;

/**
 * Gives the connections to the coordinator their own I/O threads. A JVM here holds the sessions of
 * hundreds of processes, and a step would otherwise run all their handlers ahead of its traffic.
 */
final class ApplicationTransport extends ForwardingTransport {
  private final Transport storeTransport;
  private final Transport coordinatorTransport;
  private final List<Address> coordinatorAddresses;

  ApplicationTransport(ClusterConfig cluster, Supplier<Transport> transportFactory) {
    this(cluster, transportFactory.get(), transportFactory.get());
  }

  private ApplicationTransport(
      ClusterConfig cluster, Transport storeTransport, Transport coordinatorTransport) {
    super(coordinatorTransport);
    this.storeTransport = storeTransport;
    this.coordinatorTransport = coordinatorTransport;
    coordinatorAddresses = cluster.coordinator().nodes().stream().map(NodeConfig::address).toList();
  }

  @Override
  public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
    return (coordinatorAddresses.contains(address) ? coordinatorTransport : storeTransport)
        .openChannel(address, pushHandlers);
  }

  @Override
  public void close() {
    storeTransport.close();
    coordinatorTransport.close();
  }
}
