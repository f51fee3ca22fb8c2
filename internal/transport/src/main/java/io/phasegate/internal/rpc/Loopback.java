package io.phasegate.internal.rpc;

import io.netty.util.NetUtil;
import io.phasegate.core.config.Address;
import java.net.InetAddress;

/** Identifies the addresses that may be used without TLS. */
public final class Loopback {
  private Loopback() {}

  /** Returns whether the host is {@code localhost} or a loopback IP address. Resolves no name. */
  public static boolean isLoopback(Address address) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    return literal == null
        ? address.host().equalsIgnoreCase("localhost")
        : literal.isLoopbackAddress();
  }
}
