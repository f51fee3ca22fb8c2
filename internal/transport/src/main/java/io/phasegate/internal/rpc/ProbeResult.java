package io.phasegate.internal.rpc;

/** What a connection attempt to a member's probe port showed. */
public sealed interface ProbeResult {
  /** A running member answered. */
  record Answered(long sessionId) implements ProbeResult {}

  /** The kernel accepted the connection, but no process answered before the timeout. */
  record Silent() implements ProbeResult {}

  /** The connection was refused, by the host or by a firewall. */
  record Refused() implements ProbeResult {}

  /**
   * The connection was neither accepted nor refused before the timeout, or was closed unanswered.
   */
  record Unreachable() implements ProbeResult {}
}
