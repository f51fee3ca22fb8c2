package io.phasegate.harness.deployment;

import io.phasegate.harness.setup.Release;
import io.phasegate.harness.spec.Task;
import java.util.List;

/** What an application process runs. An empty list of {@code datasets} selects all. */
public record Program(Release release, Task task, List<String> datasets, List<String> jvmOptions) {}
