package io.phasegate.harness.process;

/** Ends a run: an unmet expectation, a timeout or an unexpected exit of a process. */
public final class RunFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RunFailure(String message) {
    super(message);
  }
}
