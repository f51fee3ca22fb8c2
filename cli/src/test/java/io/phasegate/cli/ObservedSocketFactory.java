package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/**
 * The JDBC driver's {@code socketFactory}, which shows each request to the sending thread's
 * observer.
 */
public final class ObservedSocketFactory extends SocketFactory {
  static final String URL_PARAMETER = "&socketFactory=" + ObservedSocketFactory.class.getName();
  static final ThreadLocal<Observer> OBSERVER = ThreadLocal.withInitial(() -> request -> {});

  /** An exception breaks the connection. */
  @FunctionalInterface
  interface Observer {
    /** Runs before {@code request} is sent. */
    void handleRequest(String request) throws Exception;

    default void handleSentRequest() throws Exception {}
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public OutputStream getOutputStream() throws IOException {
        OutputStream output = super.getOutputStream();
        return new ByteArrayOutputStream() {

          @Override
          public void flush() throws IOException {
            try {
              if (size() > 0) {
                OBSERVER.get().handleRequest(toString(UTF_8));
                writeTo(output);
                OBSERVER.get().handleSentRequest();
              }
            } catch (Exception e) {
              throw new IOException(e);
            } finally {
              reset();
            }
          }
        };
      }
    };
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException();
  }
}
