package io.phasegate.harness.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.internal.node.ClusterNode;
import io.phasegate.internal.node.Node;
import io.phasegate.rpc.config.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a production node for a scenario. The arguments are the cluster file, the node ID and the
 * wall clock's offset in milliseconds. Each input line is a {@link Setting}, a space and its value
 * in milliseconds.
 */
public final class HarnessNodeMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(HarnessNodeMain.class);

  enum Setting {
    CLOCK_OFFSET,
    NETWORK_DELAY,
    LOG_DELAY
  }

  private HarnessNodeMain() {}

  public static void main(String[] arguments) throws IOException {
    ClusterConfig cluster = ClusterFile.load(Path.of(arguments[0]));
    FaultyEnvironment environment = new FaultyEnvironment();
    environment.setOffsetMillis(Long.parseLong(arguments[2]));
    AtomicLong networkDelayMillis = new AtomicLong();
    try (Node node =
            Node.start(
                cluster,
                ClusterNode.getNode(cluster, arguments[1]),
                environment,
                transport -> transport.injectWriteDelay(networkDelayMillis::get));
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      Thread reporter = new Thread(() -> reportReadiness(node), "readiness");
      reporter.setDaemon(true);
      reporter.start();
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", 2);
        long millis = Long.parseLong(words[1]);
        switch (Setting.valueOf(words[0])) {
          case CLOCK_OFFSET -> environment.setOffsetMillis(millis);
          case NETWORK_DELAY -> networkDelayMillis.set(millis);
          case LOG_DELAY -> environment.setLogDelay(Duration.ofMillis(millis));
        }
      }
    }
  }

  private static void reportReadiness(Node node) {
    try {
      node.waitUntilReady(reason -> LOGGER.info("Not ready: {}", reason));
      System.out.println(ProcessProtocol.READY);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
