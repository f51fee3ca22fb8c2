package io.phasegate.harness.spec;

/**
 * The lines that the runner and an application process exchange over standard input and output.
 *
 * <p>The process runs {@link #MAIN_CLASS} with the path of its {@link ApplicationSpec} as the only
 * argument, and logs to standard error. When its standard input ends, it completes its operations,
 * closes its sessions and exits, so it does not outlive the runner. Its exit code is 0 for success,
 * {@link #EXIT_NOT_ADMITTED}, or 1 for any other failure.
 */
public final class ProcessProtocol {
  public static final String MAIN_CLASS = "io.phasegate.harness.application.ApplicationMain";

  /** Output: the sessions are admitted and the warm-up is over. */
  public static final String READY = "READY";

  /**
   * Input: send writes to the stores with the epoch and version that the process started with. Send
   * it only after a later step is complete; the process may still be paused.
   */
  public static final String START_STALE_WRITES = "START_STALE_WRITES";

  /** Input: triggers one attempt of a {@link Task.Join}. */
  public static final String JOIN = "JOIN";

  public static final int EXIT_NOT_ADMITTED = 3;

  private ProcessProtocol() {}
}
