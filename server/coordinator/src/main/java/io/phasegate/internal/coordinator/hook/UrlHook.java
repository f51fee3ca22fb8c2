package io.phasegate.internal.coordinator.hook;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Sends a GET request with the identity as URL-encoded query parameters. */
final class UrlHook extends BlockingHook {
  private final URI uri;

  UrlHook(String url, Executor executor) {
    super(executor);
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
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(uri + query).toURL().openConnection();
    try {
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout((int) TIMEOUT.toMillis());
      connection.setReadTimeout((int) TIMEOUT.toMillis());
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException(
            "the hook at host="
                + uri.getHost()
                + " answered with status="
                + connection.getResponseCode());
      }
      return connection.getInputStream().readNBytes(MAX_ANSWER_BYTES);
    } finally {
      connection.disconnect();
    }
  }
}
