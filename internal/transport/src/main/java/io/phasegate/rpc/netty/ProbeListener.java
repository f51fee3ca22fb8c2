package io.phasegate.rpc.netty;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.Listener;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A probe port, and a socket that is bound but does not listen, so that its port stays closed. */
final class ProbeListener implements Listener {
  private final Listener probePort;
  private final Socket unusedSocket = new Socket();

  private ProbeListener(Listener probePort) {
    this.probePort = probePort;
  }

  /** Takes ownership of {@code probePort}. */
  static Listener reserveClosedPort(Listener probePort) {
    ProbeListener listener = new ProbeListener(probePort);
    String host = probePort.getAddress().host();
    try {
      listener.unusedSocket.bind(new InetSocketAddress(host, 0));
    } catch (IOException e) {
      listener.close();
      throw new PhasegateException(
          ErrorCode.UNAVAILABLE, "cannot bind a port of host=" + host + ": " + e);
    }
    return listener;
  }

  @Override
  public Address getAddress() {
    return probePort.getAddress();
  }

  @Override
  public String getNetworkId() {
    return NetworkNamespace.ID;
  }

  @Override
  public int getClosedPort() {
    return unusedSocket.getLocalPort();
  }

  @Override
  public void close() {
    probePort.close();
    try {
      unusedSocket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
