import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.*;
import io.phasegate.client.queue.*;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.result.*;
import io.phasegate.client.table.*;
import io.phasegate.core.format.Format;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/** Runs a mixed load, and appends each operation to a history file. It reads one JSON request per line. */
public final class LoadApplication {
  static final ObjectMapper JSON = new ObjectMapper();
  static final String INJECTED_FAILURE = "injected handler failure";
  static final int TAGGED_ROW_COUNT = 100;
  /** Set in a row whose job function has received its own result. */
  static final int REPEATED_JOB_BIT = 0;
  static final List<String> KEY_SUFFIXES = List.of("", "", "", "", "~\u0000", "~\uFFFF", "~\uDBFF\uDFFF", "", "", "", "", "", "~" + "\u00e9".repeat(505));
  final Map<String, Format<Object>> formats = new HashMap<>();
  final Map<String, Table<Object>> tables = new HashMap<>();
  final Map<String, Queue<Object>> queues = new HashMap<>();
  final List<QueueConsumer> consumers = new CopyOnWriteArrayList<>();
  final ExecutorService executor = Executors.newCachedThreadPool();
  final AtomicLong sequence = new AtomicLong();
  final AtomicInteger runningLoopCount = new AtomicInteger();
  volatile boolean loadEnabled, failuresEnabled = true;
  JsonNode settings;
  FileOutputStream history;
  Phasegate session;
  ReadThroughCache<Object> rowCache, summaryCache;
  Cache<Object> logins;

  /** One history line. A write is logged before it starts, and again with its outcome. */
  final class Entry {
    final long id = sequence.incrementAndGet();
    final StringBuilder text = new StringBuilder();

    Entry(String kind, String key) {
      text.append("{\"id\":" + id + ",\"kind\":\"" + kind + "\",\"key\":\"" + key.split("~")[0] + "\",\"start\":" + System.nanoTime());
    }

    synchronized Entry add(String name, Object json) {
      text.append(",\"" + name + "\":" + json);
      return this;
    }

    Entry addText(String name, String value) {
      return add(name, JSON.getNodeFactory().textNode(value));
    }

