package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The connection to one server. The run ID that is read after connecting identifies the process for
 * every later call. Thread-safe.
 */
final class ServerConnection {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);
  private static final Script PERMISSION_CHECK =
      Script.load("permissions.lua", /* allowedWhenFull= */ true);

  private static final Script STORING_SCRIPT =
      Script.load("replica.lua", /* allowedWhenFull= */ false);
  private static final Script UNRESTRICTED_SCRIPT =
      Script.load("replica.lua", /* allowedWhenFull= */ true);

  private final RedisClient client;
  private final RedisURI uri;
  private final Environment environment;
  private final ServerRegistry registry;
  private CompletableFuture<Session> session;
  private long connectStartNanos;
  private volatile long lastReplyNanos;

  /** One socket, and the server process at its other end. */
  record Session(
      StatefulRedisConnection<byte[], byte[]> connection,
      String runId,
      Script storingScript,
      Script unrestrictedScript) {
    Session(StatefulRedisConnection<byte[], byte[]> connection, String runId) {
      this(
          connection,
          runId,
          STORING_SCRIPT.bindToProcess(runId),
          UNRESTRICTED_SCRIPT.bindToProcess(runId));
    }

    Script getScript(FunctionCall call) {
      return call.isAllowedWhenFull() ? unrestrictedScript : storingScript;
    }
  }

  ServerConnection(
      RedisClient client, RedisURI uri, Environment environment, ServerRegistry registry) {
    this.registry = registry;
    this.client = client;
    this.uri = uri;
    this.environment = environment;
    this.session = openSession();
  }

  Address getAddress() {
    return new Address(uri.getHost(), uri.getPort());
  }

  String describeDatabase() {
    return getAddress() + "/" + uri.getDatabase();
  }

  CompletableFuture<String> getRunId() {
    return getSession().thenApply(Session::runId);
  }

  CompletableFuture<FunctionReply> callFunction(FunctionCall call, FleetState fence) {
    return callFunction(getSession(), call, fence);
  }

  CompletableFuture<FunctionReply> callFunction(
      CompletableFuture<Session> callSession, FunctionCall call, FleetState fence) {
    long startNanos = environment.getMonotonicNanos();
    return callSession
        .thenCompose(
            current ->
                current
                    .getScript(call)
                    .runCached(
                        current.connection().async(),
                        () -> checkProcess(current),
                        call.toArguments(current.runId(), fence)))
        .handle(
            (elements, error) -> {
              if (error != null) {
                PhasegateException failure = PhasegateException.from(error);
                if (failure.getCause() instanceof RedisCommandTimeoutException
                    && lastReplyNanos - startNanos < 0) {
                  // A socket whose packets are dropped can stay open although a new one would work.
                  callSession.thenAccept(
                      stalled -> {
                        if (stalled.connection().isOpen()) {
                          stalled.connection().closeAsync();
                        }
                      });
                }
                throw translateError(failure);
              }
              lastReplyNanos = environment.getMonotonicNanos();
              return new FunctionReply(elements);
            });
  }

  /** A proxy can keep the socket open while the server restarts from an old snapshot. */
  private CompletableFuture<?> checkProcess(Session current) {
    return current
        .connection()
        .async()
        .info("server")
        .toCompletableFuture()
        .thenAccept(
            info -> {
              if (info.lines().noneMatch(("run_id:" + current.runId())::equals)) {
                current.connection().closeAsync();
                throw new PhasegateException(
                    ErrorCode.UNAVAILABLE,
                    "cache server=" + getAddress() + " restarted behind an open connection");
              }
            });
  }

  private PhasegateException translateError(PhasegateException error) {
    Throwable cause = error.getCause();
    if (cause == null) {
      return error;
    }
    String message = String.valueOf(cause.getMessage());
    String description = "cache server=" + getAddress() + ": " + message;
    if (message.startsWith("NOPERM")) {
      return new PhasegateException(ErrorCode.FAILED_PRECONDITION, description);
    }
    if (message.startsWith("OOM")) {
      return new PhasegateException(ErrorCode.OVERLOADED, description);
    }
    // Lettuce has no exception type for a full command queue.
    boolean isSlow =
        cause instanceof RedisCommandTimeoutException || message.contains("size exceeded");
    return PhasegateException.createUnknownOutcome(
        isSlow ? ErrorCode.TIMEOUT : ErrorCode.UNAVAILABLE, description);
  }

  synchronized CompletableFuture<Session> getSession() {
    boolean broken =
        session.isCompletedExceptionally()
            || (session.isDone() && !session.join().connection().isOpen());
    if (broken
        && environment.getMonotonicNanos() - connectStartNanos >= RECONNECT_DELAY.toNanos()) {
      session.thenAccept(previous -> previous.connection().closeAsync());
      session = openSession();
    }
    return session;
  }

  private CompletableFuture<Session> openSession() {
    connectStartNanos = environment.getMonotonicNanos();
    lastReplyNanos = connectStartNanos;
    return client
        .connectAsync(ByteArrayCodec.INSTANCE, uri)
        .toCompletableFuture()
        .thenCompose(
            connection ->
                connection
                    .async()
                    .info("all")
                    .thenApply(info -> new Session(connection, checkServer(info)))
                    .thenCompose(this::checkPermissions)
                    .exceptionallyCompose(
                        error ->
                            CompletableFuture.failedFuture(
                                translateError(PhasegateException.from(error))))
                    .whenComplete(
                        (opened, error) -> {
                          if (error != null) {
                            connection.closeAsync();
                          }
                        }));
  }

  /** Returns the run ID in the output of INFO, or throws FAILED_PRECONDITION. */
  private String checkServer(String info) {
    String runId = ServerRequirements.checkServer(getAddress(), info);
    registry.registerProcess(this, runId);
    return runId;
  }

  private CompletableFuture<Session> checkPermissions(Session opened) {
    return PERMISSION_CHECK
        .runSource(opened.connection().async())
        .thenApply(
            elements -> {
              String deniedCommands = new FunctionReply(elements).readText();
              if (!deniedCommands.isEmpty()) {
                throw ServerRequirements.createRefusal(
                    getAddress(),
                    "has an ACL that denies the user these commands on the keys phasegate:*: "
                        + deniedCommands);
              }
              return opened;
            });
  }
}
