package io.phasegate.cli;

import static io.phasegate.cli.UpgradeShop.*;

import com.google.protobuf.Int64Value;
import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.format.Format;
import io.phasegate.core.store.*;
import io.phasegate.membership.TrackingTransport;
import io.phasegate.protocol.StoreKind;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.config.ClusterFile;
import io.phasegate.rpc.netty.NettyTransport;
import io.phasegate.store.driver.StoreConnector;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** Fills a running cluster of an earlier release, and halts with messages in flight. */
final class FixtureWriter {
  private static final Path CLUSTER_FILE = Path.of("cluster.yaml");
  private static final ConsumerOptions OPTIONS =
      ORDER_OPTIONS.withMaxAttempts(1).withVisibilityTimeout(Duration.ofSeconds(10));

  /** Calls of the store method with this name are never sent or answered. */
  private static volatile String blockedMethod = "";

  private static final Semaphore BLOCKED_CALLS = new Semaphore(0);

  public static void main(String[] arguments) {
    try {
      writeFixture(arguments[0], arguments[1]);
      Runtime.getRuntime().halt(0);
    } catch (Throwable e) {
      e.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  private static void writeFixture(String signal, String release) throws Exception {
    Phasegate.Builder oldBuilder = createBuilder(CLUSTER_FILE, "old").format(OLD_TIMER);
    for (Stage stage : Stage.values()) {
      oldBuilder.format(stage.oldFormat);
    }
    Phasegate client;
    try (Phasegate old = oldBuilder.connect()) {
      client = connectWithBlockableStores();
      writeRows(old, client);
    }
    Queue<Cart> orders = client.getQueue(ORDER, "orders");
    orders.enqueue(createOrder("never-due"), Duration.ofDays(3_650)).getOrThrow();
    client.getQueue(ORDER, "backlog").enqueue(createOrder("ready-v1")).getOrThrow();
    runCommand("record-build cron.json");
    startChanges(client);
    writeMessages(client, orders, signal, release);
  }

  private static void writeRows(Phasegate old, Phasegate client) {
    old.getTable(Stage.TO_FINISH.oldFormat).put(QUARANTINED_KEY, QUARANTINED_CART).getOrThrow();
    client.getTable(PROFILE).put("deleted", createProfile(0)).getOrThrow();
    client.getTable(PROFILE).delete("deleted").getOrThrow();
    for (int index : listRowIndexes()) {
      String key = formatKey(index);
      client.getTable(PROFILE).put(key, createProfile(index)).getOrThrow();
      client.getTable(SETTING).put(key, createSetting(index)).getOrThrow();
      if (index % 2 == 0) {
        old.getTable(OLD_TIMER).put(key, Int64Value.of(index)).getOrThrow();
      } else {
        client.getTable(TIMER).put(key, createTimer(index)).getOrThrow();
      }
      for (Stage stage : Stage.values()) {
        old.getTable(stage.oldFormat).put(key, createOldCart(index)).getOrThrow();
        int history = index % HISTORY_COUNT;
        if (history != 0 && history != 4) {
          client.getTable(stage.format).put(key, createCart(index)).getOrThrow();
        }
        if (history == 1 || history == 2) {
          old.getTable(stage.oldFormat).put(key, getExpectedOldCart(index)).getOrThrow();
        }
      }
    }
  }

  private static void startChanges(Phasegate client) throws Exception {
    runCommand("start PENDING --to 2");
    runCommand("start EXPANDED --to 2 --hold before-switch");
    try (Phasegate worker = createDeployedBuilder(CLUSTER_FILE).backfill(true).connect()) {
      for (Stage stage : EnumSet.range(Stage.MIGRATED, Stage.CONTRACTED)) {
        runCommand("start " + stage + " --to 2");
        runCommand("wait " + stage + " --until migrated");
      }
      for (Format<?> format : List.of(ORDER, Stage.TO_ROLL_BACK.format, TIMER)) {
        convertSomeRows(client, format);
      }
      for (Stage stage : Stage.values()) {
        for (int index = 4; index < ROW_COUNT; index += HISTORY_COUNT) {
          client.getTable(stage.format).put(formatKey(index), createCart(index)).getOrThrow();
        }
      }
      runCommand("rollback ROLLED_BACK");
      runCommand("wait ROLLED_BACK --until rolled-back");
      runCommand("contract CONTRACTED --to 2");
      runCommand("wait CONTRACTED --until stable");
    }
    runCommand("rollback ROLLING_BACK");
    waitUntil(() -> client.getState().getFormatsOrThrow("ROLLING_BACK").getWriteVersion() == 1);
  }

  private static void convertSomeRows(Phasegate client, Format<?> format) throws Exception {
    String name = format.getName();
    runCommand("start " + name + " --to 2 --hold before-backfill");
    runCommand("throttle " + name + " --rate 10");
    runCommand("wait " + name + " --until migrating");
    runCommand("promote " + name + " --hold before-backfill");
    waitUntil(
        () ->
            countConvertedRows(client, format) >= ROW_COUNT / 6
                && (format != ORDER || runCommand("quarantine list " + name).contains("overflow")));
    runCommand("pause " + name);
    Thread.sleep(2_000);
    if (countConvertedRows(client, format) > ROW_COUNT * 3 / 4) {
      throw new IllegalStateException("the backfill of format=" + name + " was paused too late");
    }
  }

  private static long countConvertedRows(Phasegate client, Format<?> format) {
    return Arrays.stream(listRowIndexes())
        .filter(index -> readRow(client, format, index).storedVersion() == 2)
        .count();
  }

  private static ReadResult.Value<?> readRow(Phasegate client, Format<?> format, int index) {
    return (ReadResult.Value<?>) client.getTable(format).get(formatKey(index));
  }

  private static void writeMessages(Phasegate client, Queue<Cart> orders, String signal, String release)
      throws Exception {
    recordRevisions(client);
    Semaphore handledOrders = new Semaphore(0);
    orders.consume(
        OPTIONS,
        message -> {
          String name = message.getValue().owner();
          Cart debit = name.equals("leased") ? null : runDebit(client, message, release);
          switch (name) {
            case "settled" -> runCredit(client, message, release, debit);
            case "dead" -> throw new IllegalStateException("the order fails after its debit");
            default -> {
              handledOrders.release();
              Thread.sleep(Long.MAX_VALUE);
            }
          }
        });
    orders.enqueue(createOrder("settled")).getOrThrow();
    orders.enqueue(createOrder("dead")).getOrThrow();
    waitUntil(() -> orders.getDeadLetters().list(10).size() == 1);
    Thread.sleep(2_000);
    // The coordinator's leader would relay the outbox entries.
    if (new ProcessBuilder("stop_nodes.sh", signal, "coordinator").inheritIO().start().waitFor() != 0) {
      throw new IllegalStateException("the coordinators did not stop");
    }
    orders.enqueue(createOrder("leased")).getOrThrow();
    orders.enqueue(createOrder("debited")).getOrThrow();
    handledOrders.acquire(2);
    // From release 0.4.0 on, a follow-up in the table's database does not pass through the outbox.
    Semaphore stalledOrders =
        Files.exists(Path.of("postgres")) && release.compareTo("0.4.0") >= 0 ? handledOrders : BLOCKED_CALLS;
    blockedMethod = "completePendingWork";
    orders.enqueue(createOrder("relayed")).getOrThrow();
    stalledOrders.acquire();
    blockedMethod = "enqueueMessages";
    orders.enqueue(createOrder("unrelayed")).getOrThrow();
    stalledOrders.acquire();
    client.getQueue(ORDER, "backlog").enqueue(createOrder("ready-v2")).getOrThrow();
    orders.enqueue(createOrder("delayed"), Duration.ofSeconds(10)).getOrThrow();
  }

  private static void recordRevisions(Phasegate client) throws Exception {
    List<String> lines = new ArrayList<>();
    for (Format<?> format : listFormats()) {
      for (int index : format == LEDGER ? new int[0] : listRowIndexes()) {
        ReadResult.Value<?> row = readRow(client, format, index);
        lines.add("%s %d %d %d".formatted(format.getName(), index, row.revision(), row.storedVersion()));
      }
    }
    Files.write(Path.of("revisions.txt"), lines);
  }

  private static Phasegate connectWithBlockableStores() {
    ClusterConfig cluster = ClusterFile.load(CLUSTER_FILE);
    SystemEnvironment environment = new SystemEnvironment();
    TrackingTransport transport =
        new TrackingTransport(cluster, NettyTransport.create(cluster, Role.APPLICATION, 1));
    Stores stores = StoreConnector.openStores(cluster, environment, transport);
    Map<StoreKind, FencedStore> blockable = new HashMap<>(stores.getAll());
    blockable.put(StoreKind.TABLE, createBlockableStore(TableStore.class, stores.getTable()));
    blockable.put(StoreKind.QUEUE, createBlockableStore(QueueStore.class, stores.getQueue()));
    return createDeployedBuilder(CLUSTER_FILE)
        .advertisedHost(cluster.coordinator().nodes().get(0).address().host())
        .probePort(7_599)
        .environment(environment)
        .stores(new Stores(blockable), transport)
        .connect();
  }

  private static <S> S createBlockableStore(Class<S> type, S store) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals(blockedMethod) && arguments[0].toString().contains("outbox")) {
                BLOCKED_CALLS.release();
                return new CompletableFuture<>();
              }
              return method.invoke(store, arguments);
            }));
  }

  private static String runCommand(String commandLine) {
    String[] arguments = commandLine.split(" ");
    StringWriter output = new StringWriter();
    if (PhasegateCommand.createCommandLine(arguments).setOut(new PrintWriter(output)).execute(arguments) != 0) {
      throw new IllegalStateException("command=" + commandLine + " failed: " + output);
    }
    return output.toString();
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(50);
    }
  }
}
