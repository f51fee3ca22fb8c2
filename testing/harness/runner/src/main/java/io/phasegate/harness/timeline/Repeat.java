package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.harness.setup.Setup;
import io.phasegate.internal.rpc.config.YamlFiles;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code actions} once per item of {@code values}, or {@code count} times. The fields of the
 * item and the zero-based {@code index} are variables in the actions.
 */
record Repeat(@Nullable Integer count, @Nullable List<ObjectNode> values, List<JsonNode> actions)
    implements Action {
  private static final int MAX_COUNT = 10_000;

  Repeat {
    requireSetting("actions", actions);
    if ((count == null) == (values == null)) {
      throw new IllegalArgumentException("exactly one of count and values is required");
    }
    checkRange("count", requireNonNullElse(count, 1), 1, MAX_COUNT);
  }

  @Override
  public void validate(Setup setup) {
    expandRepetitions().forEach(repetition -> Action.validateAll("actions", repetition, setup));
  }

  @Override
  public void run(Branch branch) throws IOException, InterruptedException {
    for (List<Action> repetition : expandRepetitions()) {
      branch.runActions(repetition);
    }
  }

  List<List<Action>> expandRepetitions() {
    List<ObjectNode> items =
        values != null
            ? values
            : Collections.nCopies(requireNonNull(count), JsonNodeFactory.instance.objectNode());
    return IntStream.range(0, items.size())
        .mapToObj(index -> expandActions(items.get(index), index))
        .toList();
  }

  private List<Action> expandActions(ObjectNode variables, int index) {
    ObjectNode allVariables = variables.deepCopy().put("index", index);
    return actions.stream()
        .map(
            action ->
                YamlFiles.convertTree(
                    Templates.substituteVariables(action, allVariables), Action.class))
        .toList();
  }
}
