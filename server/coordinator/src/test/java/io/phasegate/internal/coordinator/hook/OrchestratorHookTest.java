package io.phasegate.internal.coordinator.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.phasegate.protocol.MemberIdentity;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OrchestratorHookTest {
  private static final String INSTANCE = "web 1;$(echo x)&host=other";

  private static boolean isTerminated(OrchestratorHook hook, String instance) {
    return hook.isTerminated(MemberIdentity.newBuilder().setInstance(instance).build()).join();
  }

  @Test
  void commandReceivesInstanceAsText() {
    OrchestratorHook hook =
        new CommandHook(
            List.of(
                "sh",
                "-c",
                "[ \"$PHASEGATE_INSTANCE\" = \"$0\" ] && echo terminated || echo running",
                INSTANCE),
            BlockingHook.TIMEOUT,
            Runnable::run);
    assertThat(isTerminated(hook, INSTANCE)).isTrue();
    assertThat(isTerminated(hook, "web-2")).isFalse();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void commandAnswersAlthoughItsChildKeepsTheOutputOpen(@TempDir Path directory) {
    OrchestratorHook hook =
        new CommandHook(
            List.of(
                "sh",
                "-c",
                "while [ -d \"$0\" ]; do sleep 1; done 2>&1 & echo terminated",
                directory.toString()),
            BlockingHook.TIMEOUT,
            Runnable::run);

    // The JDK closes the pipe after the exit, unless the caller has begun to read it.
    for (int callCount = 0; callCount < 100; callCount++) {
      assertThat(isTerminated(hook, INSTANCE)).isTrue();
    }
  }

  /**
   * The child holds a named pipe open, so the reader sees its end only when the child has ended.
   */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void commandThatTimesOutLeavesNoChild(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("pipe");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    OrchestratorHook hook =
        new CommandHook(
            List.of(
                "sh",
                "-c",
                "(echo started; while [ -p \"$0\" ]; do sleep 1 >&-; done) >\"$0\" 2>&- & wait",
                pipe.toString()),
            Duration.ofSeconds(5),
            task -> new Thread(task).start());

    CompletableFuture<Boolean> answer = hook.isTerminated(MemberIdentity.getDefaultInstance());

    assertThat(Files.readAllLines(pipe)).containsExactly("started");
    assertThatThrownBy(answer::join).hasMessageContaining("exceeded timeout=");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void limitsDurationOfHeaders() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      OrchestratorHook hook =
          new UrlHook(
              "http://localhost:" + server.getLocalPort(),
              Duration.ofSeconds(3),
              task -> new Thread(task).start(),
              System::nanoTime);
      CompletableFuture<Boolean> answer = hook.isTerminated(MemberIdentity.getDefaultInstance());

      try (Socket socket = server.accept()) {
        OutputStream output = socket.getOutputStream();
        output.write("HTTP/1.1 200 OK\r\nX-Padding: ".getBytes(StandardCharsets.UTF_8));
        assertThatThrownBy(
                () -> {
                  while (true) {
                    output.write('x');
                    Thread.sleep(50);
                  }
                })
            .isInstanceOf(IOException.class);
      }

      assertThatThrownBy(answer::join).hasMessageContaining("exceeded timeout=");
    }
  }

  @Test
  void failingCommandExcludesNobody() {
    OrchestratorHook hook =
        new CommandHook(
            List.of("sh", "-c", "echo terminated; exit 3"), BlockingHook.TIMEOUT, Runnable::run);
    assertThatThrownBy(() -> isTerminated(hook, INSTANCE)).hasMessageContaining("exitCode=3");
  }

  @Test
  void urlReceivesInstanceAsEncodedParameter() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/instances",
        exchange -> {
          boolean matches =
              exchange
                  .getRequestURI()
                  .getRawQuery()
                  .contains(
                      "&instance=" + URLEncoder.encode(INSTANCE, StandardCharsets.UTF_8) + "&");
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write((matches ? "terminated\n" : "running\n").getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    server.start();
    try {
      OrchestratorHook hook =
          new UrlHook(
              "http://localhost:" + server.getAddress().getPort() + "/instances?zone=a",
              BlockingHook.TIMEOUT,
              Runnable::run,
              System::nanoTime);
      assertThat(isTerminated(hook, INSTANCE)).isTrue();
      assertThat(isTerminated(hook, "web-2")).isFalse();
    } finally {
      server.stop(0);
    }
  }

  @Test
  void refusesOversizedAnswer() {
    OrchestratorHook hook =
        new CommandHook(
            List.of("printf", "terminated%300s", "=false"), BlockingHook.TIMEOUT, Runnable::run);

    assertThatThrownBy(() -> isTerminated(hook, INSTANCE)).hasMessageContaining("maxBytes=256");
  }

  @Test
  void refusesIncompleteAnswer() throws IOException {
    assertUrlHookFails(
        System::nanoTime,
        "contentLength=16",
        exchange -> {
          exchange.sendResponseHeaders(200, "terminated=false".length());
          exchange.getResponseBody().write("terminated".getBytes(StandardCharsets.UTF_8));
          exchange.getResponseBody().flush();
          throw new IOException("the server closes the connection");
        });
  }

  @Test
  void limitsDurationOfWholeAnswer() throws IOException {
    AtomicLong nowNanos = new AtomicLong();
    assertUrlHookFails(
        () -> nowNanos.addAndGet(Duration.ofSeconds(2).toNanos()),
        "exceeded timeout=",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("terminated".getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
  }

  private static void assertUrlHookFails(
      LongSupplier nanoClock, String expectedMessage, HttpHandler handler) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    try {
      OrchestratorHook hook =
          new UrlHook(
              "http://localhost:" + server.getAddress().getPort(),
              BlockingHook.TIMEOUT,
              Runnable::run,
              nanoClock);
      assertThatThrownBy(() -> isTerminated(hook, INSTANCE)).hasMessageContaining(expectedMessage);
    } finally {
      server.stop(0);
    }
  }
}
