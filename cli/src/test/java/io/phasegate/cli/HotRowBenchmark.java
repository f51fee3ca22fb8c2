package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.core.config.Address;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.rpc.ForwardingTransport;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.internal.store.driver.TableMethods;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.Transport;
import io.phasegate.rpc.netty.NettyTransport;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Counts the table reads that one cached row causes when it is read and written often. Three
 * replicas of each store and the clients run in this JVM, each with its own connections. Argument:
 * {@code EMPTY_DIRECTORY}
 */
public final class HotRowBenchmark {
  record Item(String text) {}

  private static final Format<Item> ROW = Format.define("row", 1, JsonCodec.of(Item.class));
  private static final Format<Item> DERIVED = Format.define("derived", 1, JsonCodec.of(Item.class));
  private static final Item ITEM = new Item("x".repeat(190));
  private static final String KEY = "hot";
  private static final int CLIENT_COUNT = 8;
  private static final int READS_PER_SECOND = 20_000;
  private static final int DURATION_SECONDS = 5;
  private static final int MAX_PENDING_COUNT = 1000;

  private final List<Phasegate> clients = new ArrayList<>();
  private final LongAdder tableReadCount = new LongAdder();
  private final AtomicLong acknowledgedRevision = new AtomicLong();

  private HotRowBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (TestCluster cluster = TestCluster.startReplicated(Path.of(arguments[0]))) {
      new HotRowBenchmark().measureCaches(cluster);
    }
  }

  private void measureCaches(TestCluster cluster) {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(
          Phasegate.builder()
              .cluster(cluster.config)
              .service("benchmark")
              .buildName("benchmark")
              .transport(
                  new CountingTransport(NettyTransport.create(cluster.config, Role.APPLICATION, 1)))
              .format(ROW)
              .format(DERIVED)
              .cacheBinding(ROW, ROW, "")
              .cacheBinding(ROW, DERIVED, "")
              .connect());
    }
    writeRow(clients.get(0)).join();
    Function<Phasegate, ReadThroughCache<Item>> copy =
        client -> client.getReadThroughCache(ROW, "");
    Function<Phasegate, ReadThroughCache<Item>> derived =
        client -> client.getReadThroughCache(ROW, DERIVED, "", Function.identity());
    printTableReads("warm-up of the copy", copy, 100);
    printTableReads("warm-up of the derived entry", derived, 100);
    for (int writesPerSecond : List.of(100, 500)) {
      printTableReads("copy", copy, writesPerSecond);
      printTableReads("derived entry", derived, writesPerSecond);
    }
    clients.forEach(Phasegate::close);
  }

  private void printTableReads(
      String name, Function<Phasegate, ReadThroughCache<Item>> getCache, int writesPerSecond) {
    List<ReadThroughCache<Item>> caches = clients.stream().map(getCache).toList();
    List<CompletableFuture<?>> operations = new ArrayList<>();
    int writeCount = 0;
    tableReadCount.reset();
    long startNanos = System.nanoTime();
    for (int index = 0; index < READS_PER_SECOND * DURATION_SECONDS; index++) {
      LockSupport.parkNanos(
          startNanos + index * 1_000_000_000L / READS_PER_SECOND - System.nanoTime());
      if (operations.size() >= MAX_PENDING_COUNT) {
        operations.get(operations.size() - MAX_PENDING_COUNT).join();
      }
      operations.add(readRow(caches.get(index % CLIENT_COUNT)));
      if (index % (READS_PER_SECOND / writesPerSecond) == 0) {
        operations.add(writeRow(clients.get(writeCount++ % CLIENT_COUNT)));
      }
    }
    operations.forEach(CompletableFuture::join);
    System.out.printf(
        "%s: %d writes/s, %.2f table reads per write%n",
        name, writesPerSecond, tableReadCount.doubleValue() / writeCount);
  }

  private CompletableFuture<?> writeRow(Phasegate client) {
    return client
        .getTable(ROW)
        .putAsync(KEY, ITEM)
        .thenAccept(
            result -> acknowledgedRevision.accumulateAndGet(result.getOrThrow(), Math::max));
  }

  private CompletableFuture<?> readRow(ReadThroughCache<Item> cache) {
    long minRevision = acknowledgedRevision.get();
    return cache
        .getAsync(KEY)
        .thenAccept(
            result -> {
              if (!(result instanceof ReadResult.Value<Item> value
                  && value.revision() >= minRevision)) {
                throw new IllegalStateException(
                    "result="
                        + result
                        + " is not a value with at least minRevision="
                        + minRevision);
              }
            });
  }

  private final class CountingTransport extends ForwardingTransport {
    CountingTransport(Transport delegate) {
      super(delegate);
    }

    @Override
    public RpcChannel openChannel(Address address, RpcHandlers pushHandlers) {
      RpcChannel channel = delegate.openChannel(address, pushHandlers);
      return (RpcChannel)
          Proxy.newProxyInstance(
              RpcChannel.class.getClassLoader(),
              new Class<?>[] {RpcChannel.class},
              (proxy, method, arguments) -> {
                if (arguments != null && TableMethods.GET_ROW.equals(arguments[0])) {
                  tableReadCount.increment();
                }
                return method.invoke(channel, arguments);
              });
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
