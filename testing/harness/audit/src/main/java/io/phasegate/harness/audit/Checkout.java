package io.phasegate.harness.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A built checkout of Phasegate, which supplies the nodes and the applications. */
record Checkout(Path directory) {
  Path getLauncher() {
    return directory.resolve("bin/phasegate");
  }

  String readApplicationClassPath() throws IOException {
    // Release 0.1.0 has no directory "testing".
    String module =
        Files.exists(directory.resolve("testing")) ? "testing/harness/audit" : "harness/audit";
    return directory.resolve(module + "/target/classes")
        + ":"
        + Files.readString(directory.resolve("cli/target/classpath.txt"));
  }
}
