package io.phasegate.internal.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.MapOutput;
import io.lettuce.core.output.ValueListOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the sentinels of one group for its primary. Thread-safe. */
final class Sentinels {
  /** Once a sentinel has answered, the others have this long to name a newer primary. */
  private static final Duration STRAGGLER_TIMEOUT = Duration.ofMillis(100);

  private record Answer(long configEpoch, Address address) {}

  private final RedisClient client;
  private final Environment environment;
  private final String primaryName;
  private final List<Sentinel> sentinels;

  Sentinels(RedisClient client, Environment environment, PrimaryConfig config) {
    this.client = client;
    this.environment = environment;
    this.primaryName = config.uri().getHost();
    this.sentinels = config.sentinels().stream().map(Sentinel::new).toList();
  }

  /** A sentinel that has missed a failover has a lower configuration epoch. */
  CompletableFuture<Address> findPrimary() {
    List<CompletableFuture<Answer>> answers = sentinels.stream().map(Sentinel::askOnce).toList();
    CompletableFuture<Void> firstAnswer = new CompletableFuture<>();
    answers.forEach(answer -> answer.thenRun(() -> firstAnswer.complete(null)));
    return CompletableFuture.anyOf(
            Futures.whenAllComplete(answers),
            firstAnswer.thenCompose(unused -> Futures.createDelay(environment, STRAGGLER_TIMEOUT)))
        .handle(
            (unused, error) ->
                answers.stream()
                    .filter(answer -> answer.isDone() && !answer.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .max(Comparator.comparingLong(Answer::configEpoch))
                    .map(Answer::address)
                    .orElseThrow(
                        () ->
                            new PhasegateException(
                                ErrorCode.UNAVAILABLE,
                                "no sentinel has named the primary of name=%s: %s"
                                    .formatted(
                                        primaryName, ServerConnection.describeCause(error)))));
  }

  private final class Sentinel {
    private final RedisURI uri;
    private @Nullable CompletableFuture<StatefulRedisConnection<String, String>> connection;
    private CompletableFuture<Answer> latestAnswer =
        CompletableFuture.failedFuture(new CancellationException());

    Sentinel(RedisURI uri) {
      this.uri = RedisURI.builder(uri).withTimeout(RedisCache.TIMEOUT).build();
    }

    /** Joins a pending question, so that a silent sentinel accumulates none. */
    synchronized CompletableFuture<Answer> askOnce() {
      if (!latestAnswer.isDone()) {
        return latestAnswer;
      }
      if (connection == null || latestAnswer.isCompletedExceptionally()) {
        if (connection != null) {
          connection.thenAccept(StatefulRedisConnection::closeAsync);
        }
        // connectSentinelAsync would log a warning for each failed attempt.
        connection = client.connectAsync(StringCodec.UTF8, uri).toCompletableFuture();
      }
      latestAnswer = connection.thenCompose(opened -> readAnswer(opened.async()));
      return latestAnswer;
    }

    /** During a failover, only the second command already names the promoted replica. */
    private CompletableFuture<Answer> readAnswer(RedisAsyncCommands<String, String> commands) {
      return commands
          .dispatch(
              CommandType.SENTINEL, new MapOutput<>(StringCodec.UTF8), createArguments("MASTER"))
          .thenCombine(
              commands.dispatch(
                  CommandType.SENTINEL,
                  new ValueListOutput<>(StringCodec.UTF8),
                  createArguments("GET-MASTER-ADDR-BY-NAME")),
              (fields, address) ->
                  new Answer(
                      Long.parseLong(fields.getOrDefault("config-epoch", "0")),
                      new Address(address.get(0), Integer.parseInt(address.get(1)))))
          .toCompletableFuture();
    }

    private CommandArgs<String, String> createArguments(String subcommand) {
      return new CommandArgs<>(StringCodec.UTF8).add(subcommand).add(primaryName);
    }
  }
}
