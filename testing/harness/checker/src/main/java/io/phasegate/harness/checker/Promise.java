package io.phasegate.harness.checker;

/** The guarantees that a run is checked against. */
public enum Promise {
  /** No process receives a record that it cannot decode. */
  P1,
  /** Acknowledged writes and enqueued messages survive, field by field. */
  P2,
  /** Each message's effect is applied exactly once. */
  P3,
  /** Writes with a stale epoch are refused. */
  P4,
  /** A cache read never returns a value that an acknowledged table write has replaced. */
  P5,
  /** An upgrade does not advance under a partition. */
  P6,
  /** A phase starts only after every live process has confirmed it. */
  P7,
  /** A healthy process sees no error. */
  P8
}
