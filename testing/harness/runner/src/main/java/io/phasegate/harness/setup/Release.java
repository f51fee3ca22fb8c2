package io.phasegate.harness.setup;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Map;

/** A workload jar, named without its extension, and the settings that it defines. */
public record Release(String name, Map<String, String> parameters) {
  public Release {
    requireSetting("name", name);
    parameters = requireNonNullElse(parameters, Map.of());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Release of(String name) {
    return new Release(name, Map.of());
  }

  @Override
  public String toString() {
    return parameters.isEmpty() ? name : name + parameters;
  }
}
