package io.phasegate.harness.timeline;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.harness.setup.Setup;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Selects instances. Each selector is a name that {@link Setup#resolveName} accepts, {@code
 * any:NAME} for one of those at random, {@code zone:NAME} for a zone of the host list, {@code
 * leader} for the coordinator's leader, or {@code previous} for the preceding selection.
 */
record Targets(List<String> selectors) {
  static final Targets APPLICATIONS = new Targets(List.of("applications"));
  private static final String ANY_PREFIX = "any:";
  private static final String ZONE_PREFIX = "zone:";
  private static final String LEADER = "leader";
  private static final String PREVIOUS = "previous";

  /** Reads one selector or a list of them. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Targets parse(JsonNode value) {
    List<JsonNode> items = value.isArray() ? value.valueStream().toList() : List.of(value);
    if (items.isEmpty() || !items.stream().allMatch(JsonNode::isTextual)) {
      throw new IllegalArgumentException("targets=" + value + " must be a name or a list of names");
    }
    return new Targets(items.stream().map(JsonNode::asText).toList());
  }

  /** Checks that every name exists. */
  void validate(Setup setup) {
    validate(setup, instance -> true, "an instance");
  }

  private void validate(Setup setup, Predicate<String> isAllowed, String expectedKind) {
    for (String selector : selectors) {
      if (selector.startsWith(ZONE_PREFIX) && setup.topology().isMultiHost()) {
        // The host list decides what a zone holds, so it must be valid to select any instance.
        new Targets(List.of("all")).validate(setup, isAllowed, expectedKind);
        continue;
      }
      String name = selector.equals(LEADER) ? "coordinator" : removePrefix(selector);
      if (!selector.equals(PREVIOUS) && !setup.resolveName(name).stream().allMatch(isAllowed)) {
        throw new IllegalArgumentException("target=" + selector + " is not " + expectedKind);
      }
    }
  }

  void validateApplications(Setup setup) {
    validate(setup, setup::isApplication, "an application");
  }

  void validateNodes(Setup setup) {
    validate(setup, instance -> !setup.isApplication(instance), "a node");
  }

  private static String removePrefix(String selector) {
    return selector.startsWith(ANY_PREFIX) ? selector.substring(ANY_PREFIX.length()) : selector;
  }

  List<String> selectInstances(Branch branch) throws InterruptedException {
    Set<String> instances = new LinkedHashSet<>();
    for (String selector : selectors) {
      if (selector.equals(PREVIOUS)) {
        instances.addAll(branch.previousSelection);
      } else if (selector.startsWith(ZONE_PREFIX)) {
        instances.addAll(
            branch
                .deployment
                .getMachines()
                .listInstancesInZone(selector.substring(ZONE_PREFIX.length())));
      } else if (selector.equals(LEADER)) {
        instances.add(branch.getOperator().getCurrentStatus().getLeaderNodeId());
      } else {
        List<String> candidates = branch.setup.resolveName(removePrefix(selector));
        instances.addAll(
            selector.startsWith(ANY_PREFIX) ? List.of(branch.chooseItem(candidates)) : candidates);
      }
    }
    branch.previousSelection = List.copyOf(instances);
    return branch.previousSelection;
  }
}
