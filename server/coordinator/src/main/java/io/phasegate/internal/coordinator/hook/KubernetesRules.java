package io.phasegate.internal.coordinator.hook;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Decides whether a Kubernetes object proves that a pod's processes have ended. */
final class KubernetesRules {
  private KubernetesRules() {}

  /**
   * Returns whether the kubelet saw every container of {@code pod} exit. The phase alone is no
   * proof, because the control plane also sets Failed for the pods of a node that it cannot reach.
   */
  static boolean isPodTerminated(JsonNode pod) {
    JsonNode status = pod.path("status");
    return List.of("Succeeded", "Failed").contains(status.path("phase").asText())
        && !status.path("containerStatuses").isEmpty()
        && Stream.of("containerStatuses", "initContainerStatuses", "ephemeralContainerStatuses")
            .flatMap(field -> streamItems(status.path(field)))
            .allMatch(KubernetesRules::hasExited);
  }

  /** Returns whether {@code node} is declared to be shut down, and its kubelet is silent. */
  static boolean isNodeShutDown(JsonNode node) {
    return streamItems(node.at("/spec/taints"))
            .anyMatch(taint -> hasValue(taint, "key", "node.kubernetes.io/out-of-service"))
        && streamItems(node.at("/status/conditions"))
            .filter(condition -> hasValue(condition, "type", "Ready"))
            .anyMatch(condition -> hasValue(condition, "status", "Unknown"));
  }

  /** A kubelet reports a container that it cannot find as terminated, with no finish time. */
  private static boolean hasExited(JsonNode container) {
    JsonNode termination = container.at("/state/terminated");
    return termination.hasNonNull("finishedAt")
        && !hasValue(termination, "reason", "ContainerStatusUnknown");
  }

  private static boolean hasValue(JsonNode object, String field, String value) {
    return object.path(field).asText().equals(value);
  }

  private static Stream<JsonNode> streamItems(JsonNode array) {
    return StreamSupport.stream(array.spliterator(), /* parallel= */ false);
  }
}
