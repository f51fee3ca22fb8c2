package io.phasegate.harness.setup;

import java.util.List;

/** Instances with the same settings, named GROUP-1, GROUP-2 and so on. */
public sealed interface ProcessGroup permits NodeGroup, FleetGroup {
  int MAX_INSTANCE_COUNT = 10_000;

  int getInstanceCount();

  List<String> jvmOptions();

  /** Returns the resident memory above which a process fails the run, or 0 for no limit. */
  int memoryLimitMiB();
}
