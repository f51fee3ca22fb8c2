package io.phasegate.core.runtime;

/** A handle to a timer or a listener. */
@FunctionalInterface
public interface Cancellable {
  /** Prevents future runs. Idempotent; a run that has begun continues. */
  void cancel();
}
