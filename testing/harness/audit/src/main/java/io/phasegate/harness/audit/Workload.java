package io.phasegate.harness.audit;

import io.phasegate.client.Phasegate;
import io.phasegate.client.cache.Cache;
import io.phasegate.client.cache.ReadThroughCache;
import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.client.queue.Queue;
import io.phasegate.client.queue.QueueConsumer;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.Table;
import io.phasegate.core.PhasegateException;
import io.phasegate.harness.audit.Build.Schema;
import io.phasegate.harness.audit.Build.Value;
import io.phasegate.harness.audit.Event.Kind;
import io.phasegate.harness.audit.Event.Outcome;
import io.phasegate.harness.audit.Event.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The application's recorded calls. A log is a row to which writers append tokens. A register is a
 * row or cache-only entry that they overwrite.
 */
final class Workload<T> {
  /** Enough for each shard to stage and refresh its rows with the default options. */
  static final int REGISTER_COUNT = 9000;

  static final String CACHE_PREFIX = "cached:";
  private static final int ENTRY_COUNT = 50;
  private static final String REGISTER_PREFIX = "register";
  private static final int MAX_DELAY_MILLIS = 25_000;

  /** The client's default. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(15);

  private static final class RedeliveryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RedeliveryException(String message) {
      super(message);
    }
  }

  private final Schema<T> schema;
  private final Recorder recorder;
  private final String process;
  private final Table<T> table;
  private final ReadThroughCache<T> cachedRows;
  private final Cache<T> cache;
  private final Queue<T> queue;
  private final AtomicLong tokenCount = new AtomicLong();

  Workload(Phasegate session, Schema<T> schema, Recorder recorder, String process) {
    this.schema = schema;
    this.recorder = recorder;
    this.process = process;
    table = session.getTable(schema.format());
    cachedRows = session.getReadThroughCache(schema.format(), CACHE_PREFIX);
    cache = session.getCache(schema.format());
    queue = session.getQueue(schema.format(), "jobs");
  }

  void runRandomOperation() {
    String token = createToken();
    Value value = new Value(token, token);
    T item = schema.toItem().apply(value);
    String log = chooseKey(Tokens.LOG_PREFIX, Tokens.LOG_COUNT);
    String register = chooseKey(REGISTER_PREFIX, REGISTER_COUNT);
    String entry = chooseKey("entry", ENTRY_COUNT);
    switch (ThreadLocalRandom.current().nextInt(24)) {
      case 0, 1 ->
          recordWrite(
              Kind.UPDATE, log, token, () -> table.update(log, row -> appendValue(row, value)));
      case 2 -> appendConditionally(log, value);
      case 3, 4, 5 -> recordWrite(Kind.PUT, register, token, () -> table.put(register, item));
      case 6 -> recordWrite(Kind.DELETE, register, "", () -> table.delete(register));
      case 7, 8 -> recordWrite(Kind.CACHE_SET, entry, token, () -> cache.set(entry, item));
      case 9 -> recordWrite(Kind.CACHE_DELETE, entry, "", () -> cache.delete(entry));
      case 10 -> recordWrite(Kind.ENQUEUE, token, token, () -> queue.enqueue(item, chooseDelay()));
      case 11, 12 -> recordRead(Kind.LOG_READ, log, table::get);
      case 13, 14 -> recordRead(Kind.REGISTER_READ, register, table::get);
      case 15, 16, 17 -> recordRead(Kind.CACHE_READ, entry, cache::get);
      default -> readThroughCache(log);
    }
  }

  /** Writes the register with {@code index} if it is absent. */
  void seedRegister(int index) {
    String key = REGISTER_PREFIX + index;
    if (recordRead(Kind.REGISTER_READ, key, table::get) instanceof ReadResult.Miss<T>) {
      putRegister(key);
    }
  }

  /** Writes the register with {@code index}, unless {@code index} is a multiple of 4. */
  void overwriteRegister(int index) {
    if (index % 4 != 0) {
      putRegister(REGISTER_PREFIX + index);
    }
  }

  private void putRegister(String key) {
    String token = createToken();
    T item = schema.toItem().apply(new Value(token, token));
    recordWrite(Kind.PUT, key, token, () -> table.put(key, item));
  }

  private String createToken() {
    return process + "." + tokenCount.incrementAndGet();
  }

  /** Reads the register with {@code index}, and the log with it if there is one. */
  void readRows(int index) {
    recordRead(Kind.REGISTER_READ, REGISTER_PREFIX + index, table::get);
    if (index < Tokens.LOG_COUNT) {
      recordRead(Kind.LOG_READ, Tokens.LOG_PREFIX + index, table::get);
      readThroughCache(Tokens.LOG_PREFIX + index);
    }
  }

