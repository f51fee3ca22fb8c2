package io.phasegate.harness.workload;

import java.util.List;
import java.util.Map;

/**
 * One build of an application. A workload jar names its implementation in {@code
 * META-INF/services/io.phasegate.harness.workload.Release}.
 */
public interface Release {
  /**
   * Returns the datasets of this build. A dataset has the same name in every release.
   *
   * @param parameters settings from the scenario
   */
  List<Dataset<?>> createDatasets(Map<String, String> parameters);
}
