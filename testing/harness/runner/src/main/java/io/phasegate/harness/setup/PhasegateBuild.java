package io.phasegate.harness.setup;

/** The build of Phasegate that a node or an application runs. */
public enum PhasegateBuild {
  /** That of {@link Setup#previousBuildCommand}. */
  PREVIOUS,
  /** The runner's own. */
  CURRENT
}
