package io.phasegate.rpc;

import io.phasegate.protocol.StoreKind;

/** The identity in a certificate. A plaintext loopback connection has every role. */
public enum Role {
  APPLICATION,
  TABLE,
  QUEUE,
  CACHE,
  /** A relay's listener. A relay connects as an application. */
  RELAY,
  /** A coordinator node: the only role that raises fences. */
  COORDINATOR,
  OPERATOR;

  /** Returns the role of the nodes of a built-in store. */
  public static Role forStore(StoreKind kind) {
    return valueOf(kind.name());
  }

  public boolean isServer() {
    return this != APPLICATION && this != OPERATOR;
  }
}
