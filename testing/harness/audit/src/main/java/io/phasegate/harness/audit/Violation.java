package io.phasegate.harness.audit;

/** An event that contradicts a promise of docs/reference/guarantees.md. */
record Violation(Promise promise, String reason, Event event) {
  enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8
  }

  @Override
  public String toString() {
    return "%s: %s (process=%s, sequence=%d, kind=%s, key=%s)"
        .formatted(promise, reason, event.process(), event.sequence(), event.kind(), event.key());
  }
}
