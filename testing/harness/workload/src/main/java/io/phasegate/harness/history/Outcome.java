package io.phasegate.harness.history;

/** How an operation ended. Histories store the ordinal. */
public enum Outcome {
  /** The process ended before it received a response. */
  PENDING,
  /** An acknowledged write, or a read that returned a value or a miss. */
  OK,
  /** The operation had no effect. */
  REFUSED,
  /** The operation may have taken effect, or still may. */
  UNKNOWN,
  /** A read returned a value whose fields differ from what its write IDs generate. */
  CORRUPT
}
