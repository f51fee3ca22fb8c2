package io.phasegate.internal.coordinator.status;

import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.protocol.QueueStatus;
import io.phasegate.internal.protocol.ServiceBuild;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the queued messages that no build would consume after a deployment. */
public final class UnconsumedMessages {
  private UnconsumedMessages() {}

  /**
   * Returns a sentence for each kind, if {@code build} replaced its service's builds among {@code
   * currentBuilds}.
   */
  public static List<String> listWarnings(
      List<QueueStatus> queues, ServiceBuild build, List<ServiceBuild> currentBuilds) {
    List<ServiceBuild> builds =
        Stream.concat(
                Stream.of(build),
                currentBuilds.stream()
                    .filter(other -> !other.getService().equals(build.getService())))
            .toList();
    List<String> warnings = new ArrayList<>();
    for (QueueStatus queue : queues) {
      String format = queue.getFormat();
      List<ServiceBuild> consumers =
          builds.stream()
              .filter(
                  other ->
                      queue.getConsumerServicesList().contains(other.getService())
                          && !Builds.listLayouts(other, format).isEmpty())
              .toList();
      long messageCount = queue.getPendingCount() + queue.getDeadLetterCount();
      if (consumers.isEmpty() && messageCount > 0) {
        warnings.add(
            "no build consumes messageCount=%d of queue=%s with format=%s"
                .formatted(messageCount, queue.getQueue(), format));
      } else {
        new TreeMap<>(queue.getWaitingVersionCountsMap())
            .forEach(
                (version, waitingCount) -> {
                  if (consumers.stream()
                      .allMatch(consumer -> Builds.lacksCodec(consumer, format, version))) {
                    warnings.add(
                        "no consumer decodes messageCount=%d of queue=%s with version=%d of format=%s"
                            .formatted(waitingCount, queue.getQueue(), version, format));
                  }
                });
      }
    }
    return warnings;
  }
}
