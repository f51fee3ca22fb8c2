package io.phasegate.internal.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.RedisNoScriptException;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.Base16;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A Lua script. Unlike a function library, a server accepts it while its memory is full. */
record Script(String source, String digest) {
  /** Reads a resource. A full server runs the script only if {@code allowedWhenFull}. */
  static Script load(String resourceName, boolean allowedWhenFull) {
    try (InputStream input =
        Objects.requireNonNull(Script.class.getResourceAsStream(resourceName))) {
      String source =
          (allowedWhenFull ? "#!lua flags=allow-oom\n" : "#!lua\n")
              + new String(input.readAllBytes(), UTF_8);
      return create(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns this script with a digest of its own for the server process {@code runId}. A restart
   * empties the script cache, so no later process knows that digest.
   */
  Script bindToProcess(String runId) {
    return create(source + "\n-- " + runId);
  }

  private static Script create(String source) {
    return new Script(source, Base16.digest(source.getBytes(UTF_8)));
  }

  /**
   * Runs the script by its digest. If the server does not have it, sends the source after {@code
   * loadCheck} has succeeded.
   */
  CompletableFuture<List<Object>> runCached(
      RedisAsyncCommands<byte[], byte[]> commands,
      Supplier<CompletableFuture<?>> loadCheck,
      byte[]... arguments) {
    return commands
        .<List<Object>>evalsha(digest, ScriptOutputType.MULTI, new byte[0][], arguments)
        .toCompletableFuture()
        .exceptionallyCompose(
            error ->
                error instanceof RedisNoScriptException
                    ? loadCheck.get().thenCompose(unused -> runSource(commands, arguments))
                    : CompletableFuture.failedFuture(error));
  }

  CompletableFuture<List<Object>> runSource(
      RedisAsyncCommands<byte[], byte[]> commands, byte[]... arguments) {
    return commands
        .<List<Object>>eval(source, ScriptOutputType.MULTI, new byte[0][], arguments)
        .toCompletableFuture();
  }
}
