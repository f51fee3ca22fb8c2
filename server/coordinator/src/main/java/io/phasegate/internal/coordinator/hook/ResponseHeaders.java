package io.phasegate.internal.coordinator.hook;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Limits the wait for all headers of a response. A read timeout limits only each of its reads. */
final class ResponseHeaders {
  private ResponseHeaders() {}

  /** Sends the request and returns its status, or disconnects and throws after {@code timeout}. */
  static int awaitStatus(HttpURLConnection connection, Duration timeout) throws IOException {
    CompletableFuture<Void> expiry =
        new CompletableFuture<Void>()
            .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS);
    expiry.thenRunAsync(connection::disconnect);
    try {
      // After a disconnection, this can still return the status of an incomplete response.
      int status = connection.getResponseCode();
      if (expiry.cancel(/* mayInterruptIfRunning= */ false)) {
        return status;
      }
    } catch (IOException | RuntimeException e) {
      if (expiry.cancel(/* mayInterruptIfRunning= */ false)) {
        throw e;
      }
    }
    throw new IOException(
        "the response headers of host=%s exceeded timeout=%s"
            .formatted(connection.getURL().getHost(), timeout));
  }
}
