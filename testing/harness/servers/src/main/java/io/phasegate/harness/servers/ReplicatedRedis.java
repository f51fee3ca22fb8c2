package io.phasegate.harness.servers;

import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A primary and its replica, behind three sentinels or behind an endpoint that follows the primary.
 * Each method returns once its step is complete.
 */
public final class ReplicatedRedis implements AutoCloseable {
  /** How clients find the primary. */
  public enum Discovery {
    SENTINEL,
    ENDPOINT
  }

  private static final String PRIMARY_NAME = "cache_primary";
  private static final int SENTINEL_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final List<String> SERVER_ARGUMENTS = List.of("--repl-diskless-sync-delay", "0");

  private final List<RedisServer> sentinels = new ArrayList<>();
  private final MovableEndpoint endpoint;
  private RedisServer primary;
  private RedisServer replica;

  public ReplicatedRedis(Path directory, ProcessStarter starter, Discovery discovery)
      throws IOException, InterruptedException {
    primary = new RedisServer(directory.resolve("server-1"), starter, SERVER_ARGUMENTS);
    replica = new RedisServer(directory.resolve("server-2"), starter, SERVER_ARGUMENTS);
    endpoint = new MovableEndpoint(primary.getPort());
    attachReplica();
    for (int number = 1; discovery == Discovery.SENTINEL && number <= SENTINEL_COUNT; number++) {
      sentinels.add(
          RedisServer.startSentinel(
              directory.resolve("sentinel-" + number),
              starter,
              """
              sentinel monitor %1$s 127.0.0.1 %2$d 2
              sentinel down-after-milliseconds %1$s 3000
              sentinel failover-timeout %1$s 2000
              """
                  .formatted(PRIMARY_NAME, primary.getPort())));
    }
    for (RedisServer sentinel : sentinels) {
      sentinel.sendCommand("SENTINEL DEBUG INFO-PERIOD 200");
    }
  }

  /** Returns the group's element of {@code cache.options.primaries}. */
  public Map<String, Object> getOptions() {
    return sentinels.isEmpty()
        ? Map.of("uri", "redis://127.0.0.1:" + endpoint.getPort())
        : Map.of(
            "uri",
            "redis://" + PRIMARY_NAME,
            "sentinels",
            sentinels.stream().map(RedisServer::getUri).toList());
  }

  public RedisServer getPrimary() {
    return primary;
  }

  public String readPrimaryRunId() throws IOException, InterruptedException {
    return waitForResult(
        "the primary reports its run_id", () -> Optional.of(primary.readInfoField("run_id")));
  }

  public RedisServer getReplica() {
    return replica;
  }

  /** Exchanges the roles with the command FAILOVER, which loses no write. */
  public void handOver() throws IOException, InterruptedException {
    waitUntil("FAILOVER is accepted", () -> primary.sendCommand("FAILOVER").equals("+OK"));
    waitUntil(
        "the failover has ended",
        () -> primary.readInfoField("master_failover_state").equals("no-failover"));
    promoteReplica();
  }

  /** Promotes the replica, and leaves the former primary unchanged. */
  public void promoteReplica() throws IOException, InterruptedException {
    if (sentinels.isEmpty()) {
      replica.sendCommand("REPLICAOF NO ONE");
    } else {
      // A sentinel can accept the command and then abort the failover.
      waitUntil(
          "a sentinel has completed the failover",
          () -> {
            if (isNamedBy(sentinels.get(0), replica)) {
              return true;
            }
            sentinels.get(0).sendCommand("SENTINEL FAILOVER " + PRIMARY_NAME);
            return false;
          });
    }
    adoptPromotion();
  }

  /** Replaces a primary that has stopped. Sentinels do that by themselves. */
  public void replaceStoppedPrimary() throws IOException, InterruptedException {
    if (sentinels.isEmpty()) {
      promoteReplica();
    } else {
      adoptPromotion();
    }
  }

  private void adoptPromotion() throws IOException, InterruptedException {
    RedisServer former = primary;
    primary = replica;
    replica = former;
    endpoint.moveTo(primary.getPort());
    for (RedisServer sentinel : sentinels) {
      waitUntil("every sentinel names the promoted server", () -> isNamedBy(sentinel, primary));
    }
  }

  private static boolean isNamedBy(RedisServer sentinel, RedisServer server) throws IOException {
    return sentinel.readInfoField("master0").contains(":" + server.getPort() + ",");
  }

  /** Makes the replica miss every later write, until {@link #attachReplica}. */
  public void interruptReplication() throws IOException, InterruptedException {
    sendIdempotentCommand(replica, "CONFIG SET masterauth wrong");
    sendIdempotentCommand(primary, "CLIENT KILL TYPE replica");
  }

  /** Makes the other server follow the primary, and waits until it has every earlier write. */
  public void attachReplica() throws IOException, InterruptedException {
    // The interrupted replica may since have become the primary.
    for (RedisServer server : List.of(primary, replica)) {
      sendIdempotentCommand(server, "CONFIG SET masterauth \"\"");
    }
    sendIdempotentCommand(replica, "REPLICAOF 127.0.0.1 " + primary.getPort());
    long offset =
        waitForResult(
            "the primary reports its offset",
            () -> Optional.of(Long.parseLong(primary.readInfoField("master_repl_offset"))));
    waitUntil(
        "the replica has caught up",
        () ->
            primary.readInfoField("slave0").contains("state=online")
                && replica.readInfoField("master_link_status").equals("up")
                && Long.parseLong(replica.readInfoField("master_repl_offset")) >= offset);
  }

  /**
   * Waits until the sentinels know each other and the replica. One with an old view undoes a
   * failover.
   */
  public void waitForSentinels() throws IOException, InterruptedException {
    for (RedisServer sentinel : sentinels) {
      waitUntil(
          "the sentinels know each other",
          () -> sentinel.readInfoField("master0").endsWith("slaves=1,sentinels=" + SENTINEL_COUNT));
      waitUntil(
          "every sentinel reports master-link-status=ok",
          () ->
              sentinel
                  .exchangeLines(
                      "SENTINEL REPLICAS " + PRIMARY_NAME + "\r\nPING",
                      line -> line.matches("ok|\\+PONG"))
                  .equals("ok"));
    }
  }

  private interface ServerCall<T> {
    T call() throws IOException;
  }

  private static void sendIdempotentCommand(RedisServer server, String command)
      throws IOException, InterruptedException {
    waitForResult(
        "the reply to command=" + command, () -> Optional.of(server.sendCommand(command)));
  }

  private static void waitUntil(String description, ServerCall<Boolean> condition)
      throws IOException, InterruptedException {
    waitForResult(description, () -> Optional.of(condition.call()).filter(isMet -> isMet));
  }

  private static <T> T waitForResult(String description, ServerCall<Optional<T>> attempt)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    String lastError = "";
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        Optional<T> result = attempt.call();
        if (result.isPresent()) {
          return result.get();
        }
      } catch (SocketException e) {
        // A sentinel closes the connections of a server that it reconfigures.
        lastError = "; " + e;
      }
      Thread.sleep(20);
    }
    throw new IOException("timeout=" + TIMEOUT + " passed before " + description + lastError);
  }

  @Override
  public void close() {
    sentinels.forEach(RedisServer::close);
    primary.close();
    replica.close();
    endpoint.close();
  }
}
