package io.phasegate.internal.rpc;

import com.google.protobuf.MessageLite;
import io.phasegate.rpc.Role;

/** The other end of one connection. Thread-safe; equal only to itself. */
public interface Peer {
  /** Sends a message with no response. It is dropped if the connection is closed or congested. */
  <Q extends MessageLite> void send(RpcMethod<Q, ?> method, Q message);

  boolean hasRole(Role role);

  /** Runs {@code listener} once when the connection closes, or at once if it is closed. */
  void addCloseListener(Runnable listener);

  /**
   * Returns whether the remote process ended the connection with a FIN. False while the connection
   * is open, and after a reset or a timeout, which a firewall can cause.
   */
  boolean isClosedByRemoteProcess();
}
