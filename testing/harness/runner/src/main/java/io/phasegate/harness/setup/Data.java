package io.phasegate.harness.setup;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.harness.spec.DataSpec;
import io.phasegate.harness.spec.KeySlice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The data of a scenario. {@code records} maps each dataset to its number of keys or messages. */
public record Data(
    Map<String, Long> records,
    Double zipfExponent,
    Integer medianValueBytes,
    Integer maxValueBytes) {
  public Data {
    requireSetting("records", records)
        .forEach((dataset, count) -> requireSetting("records." + dataset, count));
    zipfExponent = requireNonNullElse(zipfExponent, 1.1);
    medianValueBytes = requireNonNullElse(medianValueBytes, 200);
    maxValueBytes = requireNonNullElse(maxValueBytes, 64 << 10);
  }

  /** Returns the part that a process with {@code datasets} uses; an empty list selects all. */
  public DataSpec createSpec(List<String> datasets, KeySlice slice) {
    checkDatasets(datasets);
    Map<String, Long> recordCounts = new LinkedHashMap<>(records);
    if (!datasets.isEmpty()) {
      recordCounts.keySet().retainAll(datasets);
    }
    return new DataSpec(recordCounts, slice, zipfExponent, medianValueBytes, maxValueBytes);
  }

  public void checkDatasets(List<String> datasets) {
    for (String dataset : datasets) {
      if (!records.containsKey(dataset)) {
        throw new IllegalArgumentException(
            "dataset=" + dataset + " is not one of data.records=" + records.keySet());
      }
    }
  }
}
