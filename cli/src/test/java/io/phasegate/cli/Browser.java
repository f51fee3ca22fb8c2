package io.phasegate.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.phasegate.harness.servers.FreePorts;
import java.io.File;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts the Chromium that is on the PATH. */
final class Browser {
  private Browser() {}

  /** Skips the test if the browser is absent, unless the variable CI is true. */
  static ChromeDriver startHeadless() throws IOException {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(findExecutable("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--disable-dev-shm-usage",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(findExecutable("chromedriver"))
            .usingPort(FreePorts.allocatePort())
            .withTimeout(TestCluster.TIMEOUT)
            .build(),
        options);
  }

  private static File findExecutable(String name) {
    Optional<File> executable =
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    String message =
        name + " is not on the PATH; run `sudo apt-get install chromium chromium-driver`";
    assumeTrue(executable.isPresent() || Boolean.parseBoolean(System.getenv("CI")), message);
    return executable.orElseThrow(() -> new AssertionError(message));
  }
}
