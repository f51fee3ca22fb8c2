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

/** Puts a row, and then combines two updates of it in one commit. There is no fault. */
public class Case {
  record Counter(long count) {}

  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final Format<Counter> COUNTER = Format.define("counter", 1, JsonCodec.of(Counter.class));
  static final int ROUND_COUNT = 20;

  static int runCase() throws Exception {
    Table<Counter> table = Phasegate.builder().clusterFile(Path.of("cluster.yaml")).service("web").buildName("1").format(COUNTER).connect().getTable(COUNTER);
    int repeatCount = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      String key = "{tag}:" + round;
      long putRevision = table.put(key, new Counter(0)).getOrThrow();
      if (IS_CONTROL) {
        table.put("{tag}:other", new Counter(0)).getOrThrow();
      }
      List<CompletableFuture<WriteResult>> updates = new ArrayList<>();
      for (int index = 0; index < 2; index++) {
        updates.add(table.updateAsync(key, previous -> new Counter(previous.orElseThrow().count() + 1)));
      }
      List<Long> revisions = updates.stream().map(update -> update.join().getOrThrow()).toList();
      if (revisions.contains(putRevision)) {
        repeatCount++;
        System.out.println("key=" + key + ": the put has revision=" + putRevision + ", and the later updates have revisions=" + revisions);
      }
    }
    System.out.println("expected: a later write of a row never has the revision of an earlier value; got: the same revision in " + repeatCount + " of " + ROUND_COUNT + " rounds");
    return repeatCount == 0 ? 0 : 1;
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
