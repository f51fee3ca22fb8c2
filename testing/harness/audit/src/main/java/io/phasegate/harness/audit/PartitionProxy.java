package io.phasegate.harness.audit;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards loopback connections, and delays all data and FINs while it is partitioned. */
final class PartitionProxy {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task);
            thread.setDaemon(true);
            return thread;
          });
  private volatile CompletableFuture<Boolean> healed = CompletableFuture.completedFuture(true);

  /** Returns a port that forwards to {@code targetPort} until the JVM exits. */
  int forwardPort(int targetPort) throws IOException {
    ServerSocket server = new ServerSocket(0, 50, LOOPBACK);
    executor.submit(
        () -> {
          while (true) {
            Socket client = server.accept();
            executor.submit(
                () -> {
                  try (client;
                      Socket target = new Socket(LOOPBACK, targetPort)) {
                    executor.submit(() -> copyBytes(target, client));
                    return copyBytes(client, target);
                  }
                });
          }
        });
    return server.getLocalPort();
  }

  void startPartition() {
    healed = new CompletableFuture<>();
  }

  void healPartition() {
    healed.complete(true);
  }

  private boolean copyBytes(Socket source, Socket destination) throws IOException {
    try (destination) {
      byte[] buffer = new byte[16_384];
      InputStream input = source.getInputStream();
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        healed.join();
        destination.getOutputStream().write(buffer, 0, length);
      }
      return healed.join();
    }
  }
}
