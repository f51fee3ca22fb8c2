package io.phasegate.harness.audit;

import io.phasegate.harness.audit.Build.Value;

/**
 * An application's call or an operator's observation. Times come from {@link System#nanoTime},
 * which all JVMs of one Linux host share.
 *
 * @param token the unique value that a write sends; empty for other calls
 */
record Event(
    String process,
    long sequence,
    Build build,
    Kind kind,
    String key,
    String token,
    long startNanos,
    long endNanos,
    Outcome outcome) {
  /** The key of an UNHEALTHY interval that applies to every process. */
  static final String ALL_PROCESSES = "*";

  enum Kind {
    UPDATE,
    CONDITIONAL_PUT,
    STEP,
    LOG_READ,
    CACHED_LOG_READ,
    PUT,
    DELETE,
    REGISTER_READ,
    CACHE_SET,
    CACHE_DELETE,
    CACHE_READ,
    ENQUEUE,
    /** A failure that the consumer reported to its listener, and that no handler threw. */
    CONSUMER_FAILURE,
    DELIVERY,
    /** Throughout the interval, the outcome's version was the only live one. */
    SETTLED_VERSION,
    /** Throughout the interval, the switch to the outcome's version was complete. */
    SWITCHED_VERSION,
    /** The process named by the key was paused, evicted or without a quorum. */
    UNHEALTHY,
    /** Two cache replicas were down or had not yet recovered, so entries may have been lost. */
    CACHE_LOSS,
    /** A forward step that was requested during a partition. OK if it committed. */
    PARTITIONED_ADVANCE,
    /** An expand that was requested while an old build ran. OK if it committed. */
    UNCONFIRMED_ADVANCE,
    /** The start of a build that lacks a live version. OK if it was admitted. */
    INCAPABLE_CONNECT,
    /** Every message was due, and the consumers had time to handle it. */
    DRAIN
  }

  enum Status {
    OK,
    REFUSED,
    UNKNOWN
  }

  /**
   * A call's result.
   *
   * @param detail starts with the error code if the status is not OK
   * @param version the stored version, or 0 if the result has none
   */
  record Outcome(Status status, String detail, int version, Value value) {
    static final String CACHE_HIT = "cache hit";
    static final Outcome PENDING = fromStatus(Status.UNKNOWN, "PENDING");

    static Outcome fromStatus(Status status, String detail) {
      return new Outcome(status, detail, 0, Value.EMPTY);
    }

    static Outcome fromVersion(int version) {
      return new Outcome(Status.OK, "", version, Value.EMPTY);
    }
  }

  boolean isOk() {
    return outcome.status() == Status.OK;
  }

  boolean isRefused() {
    return outcome.status() == Status.REFUSED;
  }

  boolean isAcknowledgedBefore(Event other) {
    return isOk() && endNanos < other.startNanos;
  }
}
