package io.phasegate.harness.servers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A loopback port that leads to a server. As with DNS, an open connection keeps its server. */
final class MovableEndpoint implements AutoCloseable {
  private final ServerSocket listener =
      new ServerSocket(/* port= */ 0, /* backlog= */ 128, InetAddress.getLoopbackAddress());
  private volatile int targetPort;

  MovableEndpoint(int targetPort) throws IOException {
    this.targetPort = targetPort;
    startThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void moveTo(int port) {
    targetPort = port;
  }

  private interface SocketTask {
    void runTask() throws IOException;
  }

  private static void startThread(SocketTask task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.runTask();
              } catch (IOException expected) {
                // One of the task's sockets has closed, and the task has closed the other.
              }
            },
            "movable-endpoint");
    thread.setDaemon(true);
    thread.start();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      startThread(
          () -> {
            try (client;
                Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
              startThread(() -> forwardBytes(server, client));
              forwardBytes(client, server);
            }
          });
    }
  }

  private static void forwardBytes(Socket source, Socket destination) throws IOException {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      source.getInputStream().transferTo(destination.getOutputStream());
    }
  }

  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
