package io.phasegate.marketplace;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The web program. It serves JSON on loopback:
 *
 * <ul>
 *   <li>GET and PUT {@code /listings/ID}
 *   <li>GET and PUT {@code /logins/USER}
 *   <li>PUT {@code /orders/ID} places an order; GET returns its receipt once it has been charged
 * </ul>
 */
final class WebServer implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Response(int status, Object body) {}

  private final HttpServer server;

  <L extends Listing, S, O extends Order> WebServer(
      Phasegate phasegate, Formats<L, S, O> formats, int port) throws IOException {
    Table<L> listings = phasegate.getTable(formats.listing());
    ReadThroughCache<L> cachedListings =
        phasegate.getReadThroughCache(formats.listing(), Marketplace.LISTING_KEY_PREFIX);
    Cache<S> logins = phasegate.getCache(formats.login());
    Queue<O> orders = phasegate.getQueue(formats.order(), OrderWorker.QUEUE_NAME);
    Table<Receipt> receipts = phasegate.getTable(Receipt.FORMAT);

    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    addRoute("/listings/", formats.types().listing(), cachedListings::get, listings::put);
    addRoute("/logins/", formats.types().login(), logins::get, logins::set);
    addRoute(
        "/orders/", formats.types().order(), receipts::get, (key, order) -> orders.enqueue(order));
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private <T> void addRoute(
      String prefix,
      Class<T> bodyType,
      Function<String, ReadResult<?>> read,
      BiFunction<String, T, WriteResult> write) {
    server.createContext(
        prefix,
        exchange -> {
          String key = exchange.getRequestURI().getPath().substring(prefix.length());
          try {
            sendResponse(
                exchange,
                switch (exchange.getRequestMethod()) {
                  case "GET" -> createResponse(read.apply(key));
                  case "PUT" ->
                      createResponse(
                          write.apply(key, JSON.readValue(exchange.getRequestBody(), bodyType)));
                  default ->
                      new Response(
                          405, "method=" + exchange.getRequestMethod() + " must be GET or PUT");
                });
          } catch (JacksonException e) {
            sendResponse(exchange, new Response(400, e.getOriginalMessage()));
          }
        });
  }

  private static Response createResponse(ReadResult<?> result) {
    if (result instanceof ReadResult.Value<?> found) {
      return new Response(200, found.value());
    }
    return new Response(result instanceof ReadResult.Miss ? 404 : 503, result.toString());
  }

  private static Response createResponse(WriteResult result) {
    if (result instanceof WriteResult.Acknowledged) {
      return new Response(200, result.toString());
    }
    return new Response(result instanceof WriteResult.Refused ? 503 : 504, result.toString());
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      byte[] body = JSON.writeValueAsBytes(response.body());
      exchange.getResponseHeaders().set("Content-Type", "application/json");
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
