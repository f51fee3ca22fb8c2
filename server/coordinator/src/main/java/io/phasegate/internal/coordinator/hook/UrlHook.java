package io.phasegate.internal.coordinator.hook;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Sends a GET request with the identity as URL-encoded query parameters. */
final class UrlHook extends BlockingHook {
  private final URI uri;
  private final Duration timeout;
  private final LongSupplier nanoClock;

  UrlHook(String url, Duration timeout, Executor executor, LongSupplier nanoClock) {
    super(executor);
    this.timeout = timeout;
    this.nanoClock = nanoClock;
    try {
      uri = new URI(url);
    } catch (URISyntaxException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "hookUrl is malformed: " + e.getReason() + " at index=" + e.getIndex());
    }
    if (!url.matches("https?://[^#]+")) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "hookUrl must be an http or https URL with no fragment");
    }
  }

  @Override
  byte[] fetchAnswer(Map<String, String> parameters) throws IOException {
    String query =
        parameters.entrySet().stream()
            .map(
                entry ->
                    entry.getKey()
                        + "="
                        + URLEncoder.encode(entry.getValue(), StandardCharsets.UTF_8))
            .collect(Collectors.joining("&", uri.getRawQuery() == null ? "?" : "&", ""));
    long deadlineNanos = nanoClock.getAsLong() + timeout.toNanos();
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(uri + query).toURL().openConnection();
    try {
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) timeout.toMillis());
      connection.setReadTimeout((int) timeout.toMillis());
      int status = ResponseHeaders.awaitStatus(connection, timeout);
      if (status != HttpURLConnection.HTTP_OK) {
        throw new IOException(
            "the hook at host=" + uri.getHost() + " answered with status=" + status);
      }
      return readBody(connection, deadlineNanos);
    } finally {
      connection.disconnect();
    }
  }

  /** The connection limits each read only, and reports no error for a body that ends early. */
  private byte[] readBody(HttpURLConnection connection, long deadlineNanos) throws IOException {
    InputStream input = connection.getInputStream();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    while (body.size() <= MAX_ANSWER_BYTES) {
      int nextByte = input.read();
      if (nanoClock.getAsLong() - deadlineNanos > 0) {
        throw new IOException("the hook at host=" + uri.getHost() + " exceeded timeout=" + timeout);
      }
      if (nextByte < 0) {
        if (body.size() < connection.getContentLengthLong()) {
          throw new IOException(
              "the answer of the hook at host=%s ended after byteCount=%d of contentLength=%d"
                  .formatted(uri.getHost(), body.size(), connection.getContentLengthLong()));
        }
        break;
      }
      body.write(nextByte);
    }
    return body.toByteArray();
  }
}
