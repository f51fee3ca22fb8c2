package io.phasegate.internal.coordinator.hook;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.protocol.ErrorCode;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** Blocking reads of a Kubernetes API server, with a service account's credentials. */
final class KubernetesClient {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Duration WATCH_DURATION = Duration.ofMinutes(5);

  private final KubernetesConfig config;
  private final SSLSocketFactory socketFactory;

  KubernetesClient(KubernetesConfig config) {
    this.config = config;
    try {
      socketFactory = createSocketFactory(config.credentialsDirectory().resolve("ca.crt"));
      readToken();
    } catch (IOException | GeneralSecurityException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "hookKubernetes.credentialsDirectory=%s needs a valid ca.crt and token: %s"
              .formatted(config.credentialsDirectory(), e));
    }
  }

  /** Returns the object at {@code path}, or a missing node after status 404. */
  JsonNode getObject(String path) throws IOException {
    try (InputStream body = openStream(path, BlockingHook.TIMEOUT)) {
      return MAPPER.readTree(body);
    } catch (FileNotFoundException e) {
      return MissingNode.getInstance();
    }
  }

  /**
   * Passes each existing and future pod of {@code namespace} that is neither pending nor running to
   * {@code podConsumer}. Returns when the server ends the watch.
   */
  void watchFinishedPods(String namespace, Consumer<JsonNode> podConsumer) throws IOException {
    String path =
        "namespaces/%s/pods?watch=true&timeoutSeconds=%d&fieldSelector=%s"
            .formatted(
                namespace,
                WATCH_DURATION.toSeconds(),
                "status.phase%21%3DRunning%2Cstatus.phase%21%3DPending");
    try (InputStream body = openStream(path, WATCH_DURATION.plus(BlockingHook.TIMEOUT));
        MappingIterator<JsonNode> events = MAPPER.readerFor(JsonNode.class).readValues(body)) {
      while (events.hasNextValue()) {
        podConsumer.accept(events.nextValue().path("object"));
      }
    }
  }

  private InputStream openStream(String path, Duration readTimeout) throws IOException {
    HttpsURLConnection connection =
        (HttpsURLConnection)
            URI.create(config.apiServer()).resolve("/api/v1/" + path).toURL().openConnection();
    connection.setSSLSocketFactory(socketFactory);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) BlockingHook.TIMEOUT.toMillis());
    connection.setReadTimeout((int) readTimeout.toMillis());
    connection.setRequestProperty("Accept", "application/json");
    connection.setRequestProperty("Authorization", "Bearer " + readToken());
    ResponseHeaders.awaitStatus(connection, readTimeout);
    try {
      return connection.getInputStream();
    } catch (IOException e) {
      // The connection stays open, and cannot be reused, until the error's body is closed.
      try (InputStream errorBody = connection.getErrorStream()) {
        if (errorBody != null) {
          errorBody.transferTo(OutputStream.nullOutputStream());
        }
      }
      throw e;
    }
  }

  /** The kubelet rotates the token, so each request reads it. */
  private String readToken() throws IOException {
    String token = Files.readString(config.credentialsDirectory().resolve("token")).strip();
    if (!token.matches("\\p{Graph}+")) {
      throw new IOException("the token must be one word of ASCII characters");
    }
    return token;
  }

  private static SSLSocketFactory createSocketFactory(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(authorityFile)) {
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
    }
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context.getSocketFactory();
  }
}
