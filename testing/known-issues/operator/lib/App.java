import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.client.*;
import io.phasegate.client.cache.*;
import io.phasegate.client.queue.*;
import io.phasegate.client.result.*;
import io.phasegate.client.table.*;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.*;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;

/**
 * An application that executes one JSON command per line of standard input, and prints one JSON
 * result. The argument is a JSON object with service, build, backfill, formats and bindings.
 */
@SuppressWarnings({"unchecked", "rawtypes"})
public class App {
  public record CartV1(String name, long dollars, String fax) {}

  public record CartV2(String owner, long cents, String coupon) {}

  public record CartV3(String owner, long cents, String coupon, String note) {}

  public record Ledger(List<String> effects) {}

  static final Format<Ledger> LEDGER = Format.define("ledger", 1, JsonCodec.of(Ledger.class));
  static final Class[] TYPES = {null, CartV1.class, CartV2.class, CartV3.class};
  static final ObjectMapper MAPPER = new ObjectMapper();
  static final Map<String, Format> formats = new HashMap<>();
  static final Map<String, Class> types = new HashMap<>();
  static final Map<String, Object> handles = new java.util.concurrent.ConcurrentHashMap<>();
  static final List<QueueConsumer> consumers = new ArrayList<>();
  static final ConcurrentLinkedQueue<JsonNode> events = new ConcurrentLinkedQueue<>();
  static final CountDownLatch handlerLatch = new CountDownLatch(1);
  static Phasegate phasegate;
  static boolean hasDefect;
  static long centsPerDollar = 100;

  /** The conversion to version 2 throws if dollars * 100 overflows. */
  static Format createFormat(String name, int oldestVersion, int newestVersion, String defaultCoupon) {
    Format format = Format.define(name, oldestVersion, JsonCodec.of(TYPES[oldestVersion]));
    if (oldestVersion < 2 && newestVersion >= 2) {
      format = ((Format<CartV1>) format).addVersion(2, JsonCodec.of(CartV2.class),
          (CartV1 old) -> new CartV2(old.name(), convertDollars(old), defaultCoupon),
          (CartV2 cart) -> new CartV1(cart.owner(), cart.cents() / centsPerDollar, ""));
    }
    if (oldestVersion < 3 && newestVersion >= 3) {
      format = ((Format<CartV2>) format).addVersion(3, JsonCodec.of(CartV3.class),
          (CartV2 old) -> new CartV3(old.owner(), old.cents(), old.coupon(), ""),
          (CartV3 cart) -> new CartV2(cart.owner(), cart.cents(), cart.coupon()));
    }
    return format;
  }

  /** With hasDefect, the result is wrong for the owners whose name starts with "vip-". */
  static long convertDollars(CartV1 cart) {
    return Math.multiplyExact(cart.dollars(), hasDefect && cart.name().startsWith("vip-") ? 1 : centsPerDollar);
  }