    synchronized Entry write(String outcome) {
      try {
        history.write((text + ",\"outcome\":\"" + outcome + "\",\"end\":" + System.nanoTime() + "}\n").getBytes());
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
      return this;
    }

    ReadResult<Object> finishRead(ReadResult<Object> result) {
      if (result instanceof ReadResult.Value<Object> found) {
        add("value", Fields.of(found.value()).toJson()).add("revision", found.revision()).add("version", found.storedVersion()).write("value");
      } else if (result instanceof ReadResult.Refusal<Object> refusal) {
        addText("detail", refusal.code() + " " + refusal.message()).write("refused");
      } else {
        write("miss");
      }
      return result;
    }

    void finishWrite(WriteResult result) {
      if (result instanceof WriteResult.Acknowledged done) {
        add("revision", done.revision()).add("epoch", done.epoch()).add("version", done.storedVersion()).write("ok");
      } else if (result instanceof WriteResult.Refused refused) {
        addText("detail", refused.code() + " " + refused.message()).write("refused");
      } else if (result instanceof WriteResult.Unknown unknown) {
        addText("detail", unknown.code() + " " + unknown.message()).write("unknown");
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    new LoadApplication().serveRequests(JSON.readTree(arguments[0]));
  }

  void serveRequests(JsonNode settings) throws Exception {
    this.settings = settings;
    try {
      openSession();
    } catch (RuntimeException error) {
      sendReply(0, Map.of("error", error.toString()));
      System.exit(3);
    }
    sendReply(0, Map.of());
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      JsonNode request = JSON.readTree(line);
      executor.submit(() -> {
        Object reply;
        try {
          reply = handleRequest(request);
        } catch (Exception error) {
          error.printStackTrace();
          reply = Map.of("error", error.toString());
        }
        sendReply(request.get("id").asLong(), reply);
        return null;
      });
    }
    System.exit(0);
  }

  void openSession() throws IOException {
    sequence.set(settings.get("number").asLong() * 100_000_000L);
    history = new FileOutputStream(settings.get("historyFile").asText(), true);
    Phasegate.Builder builder = Phasegate.builder()
        .clusterFile(Path.of(settings.get("clusterFile").asText()))
        .service("web").buildName(settings.get("build").asText()).instance(settings.get("instance").asText())
        .probePort(11900).backfill(true).backfillThreadCount(1);
    for (Format<Object> format : BuildFormats.FORMATS) {
      formats.put(format.getName(), format);
      builder.format(format);
    }
    Format<Object> account = formats.get("account");
    for (int number = 1; number <= 20; number++) {
      long job = number;
      builder.backfillJob(account, "job-" + job, (key, value) -> {
        Fields f = Fields.of(value);
        return createRecord(new Fields(f.token(), f.count(), f.padding(), f.needs(), f.job() | 1L << ((f.job() >> job & 1) == 0 ? job : REPEATED_JOB_BIT), f.older(), f.newer(), f.purged(), f.all()));
      });
    }
    session = builder.cacheBinding(account, account, "row:").cacheBinding(account, formats.get("summary"), "summary:").connect();
    List.of("account", "ledger").forEach(name -> tables.put(name, session.getTable(formats.get(name))));
    List.of("orders", "backlog", "receipts").forEach(name -> queues.put(name, session.getQueue(formats.get("order"), name)));
    rowCache = session.getReadThroughCache(account, "row:");
    summaryCache = session.getReadThroughCache(account, formats.get("summary"), "summary:", value -> value);
    logins = session.getCache(formats.get("login"));
  }

  Object handleRequest(JsonNode request) throws Exception {
    switch (request.get("action").asText()) {
      case "start_load" -> startLoad(request.get("loops"));
      case "stop_load" -> {
        loadEnabled = false;
        while (runningLoopCount.get() > 0) Thread.sleep(20);
      }
      case "stop_failures" -> failuresEnabled = false;
      case "consume" -> consumers.add(startConsumer(request));
      case "close" -> {
        loadEnabled = false;
        while (runningLoopCount.get() > 0) Thread.sleep(20);
        consumers.forEach(QueueConsumer::close);
        session.close();
      }
      case "replay" -> {
        long count = 0;
        for (Queue<Object> queue : queues.values()) count += queue.getDeadLetters().replayAll();
        return Map.of("count", count);
      }
      case "run" -> {
        Semaphore permits = new Semaphore(48);
        for (JsonNode key : request.get("keys")) {
          permits.acquire();
          executor.submit(() -> {
            try {
              runOperation(request.get("kind").asText(), key.asText());
            } finally {
              permits.release();
            }
          });
        }
        permits.acquire(48);
      }
      default -> throw new IllegalArgumentException(request.toString());
    }
    return Map.of();
  }

  static Object createRecord(Fields fields) {
    return Versions.createRecord(BuildFormats.NEWEST, fields);
  }

  static String describeValue(Optional<Object> value) {
    return value.map(Fields::of).map(Fields::toJson).orElse("null");
  }

  /** Each run of the function writes its own token, so the history shows which run committed. */
  Function<Optional<Object>, Object> createIncrement(Entry parent, String table, String key) {
    return previous -> {
      Entry run = new Entry("run", key).add("parent", parent.id).addText("table", table).add("previous", describeValue(previous)).write("done");
      return createRecord(Fields.create(run.id, previous.map(value -> Fields.of(value).count()).orElse(0L) + 1, 0));
    };
  }

  /** Returns the stored key of a tagged row. The history has the key without its suffix. */
  static String addKeySuffix(String key) {
    return key.startsWith("{tag") ? key + KEY_SUFFIXES.get(Math.floorMod(key.hashCode(), KEY_SUFFIXES.size())) : key;
  }

  void runOperation(String kind, String historyKey) {
    String key = addKeySuffix(historyKey);
    try {
      if (kind.equals("table_burst") || kind.equals("cache_burst")) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
          calls.add(startAsync(kind.equals("table_burst") ? selectOne("put", "update", "update", "update", "delete", "get") : selectOne("cache_set", "cache_set", "cache_set", "cache_delete", "cache_get"), key));
        }
        calls.forEach(CompletableFuture::join);
        return;
      }
      if (kind.equals("set_burst") || kind.equals("ttl_burst")) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        for (int count = 2 + getRandom().nextInt(5); count > 0; count--) {
          calls.add(startAsync(kind.equals("ttl_burst") ? "cache_set_ttl" : "cache_set", key));
          if (getRandom().nextBoolean()) java.util.concurrent.locks.LockSupport.parkNanos(getRandom().nextInt(400_000));
        }
        calls.forEach(CompletableFuture::join);
        return;
      }
      if (kind.equals("batch_write") || kind.equals("batch_load")) {
        writeTaggedRows(key, kind.equals("batch_load"));
        return;
      }
      if (kind.startsWith("tagged_")) {
        runOperation(kind.substring("tagged_".length()), "{" + key + "}:" + getRandom().nextInt(TAGGED_ROW_COUNT));
        return;
      }
      if (kind.equals("consume_burst")) {
        try (QueueConsumer consumer = startConsumer(JSON.createObjectNode().put("queue", key.replaceAll("[0-9]", "")).put("concurrency", 200))) {
          Thread.sleep(getRandom().nextInt(150));
        }
        return;
      }
      Table<Object> accounts = tables.get("account");
      Entry entry = new Entry(kind, key);
      Supplier<Object> value = () -> createRecord(Fields.create(entry.write("pending").id, 1, 0));
      switch (kind) {
        case "get" -> entry.finishRead(accounts.get(key));
        case "ledger_get" -> entry.finishRead(tables.get("ledger").get(key));
        case "row_get", "summary_get" -> {
          var lookup = (kind.equals("row_get") ? rowCache : summaryCache).lookUpAsync(key).join();
          entry.add("hit", lookup.cacheHit()).finishRead(lookup.result());
        }
        case "cache_get" -> entry.finishRead(logins.get(key));
        case "cache_set" -> entry.finishWrite(logins.set(key, value.get()));
        case "cache_set_ttl" -> entry.finishWrite(logins.set(key, value.get(), Duration.ofMillis(1500)));
        case "cache_delete" -> entry.write("pending").finishWrite(logins.delete(key));
        case "put" -> entry.finishWrite(accounts.put(key, value.get()));
        case "large_put" -> entry.finishWrite(tables.get("ledger").put(key, createRecord(new Fields(entry.id, 1, createRandomText(), 0, 0, 0, 0, 0, null))));
        case "delete" -> entry.write("pending").finishWrite(accounts.delete(key));
        case "update" -> entry.write("pending").finishWrite(accounts.update(key, createIncrement(entry, "account", key)));
        case "conditional_put" -> {
          ReadResult<Object> read = new Entry("get", key).finishRead(accounts.get(key));
          if (read instanceof ReadResult.Refusal) return;
          if (getRandom().nextInt(20) == 0) Thread.sleep(getRandom().nextInt(1500));
          long revision = read instanceof ReadResult.Value<Object> found ? found.revision() : 0;
          entry.add("expected_revision", revision).add("previous", describeValue(read.getOrThrow()));
          entry.finishWrite(accounts.putIfRevision(key, value.get(), revision));
        }
        case "pair_update" -> entry.write("pending").finishWrite(session.writeBatch(List.of(
            RowMutation.update(formats.get("account"), key, createIncrement(entry, "account", key)),
            RowMutation.update(formats.get("ledger"), key, createIncrement(entry, "ledger", key)))));
        case "pair_get" -> {
          boolean reversed = getRandom().nextBoolean();
          for (String table : reversed ? List.of("ledger", "account") : List.of("account", "ledger")) {
            new Entry(table.equals("account") ? "get" : "ledger_get", key).add("pair", entry.id).finishRead(tables.get(table).get(key));
          }
        }
        case "send" -> sendMessages(entry, key);
        default -> throw new IllegalArgumentException(kind);
      }
    } catch (Exception error) {
      new Entry("exception", key).addText("detail", kind + " " + error).write("refused");
    }
  }

  /** Writes neighbouring rows of one tag atomically, and logs each as an operation of its own. */
  void writeTaggedRows(String tag, boolean loadsAll) {
    List<Entry> entries = new ArrayList<>();
    List<RowMutation> mutations = new ArrayList<>();
    Format<Object> account = formats.get("account");
    double share = loadsAll ? 1 : Math.pow(getRandom().nextDouble(), 3) * 0.6, deleteShare = loadsAll ? 0 : getRandom().nextInt(3) * 0.25;
    for (int index = 0; index < TAGGED_ROW_COUNT; index++) {
      if (getRandom().nextDouble() < share) {
        String key = addKeySuffix("{" + tag + "}:" + index);
        boolean deletes = getRandom().nextDouble() < deleteShare;
        Entry entry = new Entry(deletes ? "delete" : "put", key).add("batch", true).write("pending");
        entries.add(entry);
        mutations.add(deletes ? RowMutation.delete(account, key) : RowMutation.put(account, key, createRecord(Fields.create(entry.id, 1, 0))));
      }
    }
    if (!mutations.isEmpty()) {
      Collections.shuffle(mutations);
      WriteResult result = session.writeBatch(mutations);
      entries.forEach(entry -> entry.finishWrite(result));
    }
  }

  CompletableFuture<?> startAsync(String kind, String key) {
    Table<Object> accounts = tables.get("account");
    Entry entry = new Entry(kind, key);
    if (!kind.endsWith("get")) entry.write("pending");
    Object value = createRecord(Fields.create(entry.id, 1, 0));
    return switch (kind) {
      case "get" -> accounts.getAsync(key).thenAccept(entry::finishRead);
      case "put" -> accounts.putAsync(key, value).thenAccept(entry::finishWrite);
      case "delete" -> accounts.deleteAsync(key).thenAccept(entry::finishWrite);
      case "update" -> accounts.updateAsync(key, createIncrement(entry, "account", key)).thenAccept(entry::finishWrite);
      case "cache_get" -> logins.getAsync(key).thenAccept(entry::finishRead);
      case "cache_set" -> logins.setAsync(key, value).thenAccept(entry::finishWrite);
      case "cache_set_ttl" -> logins.setAsync(key, value, Duration.ofMillis(1500)).thenAccept(entry::finishWrite);
      default -> logins.deleteAsync(key).thenAccept(entry::finishWrite);
    };
  }

  /** The key starts with the queue name. A count of 13 makes the handler fail until stop_failures. */
  void sendMessages(Entry entry, String key) {
    String queue = key.replaceAll("[0-9]", "");
    List<Object> values = new ArrayList<>();
    List<Long> tokens = new ArrayList<>();
    for (int count = 1 + getRandom().nextInt(queue.equals("backlog") ? settings.path("maxBatchSize").asInt(12) : 3); count > 0; count--) {
      long token = sequence.incrementAndGet();
      tokens.add(token);
      long needs = settings.path("exemptMessages").asBoolean() && getRandom().nextInt(25) == 0 ? 1000 + BuildFormats.NEWEST : 0;
      values.add(createRecord(Fields.create(token, getRandom().nextInt(8) == 0 ? 13 : 1, needs)));
    }
    long delayMillis = getRandom().nextInt(4) == 0 ? getRandom().nextInt(20_000) : 0;
    entry.add("tokens", tokens).add("delay", delayMillis).write("pending");
    MessageBatch<Object> batch = queues.get(queue).createBatch(values, Duration.ofMillis(delayMillis));
    WriteResult result = batch.send();
    entry.finishWrite(result);
    if (result instanceof WriteResult.Unknown || (result instanceof WriteResult.Acknowledged && getRandom().nextInt(8) == 0)) {
      CompletableFuture.delayedExecutor(getRandom().nextInt(15_000), TimeUnit.MILLISECONDS, executor)
          .execute(() -> {
            if (loadEnabled) new Entry("resend", key).add("parent", entry.id).finishWrite(batch.send());
          });
    }
  }

  QueueConsumer startConsumer(JsonNode request) {
    String queue = request.get("queue").asText();
    long sleepMillis = request.path("sleepMillis").asLong();
    ConsumerOptions options = ConsumerOptions.DEFAULT
        .withConcurrency(request.get("concurrency").asInt())
        .withVisibilityTimeout(Duration.ofMillis(request.path("visibilityMillis").asLong(3000)))
        .withRetryDelay(Duration.ofMillis(100)).withMaxAttempts(3).withSteps("debit", "credit", "main")
        .withMaxSearchedShardCount(settings.path("maxSearchedShardCount").asInt(64))
        .withErrorListener(error -> {
          if (!error.getMessage().contains(INJECTED_FAILURE)) {
            new Entry("consumer_error", queue).addText("detail", error.getCode() + " " + error.getMessage()).write("refused");
          }
        });
    return queues.get(queue).consume(options, message -> handleMessage(queue, message, sleepMillis));
  }

  /** Each delivery picks random step keys. The effect row of a step is in the shard of that key. */
  void handleMessage(String queue, Message<Object> message, long sleepMillis) throws Exception {
    Fields fields = Fields.of(message.getValue());
    long token = fields.token();
    new Entry("delivery", queue).add("value", fields.toJson()).addText("message_id", message.getId())
        .add("attempt", message.getAttemptCount()).add("version", message.getStoredVersion()).write("done");
    if (failuresEnabled) Thread.sleep(sleepMillis);
    if (queue.equals("orders")) {
      Entry step = new Entry("step", "debit").add("message", token);
      String key = selectKey("row", 40, 2);
      Object price = message.runStep("debit", key, formats.get("price"), transaction -> {
        Entry run = writeEffect(transaction, step, "debit", key, token, true);
        transaction.enqueue(queues.get("receipts"), createRecord(Fields.create(run.id, 1, 0)), Duration.ofMillis(token % 7 == 0 ? 4000 : 0));
        return createRecord(Fields.create(run.id, 1, 0));
      });
      step.add("value", Fields.of(price).toJson()).write("ok");
      if (failuresEnabled && (fields.count() == 13 || getRandom().nextInt(10) == 0)) throw new IllegalStateException(INJECTED_FAILURE);
    }
    String name = queue.equals("orders") ? "credit" : "main";
    Entry step = new Entry("step", name).add("message", token);
    String key = selectKey("row", settings.get("rowCount").asInt(), 3);
    message.runStep(name, key, transaction -> writeEffect(transaction, step, name, key, token, queue.equals("orders")));
    step.write("ok");
    if (failuresEnabled && getRandom().nextInt(20) == 0) throw new IllegalStateException(INJECTED_FAILURE);
    new Entry("finished", queue).add("message", token).write("done");
  }

  Entry writeEffect(Transaction transaction, Entry step, String name, String key, long token, boolean updatesAccount) {
    String effectKey = "{" + key + "}:" + name + ":" + token;
    Entry run = new Entry("step_run", key).add("parent", step.id).add("message", token).addText("step", name).addText("effect_key", effectKey);
    if (updatesAccount) {
      Optional<Object> previous = transaction.get(tables.get("account"), key);
      run.add("previous", describeValue(previous));
      transaction.put(tables.get("account"), key, createRecord(Fields.create(run.id, previous.map(value -> Fields.of(value).count()).orElse(0L) + 1, 0)));
    }
    transaction.update(tables.get("ledger"), effectKey, previous -> createRecord(Fields.create(run.id, previous.map(value -> Fields.of(value).count()).orElse(0L) + 1, 0)));
    return run.write("done");
  }

  /** A loop has kinds, prefix, keyCount, skew and intervalMillis. */
  void startLoad(JsonNode loops) {
    loadEnabled = true;
    for (JsonNode loop : loops) {
      runningLoopCount.incrementAndGet();
      executor.submit(() -> {
        JsonNode kinds = loop.get("kinds");
        while (loadEnabled) {
          runOperation(kinds.get(getRandom().nextInt(kinds.size())).asText(), selectKey(loop.get("prefix").asText(), loop.get("keyCount").asInt(), loop.get("skew").asDouble()));
          Thread.sleep(getRandom().nextLong(2 * loop.get("intervalMillis").asLong() + 1));
        }
        return runningLoopCount.decrementAndGet();
      });
    }
  }

  static String selectKey(String prefix, int keyCount, double skew) {
    return prefix + (int) (keyCount * Math.pow(getRandom().nextDouble(), skew));
  }

  /** The log compresses its commands, so a large row needs random contents. */
  static String createRandomText() {
    byte[] bytes = new byte[660_000];
    getRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  static String selectOne(String... options) {
    return options[getRandom().nextInt(options.length)];
  }

  static ThreadLocalRandom getRandom() {
    return ThreadLocalRandom.current();
  }

  static void sendReply(long id, Object reply) throws IOException {
    System.out.println(JSON.writeValueAsString(Map.of("id", id, "reply", reply)));
  }
}
