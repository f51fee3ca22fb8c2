import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Sends each request to a random process of the shop, and compares each response with the expected
 * one. It fails at the first difference, and ends when the file {@code stop} exists.
 */
public class Traffic {
  private static final int CLIENT_COUNT = 4;
  private static final int INITIAL_PRODUCT_COUNT = 10_000;
  private static final int INITIAL_STOCK = 1_000_000;
  private static final Path STOP_FILE = Path.of("stop");
  private static final Path ROUNDS_FILE = Path.of("rounds.txt");

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<Long, String> expectedReceipts = new ConcurrentSkipListMap<>();

  /** The paths whose responses no longer change, so every later release must return them too. */
  private final List<Map.Entry<String, String>> finalResponses = new CopyOnWriteArrayList<>();

  private final AtomicInteger hotOrderCount = new AtomicInteger();
  private final AtomicInteger responseCount = new AtomicInteger();
  private volatile List<String> ports = List.of();

  public static void main(String[] arguments) throws Exception {
    ExecutorService clients = Executors.newFixedThreadPool(CLIENT_COUNT);
    try {
      new Traffic().runRounds(clients);
    } finally {
      clients.shutdownNow();
      Files.writeString(STOP_FILE, "");
    }
  }

  private void runRounds(ExecutorService clients) throws Exception {
    while (Files.notExists(STOP_FILE)) {
      ports = readPorts();
      Callable<Void> visit = this::visitShop;
      for (Future<Void> result : clients.invokeAll(Collections.nCopies(CLIENT_COUNT, visit))) {
        result.get();
      }
      int orderCount = hotOrderCount.get();
      checkResponse("/products/1", formatCard("Item-1", 1, INITIAL_STOCK - orderCount, orderCount));
      Files.writeString(ROUNDS_FILE, ports + "\n", StandardOpenOption.APPEND);
      Thread.sleep(50);
    }
    String receipts = "[" + String.join(",", expectedReceipts.values()) + "]";
    Instant deadline = Instant.now().plusSeconds(60);
    while (!sendRequest("GET", "/receipts", 200).equals(receipts)
        && Instant.now().isBefore(deadline)) {
      Thread.sleep(200);
    }
    checkResponse("/receipts", receipts);
    System.out.printf(
        "all responses were correct: responseCount=%s, receiptCount=%d%n",
        responseCount, expectedReceipts.size());
  }

  private Void visitShop() throws Exception {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String tag = UUID.randomUUID().toString();
    long cents = random.nextLong(1, 100_000);

    String customerId = sendPost("/customers?email=%s&firstName=Ann&lastName=de+%s", tag, tag);
    String productId = sendPost("/products?title=Draft&price=9.99&stock=5");
    String productPath = "/products/" + productId;
    checkResponse(productPath, formatCard("Draft", 999, 5, 0));
    sendPost("%s?title=%s&price=%s", productPath, tag, BigDecimal.valueOf(cents, 2));
    checkResponse(productPath, formatCard(tag, cents, 5, 1));

    String orderPath = "/orders/" + placeOrder(customerId, productId, 3, cents);
    checkResponse(orderPath, formatOrder("Ann de " + tag, tag, 3));
    // The commit violates a constraint, so the order must get no receipt.
    sendRequest("POST", "/orders?customerId=1&quantity=3&productId=" + productId, 409);
    sendPost("/customers/%s?firstName=Bo&lastName=%s", customerId, tag);
    checkFinalResponse(orderPath, formatOrder("Bo " + tag, tag, 3));
    String card = formatCard(tag, cents, 2, 2);
    checkFinalResponse(productPath, card);
    checkFinalResponse("/products?pattern=" + tag.substring(0, 30) + "%25", "[" + card + "]");

    // All clients write and cache product 1 at once. The end of the round checks it.
    int initialId = random.nextInt(2, INITIAL_PRODUCT_COUNT + 1);
    String hotOrderId = placeOrder(Integer.toString(initialId), "1", 1, 1);
    int minOrderCount = hotOrderCount.incrementAndGet();
    String hotCard = sendRequest("GET", "/products/1", 200);
    if (Stream.iterate(minOrderCount, count -> count + 1)
        .limit(CLIENT_COUNT)
        .noneMatch(count -> hotCard.equals(formatCard("Item-1", 1, INITIAL_STOCK - count, count)))) {
      throw new AssertionError("card=" + hotCard + " does not match orderCount=" + minOrderCount);
    }
    checkResponse("/orders/" + hotOrderId, formatOrder("Customer No" + initialId, "Item-1", 1));
    checkResponse(
        "/products/" + initialId, formatCard("Item-" + initialId, initialId, INITIAL_STOCK, 0));

    Map.Entry<String, String> earlier = finalResponses.get(random.nextInt(finalResponses.size()));
    checkResponse(earlier.getKey(), earlier.getValue());
    return null;
  }

  private String placeOrder(String customerId, String productId, int quantity, long cents)
      throws Exception {
    String id =
        sendPost("/orders?customerId=%s&productId=%s&quantity=%d", customerId, productId, quantity);
    expectedReceipts.put(
        Long.parseLong(id), "\"%s: %s USD\"".formatted(id, BigDecimal.valueOf(quantity * cents, 2)));
    return id;
  }

  private static String formatCard(String title, long cents, int stock, int updateCount) {
    return "{\"title\":\"%s\",\"price\":\"%s USD\",\"stock\":%d,\"updateCount\":%d}"
        .formatted(title, BigDecimal.valueOf(cents, 2), stock, updateCount);
  }

  private static String formatOrder(String customer, String product, int quantity) {
    return "{\"customer\":\"%s\",\"product\":\"%s\",\"quantity\":%d}"
        .formatted(customer, product, quantity);
  }

  private void checkFinalResponse(String path, String expected) throws Exception {
    checkResponse(path, expected);
    finalResponses.add(Map.entry(path, expected));
  }

  private void checkResponse(String path, String expected) throws Exception {
    String actual = sendRequest("GET", path, 200);
    if (!actual.equals(expected)) {
      throw new AssertionError("path=%s returned %s; expected %s".formatted(path, actual, expected));
    }
  }

  private String sendPost(String pathFormat, Object... arguments) throws Exception {
    return sendRequest("POST", pathFormat.formatted(arguments), 200);
  }

  private String sendRequest(String method, String path, int expectedStatus) throws Exception {
    String port = ports.get(ThreadLocalRandom.current().nextInt(ports.size()));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != expectedStatus) {
      throw new AssertionError(response + " does not have expectedStatus=" + expectedStatus);
    }
    responseCount.incrementAndGet();
    return response.body();
  }

  private static List<String> readPorts() throws IOException {
    List<String> ports = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of("instances"))) {
      for (Path file : files.toList()) {
        ports.add(Files.readString(file).strip());
      }
    } catch (NoSuchFileException removedByDeployment) {
      return readPorts();
    }
    return ports;
  }
}
