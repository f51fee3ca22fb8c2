package io.phasegate.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards connections to a loopback port, and delays each request. */
final class DelayProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  DelayProxy(int serverPort, long delayMicros) throws IOException {
    threads.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
            threads.submit(() -> forwardBytes(client, server, delayMicros));
            threads.submit(() -> forwardBytes(server, client, 0));
          }
        });
  }

  /** A sleep of less than a millisecond is too imprecise. */
  static void spinFor(long micros) {
    long endNanos = System.nanoTime() + micros * 1000;
    while (System.nanoTime() - endNanos < 0) {
      Thread.onSpinWait();
    }
  }

  private static Void forwardBytes(Socket source, Socket target, long delayMicros)
      throws IOException {
    try (target) {
      target.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        spinFor(delayMicros);
        target.getOutputStream().write(buffer, 0, length);
      }
    }
    return null;
  }

  int getPort() {
    return listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }
}
