package io.phasegate.internal.coordinator.hook;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.WorkerPool;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the UIDs of terminated pods. The API server removes a deleted pod just after the
 * kubelet's last report, and a later query cannot distinguish that from a force deletion.
 */
final class TerminatedPodWatcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TerminatedPodWatcher.class);
  private static final int MAX_UID_COUNT = 100_000;
  private static final Duration RENEWAL_DELAY = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final Environment environment;
  private final KubernetesClient client;
  private final WorkerPool pool;
  private final Set<String> terminatedUids = new LinkedHashSet<>();

  TerminatedPodWatcher(Environment environment, KubernetesClient client, List<String> namespaces) {
    this.environment = environment;
    this.client = client;
    pool = environment.createWorkerPool("pod-watch", namespaces.size());
    namespaces.forEach(this::startWatch);
  }

  synchronized boolean isTerminated(String uid) {
    return terminatedUids.contains(uid);
  }

  synchronized void recordPod(JsonNode pod) {
    if (KubernetesRules.isPodTerminated(pod)) {
      terminatedUids.add(pod.at("/metadata/uid").asText());
      if (terminatedUids.size() > MAX_UID_COUNT) {
        terminatedUids.remove(terminatedUids.iterator().next());
      }
    }
  }

  /** Does not wait, because a thread that reads a watch cannot be interrupted. */
  @Override
  public void close() {
    environment.getApplicationExecutor().execute(pool::close);
  }

  private void startWatch(String namespace) {
    pool.execute(() -> watchNamespace(namespace));
  }

  private void watchNamespace(String namespace) {
    Duration delay = RETRY_DELAY;
    try {
      client.watchFinishedPods(namespace, this::recordPod);
      delay = RENEWAL_DELAY;
    } catch (IOException e) {
      LOGGER.warn("The watch of the pods in namespace={} failed: {}", namespace, e.toString());
    } finally {
      environment.schedule(delay, () -> startWatch(namespace));
    }
  }
}
