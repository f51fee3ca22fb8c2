package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisCommandTimeoutException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.config.ClusterIdentities;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FleetState;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one address. The run ID that is read after connecting identifies the process
 * for every later call. Thread-safe.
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
  private final ServerCheck serverCheck;

  /** Identifies the grant in the control hash. Null for a fixed server, whose run ID does that. */
  private final @Nullable String grantId;

  private CompletableFuture<Session> session;
  private long connectStartNanos;
  private boolean closed;
  private volatile long lastReplyNanos;
  private volatile long lastStallNanos;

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

  /** Throws unless {@code connection} may use the process that it has reached. */
  @FunctionalInterface
  interface ServerCheck {
    void checkServer(ServerConnection connection, ServerInfo info);
  }

  /** Connects to a fixed server. */
  ServerConnection(
      RedisClient client, RedisURI uri, Environment environment, ServerRegistry registry) {
    this(
        client,
        uri,
        environment,
        /* grantId= */ null,
        (connection, info) -> {
          ServerRequirements.checkFixedServer(connection.getAddress(), info);
          registry.registerProcess(connection, info.getRunId());
        });
  }

  ServerConnection(
      RedisClient client,
      RedisURI uri,
      Environment environment,
      @Nullable String grantId,
      ServerCheck serverCheck) {
    this.grantId = grantId;
    this.serverCheck = serverCheck;
    this.client = client;
    this.uri = uri;
    this.environment = environment;
    this.lastStallNanos = environment.getMonotonicNanos();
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
                        call.toArguments(
                            Objects.requireNonNullElse(grantId, current.runId()), fence)))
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
                          lastStallNanos = environment.getMonotonicNanos();
                          stalled.connection().closeAsync();
                        }
                      });
                }
                throw translateError(failure, /* wasStalled= */ startNanos - lastStallNanos < 0);
              }
              lastReplyNanos = environment.getMonotonicNanos();
              return new FunctionReply(elements);
            });
  }

  /** Fails unless the server accepts writes, and belongs to no other cluster. */
  CompletableFuture<Void> checkCluster(long clusterId) {
    FleetState.Builder state = FleetState.newBuilder();
    state.getClusterBuilder().setId(clusterId);
    return callFunction(new FunctionCall("find_other_cluster"), state.build())
        .thenAccept(
            reply ->
                ClusterIdentities.checkStore(reply.readMessage(FleetState.parser()), clusterId));
  }

  CompletableFuture<ServerInfo> readInfo() {
    return getSession()
        .thenCompose(current -> current.connection().async().info())
        .thenApply(ServerInfo::parseInfo);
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

  /**
   * @param wasStalled whether the call was pending when its connection was closed for another
   *     call's timeout. The server is then slow, and not known to be down.
   */
  private PhasegateException translateError(PhasegateException error, boolean wasStalled) {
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
        wasStalled
            || cause instanceof RedisCommandTimeoutException
            || message.contains("size exceeded");
    return PhasegateException.createUnknownOutcome(
        isSlow ? ErrorCode.TIMEOUT : ErrorCode.UNAVAILABLE, description);
  }

  /** Returns the message of the innermost cause, which names what the server or socket reported. */
  static String describeCause(Throwable error) {
    Throwable cause = error.getCause();
    return cause == null ? String.valueOf(error.getMessage()) : describeCause(cause);
  }

  synchronized CompletableFuture<Session> getSession() {
    boolean broken =
        session.isCompletedExceptionally()
            || (session.isDone() && !session.join().connection().isOpen());
    if (broken
        && !closed
        && environment.getMonotonicNanos() - connectStartNanos >= RECONNECT_DELAY.toNanos()) {
      session.thenAccept(previous -> previous.connection().closeAsync());
      session = openSession();
    }
    return session;
  }

  /** Fails the pending calls, and every later one. */
  synchronized void close() {
    closed = true;
    session.thenAccept(current -> current.connection().closeAsync());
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
                                translateError(
                                    PhasegateException.from(error), /* wasStalled= */ false)))
                    .whenComplete(
                        (opened, error) -> {
                          if (error != null) {
                            connection.closeAsync();
                          }
                        }));
  }

  /** Returns the run ID in the output of INFO, or throws the refusal. */
  private String checkServer(String infoText) {
    ServerInfo info = ServerInfo.parseInfo(infoText);
    serverCheck.checkServer(this, info);
    return info.getRunId();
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
