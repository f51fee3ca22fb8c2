import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.*;
import io.phasegate.client.queue.*;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.*;
import io.phasegate.client.table.*;
import io.phasegate.core.format.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** One worker process consumes two queues. Poison messages of one queue terminate it, and it is restarted each time. */
public class Case {
  record Task(long id, boolean isPoison) {}

  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final Format<Task> TASK = Format.define("task", 1, JsonCodec.of(Task.class));
  static final List<String> QUEUE_NAMES = List.of("images", "reports");

  static Phasegate connectSession(String service) {
    return Phasegate.builder().clusterFile(Path.of("cluster.yaml")).service(service).buildName("1").format(TASK).connect();
  }

  /** A poison message terminates the process after 0.5 s, and a healthy one takes 2 s. */
  public static class Worker {
    public static void main(String[] arguments) throws Exception {
      Phasegate session = connectSession("worker");
      for (String name : QUEUE_NAMES) {
        session.getQueue(TASK, name).consume(ConsumerOptions.DEFAULT.withVisibilityTimeout(Duration.ofSeconds(3)).withMaxAttempts(3), message -> {
          System.out.println("started " + message.getValue() + " attemptCount=" + message.getAttemptCount());
          Thread.sleep(message.getValue().isPoison() ? 500 : 2000);
          if (message.getValue().isPoison()) {
            Runtime.getRuntime().halt(1);
          }
          Files.writeString(Path.of("finished"), "");
        });
      }
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  static int runCase() throws Exception {
    Phasegate session = connectSession("web");
    Queue<Task> poisonQueue = session.getQueue(TASK, "images");
    Queue<Task> healthyQueue = session.getQueue(TASK, "same-queue".equals(System.getenv("VARIANT")) ? "images" : "reports");
    MessageBatch<Task> healthy = healthyQueue.createBatch(List.of(new Task(0, false)), Duration.ZERO);
    healthy.send().getOrThrow();
    int poisonCount = 0;
    boolean isDeadLetter = false;
    for (long deadline = System.nanoTime() + 100_000_000_000L; !isDeadLetter && !Files.exists(Path.of("finished")) && System.nanoTime() < deadline; ) {
      if (!IS_CONTROL || poisonCount == 0) {
        poisonQueue.enqueue(new Task(++poisonCount, true)).getOrThrow();
      }
      Process worker = new ProcessBuilder("java", "-Xmx128m", "-XX:-UsePerfData", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", System.getProperty("java.class.path"), "Case$Worker").inheritIO().start();
      while (!worker.waitFor(100, TimeUnit.MILLISECONDS) && !Files.exists(Path.of("finished")) && System.nanoTime() < deadline) {}
      worker.destroyForcibly();
      Thread.sleep(3000);
      isDeadLetter = healthyQueue.getDeadLetters().list(100).stream().anyMatch(letter -> healthy.getMessageIds().contains(letter.messageId()));
    }
    System.out.println("expected: the healthy message is no dead letter; got: isDeadLetter=" + isDeadLetter + " isFinished=" + Files.exists(Path.of("finished"))
        + " after " + poisonCount + " poison messages");
    return isDeadLetter ? 1 : Files.exists(Path.of("finished")) ? 0 : 2;
  }

  public static void main(String[] arguments) {
    try {
      System.exit(runCase());
    } catch (Exception error) {
      error.printStackTrace();
      System.out.println("expected: a complete setup; got: " + error);
      System.exit(2);
    }
  }
}
