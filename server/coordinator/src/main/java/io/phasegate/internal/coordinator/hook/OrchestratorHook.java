package io.phasegate.internal.coordinator.hook;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.CoordinatorConfig;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.MemberIdentity;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Says whether the orchestrator has terminated a member that does not answer. */
@FunctionalInterface
public interface OrchestratorHook {
  int MAX_CONCURRENT_CALLS = 8;

  /** Returns the hook of {@code config}, which runs its blocking calls on {@code executor}. */
  static OrchestratorHook create(
      CoordinatorConfig config, Environment environment, Executor executor) {
    KubernetesConfig kubernetes = config.hookKubernetes();
    if (kubernetes != null) {
      return new KubernetesHook(kubernetes, environment, executor);
    }
    String url = config.hookUrl();
    if (url == null && config.hookCommand().isEmpty()) {
      return identity -> CompletableFuture.completedFuture(false);
    }
    if (url != null && !config.hookCommand().isEmpty()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "set only one of hookUrl and hookCommand");
    }
    return url == null
        ? new CommandHook(config.hookCommand(), BlockingHook.TIMEOUT, executor)
        : new UrlHook(url, BlockingHook.TIMEOUT, executor, environment::getMonotonicNanos);
  }

  /** Completes with true only if the member can never run again. A failure excludes nobody. */
  CompletableFuture<Boolean> isTerminated(MemberIdentity identity);

  /** Stops the background work of the hook. */
  default void close() {}
}
