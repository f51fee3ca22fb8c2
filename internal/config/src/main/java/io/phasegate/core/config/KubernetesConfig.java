package io.phasegate.core.config;

import java.nio.file.Path;
import java.util.List;

/**
 * The settings of the orchestrator hook that queries a Kubernetes API server.
 *
 * @param credentialsDirectory holds a service account's {@code token} and {@code ca.crt}
 * @param namespaces the namespaces of the applications' pods
 */
public record KubernetesConfig(
    String apiServer, Path credentialsDirectory, List<String> namespaces) {
  public KubernetesConfig {
    namespaces = List.copyOf(namespaces);
  }
}
