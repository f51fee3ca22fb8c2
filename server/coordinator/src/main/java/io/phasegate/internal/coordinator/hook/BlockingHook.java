package io.phasegate.internal.coordinator.hook;

import io.phasegate.protocol.MemberIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A hook that passes a member's identity as named values, and reads a one-word answer. */
abstract class BlockingHook implements OrchestratorHook {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  static final int MAX_ANSWER_BYTES = 256;
  private static final String TERMINATED_ANSWER = "terminated";

  private final Executor executor;

  BlockingHook(Executor executor) {
    this.executor = executor;
  }

  @Override
  public final CompletableFuture<Boolean> isTerminated(MemberIdentity identity) {
    Map<String, String> parameters =
        new TreeMap<>(
            Map.of(
                "instance",
                identity.getInstance(),
                "host",
                identity.getHost(),
                "service",
                identity.getService(),
                "build",
                identity.getBuild(),
                "session_id",
                Long.toHexString(identity.getSessionId())));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            byte[] answer = fetchAnswer(parameters);
            if (answer.length > MAX_ANSWER_BYTES) {
              throw new IOException("the hook's answer exceeds maxBytes=" + MAX_ANSWER_BYTES);
            }
            return new String(answer, StandardCharsets.UTF_8).strip().equals(TERMINATED_ANSWER);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  /** Returns the whole answer, or one byte more than {@link #MAX_ANSWER_BYTES} of it. */
  abstract byte[] fetchAnswer(Map<String, String> parameters) throws IOException;
}
