package io.phasegate.harness.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.node.ClusterNode;
import io.phasegate.node.Node;
import io.phasegate.rpc.config.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a production node for a scenario. The arguments are the cluster file, the node ID and the
 * wall clock's offset in milliseconds. Each input line is a new offset.
 */
public final class HarnessNodeMain {
  private static final Logger LOGGER = LoggerFactory.getLogger(HarnessNodeMain.class);

  private HarnessNodeMain() {}

  public static void main(String[] arguments) throws IOException {
    ClusterConfig cluster = ClusterFile.load(Path.of(arguments[0]));
    OffsetClockEnvironment environment = new OffsetClockEnvironment();
    environment.setOffsetMillis(Long.parseLong(arguments[2]));
    try (Node node = Node.start(cluster, ClusterNode.getNode(cluster, arguments[1]), environment);
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8))) {
      Thread reporter = new Thread(() -> reportReadiness(node), "readiness");
      reporter.setDaemon(true);
      reporter.start();
      input.lines().mapToLong(Long::parseLong).forEach(environment::setOffsetMillis);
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
