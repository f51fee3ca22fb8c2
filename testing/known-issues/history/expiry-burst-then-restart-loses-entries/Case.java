import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * One build and default settings. Many entries expire in a period without writes to a replica, and later writes remove them together.
 * With the load stopped, the cache replicas then restart one at a time, each after the previous one is ready.
 */
public class Case {
  record Login(long user, String text) {}

  static final Format<Login> LOGIN = Format.define("login", 1, JsonCodec.of(Login.class));
  static final int KEY_COUNT = Integer.parseInt(System.getenv().getOrDefault("KEY_COUNT", "160000"));
  static final int CONCURRENCY = Integer.parseInt(System.getenv().getOrDefault("CONCURRENCY", "256"));
  static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));
  static final boolean HAS_PAUSE = !"idle".equals(System.getenv("VARIANT"));
  static final Set<String> ACKNOWLEDGED_KEYS = ConcurrentHashMap.newKeySet();
  static final AtomicInteger ERROR_COUNT = new AtomicInteger();

  static Cache<Login> openCache() {
    return Phasegate.builder().clusterFile(Path.of("cluster.yaml")).service("web").buildName("1").format(LOGIN).connect().getCache(LOGIN);
  }

  static void runCalls(int callCount, IntFunction<CompletableFuture<?>> call) {
    Semaphore permits = new Semaphore(CONCURRENCY);
    for (int index = 0; index < callCount; index++) {
      permits.acquireUninterruptibly();
      call.apply(index).whenComplete((result, error) -> permits.release());
    }
    permits.acquireUninterruptibly(CONCURRENCY);
  }

  static boolean checkWrite(WriteResult result) {
    ERROR_COUNT.addAndGet(result instanceof WriteResult.Acknowledged ? 0 : 1);
    return result instanceof WriteResult.Acknowledged;
  }

  static void setKeptKeys(Cache<Login> cache, String prefix, int keyCount) {
    runCalls(keyCount, index -> cache.setAsync(prefix + index, new Login(index, "")).thenAccept(result -> {
      if (checkWrite(result)) {
        ACKNOWLEDGED_KEYS.add(prefix + index);
      }
    }));
  }

  static void setExpiringKeys(Cache<Login> cache, String prefix, int keyCount, int valueLength, Duration ttl) {
    String text = "x".repeat(valueLength);
    runCalls(keyCount, index -> cache.setAsync(prefix + index, new Login(index, text), ttl).thenAccept(Case::checkWrite));
  }

  static void deleteKeys(Cache<Login> cache, String prefix, int keyCount) {
    runCalls(keyCount, index -> (IS_CONTROL && index % 4 != 0 ? cache.setAsync(prefix + index, new Login(index, "")) : cache.deleteAsync(prefix + index))
        .thenAccept(Case::checkWrite));
  }

  static void runConcurrently(Runnable... tasks) throws InterruptedException {
    List<Thread> threads = Arrays.stream(tasks).map(Thread::new).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  static List<String> listMisses(Cache<Login> cache, Collection<String> keys) {
    List<String> keyList = List.copyOf(keys);
    List<String> misses = new CopyOnWriteArrayList<>();
    runCalls(keyList.size(), index -> cache.getAsync(keyList.get(index)).thenAccept(result -> {
      if (result instanceof ReadResult.Miss) {
        misses.add(keyList.get(index));
      } else if (result instanceof ReadResult.Refusal) {
        ERROR_COUNT.incrementAndGet();
      }
    }));
    return misses;
  }

  static int runCase() throws Exception {
    for (String id : List.of("coordinator-1", "cache-1", "cache-2", "cache-3")) {
      Nodes.startNode(id);
    }
    for (int index = 0; index <= 3; index++) {
      Nodes.waitUntilReady(14100 + index);
    }
    List<Cache<Login>> caches = List.of(openCache(), openCache(), openCache(), openCache());
    long startNanos = System.nanoTime();
    if (HAS_PAUSE) {
      setExpiringKeys(caches.get(0), "early", KEY_COUNT, 0, Duration.ofSeconds(IS_CONTROL ? 3600 : 12));
      Nodes.signalNode("cache-2", "STOP");
      long pauseNanos = System.nanoTime();
      setKeptKeys(caches.get(0), "kept", 20000);
      Thread.sleep(Math.max(0, 12500 - (System.nanoTime() - pauseNanos) / 1_000_000));
      Nodes.signalNode("cache-2", "CONT");
      Thread.sleep(3000);
    } else {
      runConcurrently(
          () -> setKeptKeys(caches.get(0), "kept-a", 50000), () -> setKeptKeys(caches.get(1), "kept-b", 50000),
          () -> deleteKeys(caches.get(2), "absent-a", KEY_COUNT / 2), () -> deleteKeys(caches.get(3), "absent-b", KEY_COUNT / 2));
      Thread.sleep(31000);
    }
    setExpiringKeys(caches.get(0), "large", 400, 30000, Duration.ofSeconds(1));
    if (HAS_PAUSE) {
      setExpiringKeys(caches.get(0), "late", 50000, 0, Duration.ofSeconds(1));
      Thread.sleep(1500);
      setExpiringKeys(caches.get(0), "large-late", 400, 30000, Duration.ofSeconds(1));
    }
    Thread.sleep(2000);
    System.out.printf("acknowledgedKeyCount=%d errorCount=%d loadSeconds=%d%n", ACKNOWLEDGED_KEYS.size(), ERROR_COUNT.get(), (System.nanoTime() - startNanos) / 1_000_000_000);
    Nodes.fetchPage(14101, "/metrics").orElse("").lines().filter(line -> line.matches("phasegate_cache_(used|max)_bytes.*")).forEach(System.out::println);
    int earlierMissCount = listMisses(caches.get(0), ACKNOWLEDGED_KEYS).size();
    System.out.println("before the restarts: missCount=" + earlierMissCount);
    if ("1".equals(System.getenv("STOP_ONE"))) {
      Nodes.stopNode("cache-1");
      int missCount = listMisses(caches.get(0), ACKNOWLEDGED_KEYS.stream().limit(1000).toList()).size();
      System.out.println("expected: 1000 hits with one replica stopped; got: missCount=" + missCount + " errorCount=" + ERROR_COUNT);
      return missCount + ERROR_COUNT.get() == 0 ? 0 : 1;
    }
    for (int index = 1; index <= 3; index++) {
      Nodes.stopNode("cache-" + index);
      Nodes.startNode("cache-" + index);
      Nodes.waitUntilReady(14100 + index);
      Thread.sleep(1000);
    }
    Cache<Login> reader = openCache();
    List<String> misses = listMisses(reader, ACKNOWLEDGED_KEYS);
    Thread.sleep(4000);
    misses = listMisses(reader, misses);
    System.out.println("after the restarts, with all replicas ready: missCount=" + misses.size() + " errorCount=" + ERROR_COUNT + " " + misses.subList(0, Math.min(5, misses.size())));
    System.out.println("expected: all " + ACKNOWLEDGED_KEYS.size() + " acknowledged entries survive a rolling restart that waits for /ready; got: "
        + earlierMissCount + " misses before it and " + misses.size() + " after it");
    return misses.isEmpty() && earlierMissCount == 0 ? 0 : 1;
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
