package io.phasegate.rpc.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The network namespace of this process. */
final class NetworkNamespace {
  /** Unique across machines and boots; empty on a system without Linux's /proc. */
  static final String ID = readId();

  private NetworkNamespace() {}

  private static String readId() {
    try {
      return Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0)
          + "/"
          + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException e) {
      return "";
    }
  }
}
