import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;

/**
 * A reverted build has left a bad field in cache-only entries. A process of the old build sets those entries, and is
 * paused with SIGSTOP while `residuals purge` runs. After it has resumed, the next release must read no bad value.
 * CONTROL: the process is idle when it is paused, and begins its sets after it has resumed. CACHE=redis selects Redis.
 */
public class Case {
  static final int KEY_COUNT = 200;

  record CartV1(long revision) {}

  record Cart(long revision, String coupon) {}

  /** Sets each key in a thread of its own, from the first byte of standard input until the second. */
  static void runOldBuild(Format<CartV1> format) throws Exception {
    Cache<CartV1> carts = Fixture.connectSession("1.0", format).getCache(format);
    System.out.println();
    System.in.read();
    CountDownLatch startedThreads = new CountDownLatch(KEY_COUNT);
    for (int index = 0; index < KEY_COUNT; index++) {
      String key = "cart" + index;
      new Thread(() -> {
        for (long revision = 1; ; revision++) {
          carts.set(key, new CartV1(revision));
          if (revision == 3) {
            startedThreads.countDown();
          }
        }
      }).start();
    }
    startedThreads.await();
    System.out.println();
    System.in.read();
    Runtime.getRuntime().halt(0);
  }

  static void startLoad(Process process) throws Exception {
    process.getOutputStream().write('\n');
    process.getOutputStream().flush();
    process.getInputStream().read();
  }

  static void sendSignal(String name, Process process) throws Exception {
    new ProcessBuilder("kill", "-" + name, String.valueOf(process.pid())).start().waitFor();
  }

  public static void main(String[] arguments) throws Exception {
    Format<CartV1> oldFormat = Format.define("cart", 1, JsonCodec.of(CartV1.class));
    if (arguments.length > 0) {
      runOldBuild(oldFormat);
    }
    Format<Cart> format =
        oldFormat.addVersion(2, JsonCodec.of(Cart.class), old -> new Cart(old.revision(), ""), cart -> new CartV1(cart.revision()));
    Fixture.checkResult("bad_value_count=0", () -> {
      Process oldProcess =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(), "-Xmx256m", "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", System.getProperty("java.class.path"), "Case", "old")
              .redirectError(Path.of("old-build.log").toFile())
              .start();
      try {
        if (oldProcess.getInputStream().read() < 0) {
          throw new IllegalStateException("the old build has exited");
        }
        try (Phasegate session = Fixture.connectSession("2.0", format)) {
          for (int index = 0; index < KEY_COUNT; index++) {
            session.getCache(format).set("cart" + index, new Cart(0, "BAD")).getOrThrow();
          }
        }
        if (!Fixture.IS_CONTROL) {
          startLoad(oldProcess);
        }
        sendSignal("STOP", oldProcess);
        Fixture.CommandResult purge = Fixture.tryCommand("residuals", "purge", "cart", "2", "--confirm");
        if (purge.exitCode() == 3) {
          throw new Fixture.RefusalException(purge.output());
        } else if (purge.exitCode() != 0) {
          throw new IllegalStateException("the purge has exitCode=" + purge.exitCode());
        }
        Fixture.runCommand("residuals", "list", "cart");
        sendSignal("CONT", oldProcess);
        if (Fixture.IS_CONTROL) {
          startLoad(oldProcess);
        }
        Thread.sleep(4000);
      } finally {
        oldProcess.destroyForcibly().waitFor();
      }

      Cache<Cart> carts = Fixture.connectSession("2.1", format).getCache(format);
      int badValueCount = 0;
      for (int index = 0; index < KEY_COUNT; index++) {
        badValueCount += carts.get("cart" + index).getOrThrow().orElseThrow().coupon().equals("BAD") ? 1 : 0;
      }
      return "bad_value_count=" + badValueCount;
    });
  }
}