  QueueConsumer startConsumer() {
    return queue.consume(
        ConsumerOptions.DEFAULT
            .withVisibilityTimeout(Duration.ofSeconds(5))
            .withRetryDelay(Duration.ofMillis(50))
            .withMaxAttempts(1000)
            .withErrorListener(this::recordConsumerFailure),
        this::handleMessage);
  }

  private void recordConsumerFailure(PhasegateException failure) {
    if (!(failure.getCause() instanceof RedeliveryException)) {
      recorder.recordFailure(Kind.CONSUMER_FAILURE, failure, OPERATION_TIMEOUT);
    }
  }

  private void handleMessage(Message<T> message) {
    Value value = schema.toValue().apply(message.getValue());
    String token = value.shared();
    String key = Tokens.getTargetKey(token);
    recorder.recordCall(
        Kind.DELIVERY,
        token,
        token,
        () -> new Outcome(Status.OK, message.getId(), message.getStoredVersion(), value));
    Outcome outcome =
        recorder.recordCall(Kind.STEP, key, token, () -> runStep(message, key, token));
    boolean forceRedelivery = ThreadLocalRandom.current().nextInt(8) == 0;
    if (outcome.status() != Status.OK || forceRedelivery) {
      throw new RedeliveryException(
          "redelivering token=" + token + " after status=" + outcome.status());
    }
  }

  private Outcome runStep(Message<T> message, String key, String token) throws Exception {
    try {
      message.runOnce(
          key,
          transaction -> {
            transaction.put(
                table, key, appendValue(transaction.get(table, key), new Value(token, "")));
            Tokens.findFollowUp(token)
                .ifPresent(
                    next ->
                        transaction.enqueue(queue, schema.toItem().apply(new Value(next, next))));
          });
      return Outcome.fromStatus(Status.OK, "");
    } catch (MessageSettledException e) {
      // This claims that another delivery committed the step, so later reads must have the token.
      return Outcome.fromStatus(Status.OK, "settled");
    }
  }

  private void appendConditionally(String key, Value suffix) {
    ReadResult<T> row = recordRead(Kind.LOG_READ, key, table::get);
    if (!(row instanceof ReadResult.Refusal<T>)) {
      long revision = row instanceof ReadResult.Value<T> found ? found.revision() : 0;
      recordWrite(
          Kind.CONDITIONAL_PUT,
          key,
          suffix.shared(),
          () -> table.putIfRevision(key, appendValue(row.getOrThrow(), suffix), revision));
    }
  }

  private T appendValue(Optional<T> row, Value suffix) {
    return schema.toItem().apply(row.map(schema.toValue()).orElse(Value.EMPTY).appendValue(suffix));
  }

  private void readThroughCache(String key) {
    recorder.recordCall(
        Kind.CACHED_LOG_READ,
        key,
        "",
        () -> {
          ReadThroughCache.Lookup<T> lookup = cachedRows.lookUpAsync(key).join();
          return describeRead(lookup.result(), lookup.cacheHit() ? Outcome.CACHE_HIT : "");
        });
  }

  private ReadResult<T> recordRead(Kind kind, String key, Function<String, ReadResult<T>> read) {
    Event event = recorder.startEvent(kind, key, "");
    ReadResult<T> result = read.apply(key);
    recorder.finishEvent(event, describeRead(result, ""));
    return result;
  }

  private Outcome describeRead(ReadResult<T> result, String detail) {
    if (result instanceof ReadResult.Refusal<T> refusal) {
      return Outcome.fromStatus(Status.REFUSED, refusal.code() + " " + refusal.message());
    }
    return result instanceof ReadResult.Value<T> found
        ? new Outcome(
            Status.OK, detail, found.storedVersion(), schema.toValue().apply(found.value()))
        : Outcome.fromVersion(0);
  }

  private void recordWrite(Kind kind, String key, String token, Supplier<WriteResult> write) {
    recorder.recordCall(kind, key, token, () -> describeWrite(write.get()));
  }

  private static Outcome describeWrite(WriteResult result) {
    if (result instanceof WriteResult.Refused refused) {
      return Outcome.fromStatus(Status.REFUSED, refused.code() + " " + refused.message());
    }
    if (result instanceof WriteResult.Unknown unknown) {
      return Outcome.fromStatus(Status.UNKNOWN, unknown.code() + " " + unknown.message());
    }
    return Outcome.fromVersion(((WriteResult.Acknowledged) result).storedVersion());
  }

  /** Chooses low indexes far more often, so that some keys are contended and others stay cold. */
  private static String chooseKey(String prefix, int keyCount) {
    return prefix + (int) (keyCount * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
  }

  /** Delays some messages, so that they are stored in one phase and delivered in another. */
  private static Duration chooseDelay() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(MAX_DELAY_MILLIS));
  }
}
