package io.phasegate.rpc;

/** The identity in a certificate. A plaintext loopback connection has every role. */
public enum Role {
  APPLICATION,
  /** A table, queue or cache node. */
  NODE,
  /** A coordinator node: the only role that raises fences. */
  COORDINATOR,
  OPERATOR
}
