package io.phasegate.harness.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.harness.audit.Build.Schema;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** One application process. It runs commands from standard input, and exits when that closes. */
final class ApplicationMain {
  static final String CONNECTED = "session is admitted";
  private static final int TRAFFIC_THREAD_COUNT = 4;
  private static final int SWEEP_THREAD_COUNT = 32;
  private static final int OPERATION_INTERVAL_MILLIS = 20;

  enum Command {
    SEED_REGISTERS,
    OVERWRITE_REGISTERS,
    START_TRAFFIC,
    STOP_TRAFFIC,
    READ_ALL_ROWS;

    String getReply() {
      return "completed " + this;
    }
  }

  private final Workload<?> workload;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean trafficEnabled;

  private ApplicationMain(Workload<?> workload) {
    this.workload = workload;
  }

  /** The arguments are the cluster file, the process name and the build. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    Path clusterFile = Path.of(arguments[0]);
    String process = arguments[1];
    Build build = Build.valueOf(arguments[2]);
    Schema<?> schema = build.createSchema();
    Recorder recorder = new Recorder(requireNonNull(clusterFile.getParent()), process, build);
    try (Phasegate session =
        Phasegate.builder()
            .clusterFile(clusterFile)
            .service("audit")
            .buildName(build.name())
            .instance(process)
            .format(schema.format())
            .cacheBinding(schema.format(), schema.format(), Workload.CACHE_PREFIX)
            .backfill(true)
            .backfillThreadCount(1)
            .connect()) {
      Workload<?> workload = new Workload<>(session, schema, recorder, process);
      QueueConsumer consumer = workload.startConsumer();
      System.out.println(CONNECTED);
      new ApplicationMain(workload).runCommands();
      consumer.close();
    }
  }

  private void runCommands() throws IOException, InterruptedException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Command command = Command.valueOf(line);
      switch (command) {
        case SEED_REGISTERS -> visitIndexes(workload::seedRegister);
        case OVERWRITE_REGISTERS -> visitIndexes(workload::overwriteRegister);
        case READ_ALL_ROWS -> visitIndexes(workload::readRows);
        case START_TRAFFIC -> startTraffic();
        case STOP_TRAFFIC -> stopTraffic();
      }
      System.out.println(command.getReply());
    }
    stopTraffic();
  }

  private void startTraffic() {
    trafficEnabled = true;
    for (int index = 0; index < TRAFFIC_THREAD_COUNT; index++) {
      Thread thread =
          new Thread(
              () -> {
                while (trafficEnabled) {
                  workload.runRandomOperation();
                  LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(OPERATION_INTERVAL_MILLIS));
                }
              });
      threads.add(thread);
      thread.start();
    }
  }

  private void stopTraffic() throws InterruptedException {
    trafficEnabled = false;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private static void visitIndexes(IntConsumer action) {
    ExecutorService executor = Executors.newFixedThreadPool(SWEEP_THREAD_COUNT);
    IntStream.range(0, Workload.REGISTER_COUNT)
        .mapToObj(index -> CompletableFuture.runAsync(() -> action.accept(index), executor))
        .toList()
        .forEach(CompletableFuture::join);
    executor.shutdown();
  }
}
