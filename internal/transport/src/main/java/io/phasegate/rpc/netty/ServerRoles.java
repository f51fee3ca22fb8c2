package io.phasegate.rpc.netty;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.KnownPlacement;
import io.phasegate.internal.protocol.NodePlacement;
import io.phasegate.internal.rpc.tls.TlsCredentials;
import io.phasegate.rpc.Role;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Keeps the certificate of one kind of node from answering as another kind. Thread-safe. */
final class ServerRoles {
  static final ServerRoles UNKNOWN = new ServerRoles(Map.of());

  private final Map<Address, Role> configuredRoles;

  private ServerRoles(Map<Address, Role> configuredRoles) {
    this.configuredRoles = configuredRoles;
  }

  static ServerRoles fromConfig(ClusterConfig cluster) {
    Map<Role, List<NodeConfig>> nodesByRole =
        new HashMap<>(
            Map.of(
                Role.COORDINATOR,
                cluster.coordinator().nodes(),
                Role.RELAY,
                cluster.relay().nodes()));
    cluster
        .stores()
        .forEach((kind, store) -> nodesByRole.put(Role.forStore(kind), store.listAllNodes()));
    Map<Address, Role> roles = new HashMap<>();
    nodesByRole.forEach((role, nodes) -> nodes.forEach(node -> roles.put(node.address(), role)));
    return new ServerRoles(roles);
  }

  /** Closes {@code channel} before its first request, if the handshake shows another role. */
  void verifyServer(Channel channel, SslHandler tls, Address address, KnownPlacement placement) {
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              try {
                if (handshake.isSuccess()) {
                  checkRole(
                      TlsCredentials.getPeerRole(tls.engine().getSession()), address, placement);
                }
              } catch (SSLHandshakeException | SSLPeerUnverifiedException e) {
                // A close that passed the TLS handler would first send the queued requests.
                channel.pipeline().context(tls).close();
                channel.pipeline().fireExceptionCaught(e);
              }
            });
  }

  /** A replaced cache node's address is in the fleet state, which the transport does not have. */
  private void checkRole(Role actualRole, Address address, KnownPlacement placement)
      throws SSLHandshakeException {
    Set<Role> expectedRoles = EnumSet.noneOf(Role.class);
    if (configuredRoles.containsKey(address)) {
      expectedRoles.add(configuredRoles.get(address));
    }
    for (NodePlacement node : placement.getEntries().getNodes()) {
      if (node.getAddress().equals(address.toString())) {
        expectedRoles.add(Role.forStore(node.getStore()));
      }
    }
    if (!expectedRoles.isEmpty() && !expectedRoles.contains(actualRole)) {
      throw new SSLHandshakeException(
          "the server has the certificate of role=%s, but the cluster gives its address to roles=%s"
              .formatted(actualRole, expectedRoles));
    }
  }
}
