package io.phasegate.harness.servers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A Redis or Valkey process. The variable PHASEGATE_REDIS_SERVER selects another executable. */
public final class RedisServer implements StoreServer {
  public static final String INSTALL_HINT =
      "redis-server is not on PATH; install it with `apt-get install redis-server`";
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private final ProcessBuilder builder;
  private final ProcessStarter starter;
  private final int port = FreePorts.allocatePort();
  private Process process;

  /** Starts a server in {@code directory} on a free port, and waits until it answers. */
  public RedisServer(Path directory, String... extraArguments)
      throws IOException, InterruptedException {
    this(directory, ProcessBuilder::start, List.of(extraArguments));
  }

  /** Like the other constructor, with a process that {@code starter} starts. */
  public RedisServer(Path directory, ProcessStarter starter, List<String> extraArguments)
      throws IOException, InterruptedException {
    this(directory, starter, List.of(), extraArguments);
  }

  /** Starts a sentinel, whose file begins with {@code configuration}. */
  static RedisServer startSentinel(Path directory, ProcessStarter starter, String configuration)
      throws IOException, InterruptedException {
    Path file = Files.createDirectories(directory).resolve("sentinel.conf").toAbsolutePath();
    Files.writeString(file, configuration);
    return new RedisServer(directory, starter, List.of(file.toString(), "--sentinel"), List.of());
  }

  private RedisServer(
      Path directory,
      ProcessStarter starter,
      List<String> firstArguments,
      List<String> extraArguments)
      throws IOException, InterruptedException {
    this.starter = starter;
    List<String> command =
        new ArrayList<>(
            List.of(
                findExecutable().orElseThrow(() -> new IOException(INSTALL_HINT)).toString(),
                "--bind",
                "127.0.0.1",
                "--port",
                Integer.toString(port),
                "--save",
                ""));
    command.addAll(1, firstArguments);
    command.addAll(extraArguments);
    builder =
        new ProcessBuilder(command)
            .directory(Files.createDirectories(directory).toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("server.log").toFile()));
    process = starter.startProcess(builder);
    waitUntilServing();
  }

  public static Optional<Path> findExecutable() {
    String name = System.getenv().getOrDefault("PHASEGATE_REDIS_SERVER", "redis-server");
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .map(directory -> Path.of(directory).resolve(name))
        .filter(Files::isExecutable)
        .findFirst();
  }

  @Override
  public String getUri() {
    return "redis://127.0.0.1:" + port;
  }

  public ProcessHandle getProcess() {
    return process.toHandle();
  }

  public int getPort() {
    return port;
  }

  /** Sends a signal such as STOP or CONT. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    if (new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor()
        != 0) {
      throw new IOException("could not send signal=" + signal + " to pid=" + process.pid());
    }
  }

  /** Sends an inline command and returns the first line of the reply. */
  public String sendCommand(String command) throws IOException {
    return exchangeLines(command, line -> true);
  }

  /** Returns a field of INFO, or an empty string if the server has none of that name. */
  public String readInfoField(String name) throws IOException {
    String prefix = name + ":";
    String line =
        exchangeLines("INFO\r\nPING", text -> text.startsWith(prefix) || text.matches("[-+].*"));
    return line.startsWith(prefix) ? line.substring(prefix.length()) : "";
  }

  /** Returns the first line of the reply that {@code selector} accepts. */
  String exchangeLines(String request, Predicate<String> selector) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.setSoTimeout((int) START_TIMEOUT.toMillis());
      socket.getOutputStream().write((request + "\r\n").getBytes(UTF_8));
      BufferedReader reader =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (selector.test(line)) {
          return line;
        }
      }
      throw new SocketException(
          "the server on port=" + port + " closed the connection before its reply");
    }
  }

  @Override
  public void restart() throws IOException, InterruptedException {
    close();
    process = starter.startProcess(builder);
    waitUntilServing();
  }

  private void waitUntilServing() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!isServing()) {
      if (process.waitFor(10, TimeUnit.MILLISECONDS) || System.nanoTime() - deadlineNanos > 0) {
        close();
        throw new IOException(
            "the server did not start; see server.log in directory=" + builder.directory());
      }
    }
  }

  private boolean isServing() {
    try {
      return sendCommand("PING").equals("+PONG");
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    kill();
  }

  @Override
  public void kill() {
    process.destroyForcibly().onExit().join();
  }
}
