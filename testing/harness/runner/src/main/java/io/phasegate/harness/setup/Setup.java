package io.phasegate.harness.setup;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import io.phasegate.harness.spec.Task;
import io.phasegate.internal.node.NodeKind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything in a scenario that does not change with time. Its methods are pure. */
public record Setup(
    Path releaseDirectory,
    @Nullable Path previousBuildCommand,
    List<String> jvmOptions,
    Duration statusInterval,
    Topology topology,
    Data data,
    Map<String, FleetGroup> fleet) {
  private static final String DEFAULT_HEAP_OPTION = "-Xmx1g";
  private static final Set<String> RESERVED_NAMES =
      Set.of(
          "coordinator",
          "table",
          "queue",
          "cache",
          "relay",
          "stores",
          "applications",
          "all",
          "leader",
          "previous");

  public Setup {
    checkRange("the number of groups in fleet", fleet.size(), 1, 100);
    fleet.forEach(
        (name, group) -> {
          if (!name.matches("[a-z][A-Za-z]*") || RESERVED_NAMES.contains(name)) {
            throw new IllegalArgumentException(
                "fleet group="
                    + name
                    + " must consist of letters and not be one of "
                    + new TreeSet<>(RESERVED_NAMES));
          }
          // The constructor of a task checks the session counts.
          requireSetting("fleet." + name, group).createTask();
          data.checkDatasets(group.datasets());
          data.checkDatasets(group.traffic().stream().map(Task.Traffic::dataset).toList());
        });
  }

  /** Returns the node groups and then the fleet groups, by name. */
  public Map<String, ProcessGroup> getGroups() {
    Map<String, ProcessGroup> groups = new LinkedHashMap<>();
    for (NodeKind kind : NodeKind.values()) {
      topology.findGroup(kind).ifPresent(group -> groups.put(kind.getSectionName(), group));
    }
    groups.putAll(fleet);
    return groups;
  }

  /**
   * Returns the instances that {@code name} denotes: an instance, a group, stores, applications or
   * all.
   */
  public List<String> resolveName(String name) {
    List<String> instances = new ArrayList<>();
    getGroups()
        .forEach(
            (groupName, group) -> {
              boolean groupSelected =
                  switch (name) {
                    case "all" -> true;
                    case "applications" -> group instanceof FleetGroup;
                    case "stores" ->
                        group instanceof NodeGroup
                            && !Set.of("coordinator", "relay").contains(groupName);
                    default -> name.equals(groupName);
                  };
              IntStream.rangeClosed(1, group.getInstanceCount())
                  .mapToObj(number -> groupName + "-" + number)
                  .filter(instance -> groupSelected || instance.equals(name))
                  .forEach(instances::add);
            });
    if (instances.isEmpty()) {
      throw new IllegalArgumentException(
          "target=" + name + " matches no instance of groups=" + getGroups().keySet());
    }
    return instances;
  }

  public static String getGroupName(String instance) {
    return instance.substring(0, instance.lastIndexOf('-'));
  }

  public boolean isApplication(String instance) {
    return fleet.containsKey(getGroupName(instance));
  }

  public Path getJar(Release release) {
    return releaseDirectory.resolve(release.name() + ".jar");
  }

  /** Returns the scenario's JVM options followed by {@code overrides}. */
  public List<String> mergeJvmOptions(List<String> overrides) {
    return Stream.of(List.of(DEFAULT_HEAP_OPTION), jvmOptions, overrides)
        .flatMap(List::stream)
        .toList();
  }
}
