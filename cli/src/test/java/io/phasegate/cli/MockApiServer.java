package io.phasegate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.phasegate.core.config.KubernetesConfig;
import io.phasegate.internal.rpc.tls.CertificateAuthority;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A Kubernetes API server on loopback, with the pod shop/web-0 and the node machine-1. */
final class MockApiServer implements AutoCloseable {
  private static final String PODS_PATH = "/api/v1/namespaces/shop/pods";
  private static final String POD_PATH = PODS_PATH + "/web-0";

  final KubernetesConfig config;
  final AtomicInteger requestCount = new AtomicInteger();
  final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
  volatile String expectedToken = "first-token";
  private final HttpsServer server;
  private final Map<String, JsonNode> objectsByPath = new ConcurrentHashMap<>();
  private final Queue<HttpExchange> watches = new ConcurrentLinkedQueue<>();

  MockApiServer(Path credentialsDirectory) throws Exception {
    CertificateAuthority.createCertificates(credentialsDirectory);
    Files.writeString(credentialsDirectory.resolve("token"), expectedToken);
    server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(createTlsContext(credentialsDirectory)));
    server.createContext("/", this::handleRequest);
    server.start();
    config =
        new KubernetesConfig(
            "https://127.0.0.1:" + server.getAddress().getPort(),
            credentialsDirectory,
            List.of("shop"));
  }

  void putPod(String fields) throws Exception {
    objectsByPath.put(POD_PATH, parseObject("Pod", fields));
  }

  void putNode(String fields) throws Exception {
    objectsByPath.put("/api/v1/nodes/machine-1", parseObject("Node", fields));
  }

  /** Removes the pod. Only the open watches receive its {@code finalFields}. */
  void deletePod(String finalFields) throws Exception {
    objectsByPath.remove(POD_PATH);
    waitForWatch();
    String event = "{\"type\":\"DELETED\",\"object\":" + parseObject("Pod", finalFields) + "}\n";
    for (HttpExchange watch : watches) {
      watch.getResponseBody().write(event.getBytes(UTF_8));
      watch.getResponseBody().flush();
    }
  }

  void waitForWatch() throws Exception {
    TestCluster.waitUntil(() -> !watches.isEmpty());
  }

  void endWatch() throws Exception {
    waitForWatch();
    watches.remove().close();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static JsonNode parseObject(String kind, String fields) throws Exception {
    return KubernetesSchemas.parseObjects("{apiVersion: v1, kind: %s, %s}".formatted(kind, fields))
        .get(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    clientPorts.add(exchange.getRemoteAddress().getPort());
    URI uri = exchange.getRequestURI();
    JsonNode object = objectsByPath.get(uri.getPath());
    if (!("Bearer " + expectedToken)
        .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendResponse(exchange, 401, "{\"kind\":\"Status\",\"reason\":\"Unauthorized\"}");
    } else if (uri.getPath().equals(PODS_PATH) && uri.getQuery().contains("watch=true")) {
      exchange.sendResponseHeaders(200, 0);
      watches.add(exchange);
    } else if (object == null) {
      sendResponse(exchange, 404, "{\"kind\":\"Status\",\"reason\":\"NotFound\"}");
    } else {
      sendResponse(exchange, 200, object.toString());
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  private static SSLContext createTlsContext(Path directory) throws Exception {
    String key = Files.readString(directory.resolve("table.key")).replaceAll("-----.*", "");
    Certificate certificate =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(
                new ByteArrayInputStream(Files.readAllBytes(directory.resolve("table.crt"))));
    KeyStore keys = KeyStore.getInstance("PKCS12");
    keys.load(null, null);
    keys.setKeyEntry(
        "server",
        KeyFactory.getInstance("EC")
            .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(key))),
        new char[0],
        new Certificate[] {certificate});
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(keys, new char[0]);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(factory.getKeyManagers(), null, null);
    return context;
  }
}