  public static void main(String[] arguments) throws Exception {
    JsonNode settings = MAPPER.readTree(arguments[0]);
    hasDefect = settings.path("hasDefect").asBoolean();
    centsPerDollar = settings.path("centsPerDollar").asLong(100);
    Phasegate.Builder builder = Phasegate.builder()
        .clusterFile(Path.of(settings.path("clusterFile").asText("cluster.yaml")))
        .service(settings.path("service").asText("shop"))
        .buildName(settings.path("build").asText())
        .connectTimeout(Duration.ofSeconds(settings.path("connectTimeoutSeconds").asInt(40)))
        .backfill(settings.path("backfill").asBoolean())
        .backfillThreadCount(1);
    if (settings.has("instance")) {
      builder.instance(settings.get("instance").asText());
    }
    if (settings.has("advertisedHost")) {
      builder.advertisedHost(settings.get("advertisedHost").asText());
    }
    builder.probePort(settings.path("probePort").asInt());
    if (settings.path("ledger").asBoolean(true)) {
      formats.put("ledger", LEDGER);
      types.put("ledger", Ledger.class);
    }
    settings.path("formats").fieldNames().forEachRemaining(name -> {
      JsonNode range = settings.path("formats").get(name);
      formats.put(name, createFormat(name, range.get(0).asInt(), range.get(1).asInt(), range.path(2).asText("")));
      types.put(name, TYPES[range.get(1).asInt()]);
    });
    formats.values().forEach(builder::format);
    for (JsonNode name : settings.path("bindings")) {
      builder.cacheBinding(formats.get(name.asText()), formats.get(name.asText()), "row:");
    }
    try {
      phasegate = builder.connect();
    } catch (PhasegateException e) {
      System.out.println(describeError(e));
      Runtime.getRuntime().halt(0);
    }
    System.out.println("\"connected\"");
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Object result;
      try {
        result = executeCommand(MAPPER.readTree(line));
      } catch (Exception e) {
        result = describeError(e);
      }
      System.out.println(MAPPER.writeValueAsString(result));
    }
    consumers.forEach(QueueConsumer::close);
    phasegate.close();
    Runtime.getRuntime().halt(0);
  }

  static JsonNode describeError(Throwable error) {
    return MAPPER.createObjectNode()
        .put("error", error instanceof PhasegateException e ? e.getFailure().getCode().name() : "EXCEPTION")
        .put("message", error.toString());
  }

  static Object describeRead(Object result) {
    try {
      return ((ReadResult<?>) result).getOrThrow().orElse(null);
    } catch (PhasegateException e) {
      return describeError(e);
    }
  }

  static Object describeWrite(Object result) {
    return result instanceof WriteResult.Acknowledged ? "ok" : result.toString();
  }

  static Table getTable(String name) {
    return (Table) handles.computeIfAbsent("table/" + name, key -> phasegate.getTable(formats.get(name)));
  }

  static Cache getCache(String name) {
    return (Cache) handles.computeIfAbsent("cache/" + name, key -> phasegate.getCache(formats.get(name)));
  }

  static Queue getQueue(String name, String queue) {
    return (Queue) handles.computeIfAbsent("queue/" + name + "/" + queue, key -> phasegate.getQueue(formats.get(name), queue));
  }

  static Object executeCommand(JsonNode command) throws Exception {
    String name = command.path("format").asText();
    String operation = command.path("operation").asText();
    switch (operation) {
      case "consume":
        startConsumer(command, name);
        return "ok";
      case "closeConsumers":
        consumers.forEach(QueueConsumer::close);
        consumers.clear();
        return "ok";
      case "releaseHandlers":
        handlerLatch.countDown();
        return "ok";
      case "events":
        return events.toArray();
      case "state":
        return phasegate.getState().toString();
      case "epoch":
        return phasegate.getState().getEpoch();
      case "isVersionLive":
        return phasegate.isVersionLive(formats.get(name), command.path("version").asInt());
      case "getRecord":
        return getTable(name).get(command.path("key").asText()) instanceof ReadResult.Value<?> row
            ? Map.of("value", row.value(), "revision", row.revision(), "storedVersion", row.storedVersion()) : null;
      case "putIfRevision":
        return describeWrite(getTable(name).putIfRevision(command.path("key").asText(),
            MAPPER.treeToValue(command.get("value"), types.get(name)), command.path("revision").asLong()));
      case "unreadyReason":
        return phasegate.findUnreadyReason().orElse(null);
      default:
    }
    List<Object> results = new ArrayList<>();
    List<CompletableFuture<Object>> calls = new ArrayList<>();
    for (JsonNode item : command.path("items")) {
      calls.add(startCall(command, operation, name, item));
      if (calls.size() == 128) {
        calls.forEach(call -> results.add(call.join()));
        calls.clear();
      }
    }
    calls.forEach(call -> results.add(call.join()));
    return results;
  }

  static CompletableFuture<Object> startCall(JsonNode command, String operation, String name, JsonNode item) throws Exception {
    String key = item.path(0).asText();
    Object value = item.size() > 1 ? MAPPER.treeToValue(item.get(1), types.get(name)) : null;
    return switch (operation) {
      case "put" -> getTable(name).putAsync(key, value).thenApply(App::describeWrite);
      case "delete" -> getTable(name).deleteAsync(key).thenApply(App::describeWrite);
      case "get" -> getTable(name).getAsync(key).thenApply(App::describeRead);
      case "getCached" -> ((ReadThroughCache) handles.computeIfAbsent("readThrough/" + name,
          unused -> phasegate.getReadThroughCache(formats.get(name), "row:"))).getAsync(key).thenApply(App::describeRead);
      case "cacheSet" -> getCache(name).setAsync(key, value).thenApply(App::describeWrite);
      case "cacheDelete" -> getCache(name).deleteAsync(key).thenApply(App::describeWrite);
      case "cacheGet" -> getCache(name).getAsync(key).thenApply(App::describeRead);
      case "enqueue" -> getQueue(name, command.path("queue").asText())
          .enqueueAsync(value, Duration.ofMillis(command.path("delayMillis").asLong())).thenApply(App::describeWrite);
      default -> throw new IllegalArgumentException("operation=" + operation + " is unknown");
    };
  }

  /**
   * Each step appends its name to the ledger row "STEP/OWNER". The step "debit" sends a follow-up if
   * followUpQueue is set. After it, mode=fail throws, mode=hang blocks, and mode=wait blocks until
   * the command releaseHandlers.
   */
  static void startConsumer(JsonNode command, String name) {
    Table<Ledger> ledgers = getTable("ledger");
    String mode = command.path("mode").asText("normal");
    String queueName = command.path("queue").asText();
    Queue followUps = command.has("followUpQueue") ? getQueue(name, command.get("followUpQueue").asText()) : null;
    ConsumerOptions options = ConsumerOptions.DEFAULT.withSteps("debit", "credit")
        .withMaxAttempts(command.path("maxAttempts").asInt(10))
        .withConcurrency(command.path("concurrency").asInt(8))
        .withVisibilityTimeout(Duration.ofSeconds(command.path("visibilitySeconds").asInt(5)));
    Queue<Object> queue = getQueue(name, queueName);
    Format<Object> format = formats.get(name);
    consumers.add(queue.consume(options, message -> {
      Object value = message.getValue();
      JsonNode tree = MAPPER.valueToTree(value);
      String owner = tree.has("owner") ? tree.get("owner").asText() : tree.get("name").asText();
      ObjectNode event = MAPPER.createObjectNode().put("queue", queueName).put("id", message.getId());
      event.set("value", tree);
      if (mode.equals("failFirst")) {
        events.add(event);
        throw new IllegalStateException("mode=failFirst");
      }
      String debitKey = queueName + "/debit/" + owner;
      Object result = message.runStep("debit", debitKey, format, transaction -> {
        appendEffect(ledgers, transaction, debitKey, message.getId());
        if (followUps != null) {
          transaction.enqueue(followUps, value);
        }
        return value;
      });
      event.set("result", MAPPER.valueToTree(result));
      if (mode.equals("wait")) {
        events.add(event.deepCopy().put("isWaiting", true));
        handlerLatch.await();
      } else if (!mode.equals("normal")) {
        events.add(event);
        Thread.sleep(mode.equals("hang") ? Long.MAX_VALUE : 0);
        throw new IllegalStateException("mode=fail");
      }
      String creditKey = queueName + "/credit/" + owner;
      message.runStep("credit", creditKey, transaction -> {
        appendEffect(ledgers, transaction, creditKey, message.getId());
      });
      events.add(event);
    }));
  }

  static void appendEffect(Table<Ledger> ledgers, Transaction transaction, String key, String effect) {
    List<String> effects = new ArrayList<>(transaction.get(ledgers, key).map(Ledger::effects).orElse(List.of()));
    effects.add(effect);
    transaction.put(ledgers, key, new Ledger(effects));
  }
}
