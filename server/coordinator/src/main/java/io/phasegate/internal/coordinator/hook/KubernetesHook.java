package io.phasegate.internal.coordinator.hook;

import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.MemberIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Asks a Kubernetes API server about a member's pod. A missing pod or node, or another pod with the
 * same name, is no proof: a force deletion removes the object while its containers still run.
 */
final class KubernetesHook implements OrchestratorHook {
  private static final Pattern INSTANCE_PATTERN =
      Pattern.compile(
          "(?<namespace>%1$s)/(?<pod>%1$s)/(?<uid>%1$s)/(?<node>%1$s)"
              .formatted("[a-z0-9][a-z0-9.-]*"));

  private final List<String> namespaces;
  private final Executor executor;
  private final KubernetesClient client;
  private final TerminatedPodWatcher watcher;

  KubernetesHook(KubernetesConfig config, Environment environment, Executor executor) {
    this.executor = executor;
    namespaces = config.namespaces();
    client = new KubernetesClient(config);
    watcher = new TerminatedPodWatcher(environment, client, namespaces);
  }

  @Override
  public CompletableFuture<Boolean> isTerminated(MemberIdentity identity) {
    return CompletableFuture.supplyAsync(() -> queryInstance(identity.getInstance()), executor);
  }

  @Override
  public void close() {
    watcher.close();
  }

  private boolean queryInstance(String instance) {
    Matcher names = INSTANCE_PATTERN.matcher(instance);
    if (!names.matches() || !namespaces.contains(names.group("namespace"))) {
      throw new IllegalArgumentException(
          "instance=%s is not NAMESPACE/POD/UID/NODE with one of namespaces=%s"
              .formatted(instance, namespaces));
    }
    String uid = names.group("uid");
    try {
      if (!watcher.isTerminated(uid)) {
        watcher.recordPod(
            client.getObject(
                "namespaces/" + names.group("namespace") + "/pods/" + names.group("pod")));
      }
      return watcher.isTerminated(uid)
          || KubernetesRules.isNodeShutDown(client.getObject("nodes/" + names.group("node")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
