package io.phasegate.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.phasegate.core.config.Address;
import io.phasegate.internal.rpc.ProbeResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a JVM whose hosts file is a FIFO with no writer, so that every lookup of a name blocks. */
class SlowResolverTest {
  @Test
  @Timeout(60)
  void blockedLookupDelaysNoOtherConnection(@TempDir Path directory) throws Exception {
    String hostsFile = directory.resolve("hosts").toString();
    Files.writeString(Path.of(hostsFile), "127.0.0.1 localhost\n");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + hostsFile,
                "-cp",
                System.getProperty("java.class.path"),
                SlowResolverTest.class.getName(),
                hostsFile)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Duration timeout = Duration.ofSeconds(20);
    try (NettyTransport transport = new NettyTransport(1)) {
      Address address = transport.listenForProbes(new Address("127.0.0.1", 0), 7).getAddress();
      ProbeResult expected =
          transport.probe(new Address("localhost", address.port()), timeout).join();
      assertThat(expected).isNotInstanceOf(ProbeResult.Unreachable.class);
      Files.delete(Path.of(arguments[0]));
      assertThat(new ProcessBuilder("mkfifo", arguments[0]).start().waitFor()).isZero();

      CompletableFuture<ProbeResult> blocked =
          transport.probe(new Address("blocked.test", address.port()), timeout);

      assertThat(transport.probe(address, timeout)).succeedsWithin(timeout).isEqualTo(expected);
      assertThat(blocked).succeedsWithin(timeout).isInstanceOf(ProbeResult.Unreachable.class);
    }
  }
}
