package io.phasegate.simulator.random;

import io.phasegate.client.queue.ConsumerOptions;
import io.phasegate.client.queue.Message;
import io.phasegate.client.queue.Transaction;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Orders whose handler has two steps, a stored result and a follow-up receipt, each with an effect
 * on a {@link Ledger}. Handlers fail at random, and direct updates compete for the same rows. The
 * handlers of builds differ in their keys, steps and stored results.
 */
final class QueueTraffic {
  private static final String DEBIT = "debit";
  private static final String CREDIT = "credit";
  private static final String RECEIPT = "receipt";
  private static final String AUDIT = "audit";
  private static final double HANDLER_FAILURE_PROBABILITY = 0.1;
  private static final ConsumerOptions OPTIONS =
      ConsumerOptions.DEFAULT
          .withConcurrency(2)
          .withMaxAttempts(3)
          .withVisibilityTimeout(Duration.ofSeconds(1))
          .withRetryDelay(Duration.ofMillis(50))
          .withErrorListener(failure -> {});

  private final RunContext run;
  private final Checkers checkers;
  private final Map<Long, Long> orderIdsByReceipt = new HashMap<>();
  private boolean failingHandlers = true;

  QueueTraffic(RunContext run, Checkers checkers) {
    this.run = run;
    this.checkers = checkers;
  }

  void startConsumers(Application application) {
    ConsumerOptions options = OPTIONS.withMaxSearchedShardCount(run.drawBoolean(0.5) ? 0 : 64);
    // Version 2 adds the step AUDIT. Version 3 no longer runs it, and still declares it.
    application.orders.consumeAsync(
        application.build.newestVersion() == 1
            ? options.withSteps(DEBIT, CREDIT)
            : options.withSteps(DEBIT, AUDIT, CREDIT),
        message -> handleOrder(application, message));
    application.receipts.consumeAsync(
        options.withSteps(RECEIPT), message -> handleReceipt(application, message));
  }

  void stopFailingHandlers() {
    failingHandlers = false;
  }

  void runOperation(Application application) {
    switch (run.random.nextInt(4)) {
      case 0 -> updateLedger(application);
      case 1 -> readLedger(application, run.drawElement(Ledger.KEYS));
      default -> enqueueOrder(application);
    }
  }

  void enqueueOrder(Application application) {
    Payload order = createPayload(application.build::createMessage);
    Duration delay = run.drawBoolean(0.3) ? run.drawDuration(100, 5000) : Duration.ZERO;
    checkers.exactlyOnce.recordRequest(
        Stream.of(DEBIT, CREDIT, RECEIPT).map(step -> step + order.id()).toList(),
        checkers.trackWrite(application, "enqueue", application.orders.enqueueAsync(order, delay)));
  }

  void readAllLedgers(Application application) {
    Ledger.KEYS.forEach(key -> readLedger(application, key));
  }

  private void updateLedger(Application application) {
    String effect = "update" + run.generateId();
    CompletableFuture<WriteResult> update =
        checkers.trackWrite(
            application,
            "ledgerUpdate",
            application.ledgers.updateAsync(
                Ledger.getKey(effect, application.build), row -> Ledger.appendEffect(row, effect)));
    checkers.exactlyOnce.recordRequest(List.of(effect), update);
  }

  private void readLedger(Application application, String key) {
    checkers.trackRead(
        application,
        "ledgerRead",
        application.ledgers.getAsync(key),
        checkers.exactlyOnce.startLedgerRead(key));
  }

  private CompletableFuture<?> handleOrder(Application application, Message<Payload> message) {
    long orderId = receiveMessage(message);
    String effect = DEBIT + orderId;
    CompletableFuture<Payload> debit =
        message.runStepAsync(
            DEBIT,
            Ledger.getKey(effect, application.build),
            application.orders.getFormat(),
            transaction -> {
              Payload receipt = createPayload(application.build::createPayload);
              Payload followUp = createPayload(application.build::createMessage);
              orderIdsByReceipt.put(followUp.id(), orderId);
              transaction.enqueue(application.receipts, followUp);
              return appendEffect(application, transaction, effect).thenApply(unused -> receipt);
            });
    return checkers
        .trackStep(application, debit)
        .thenAccept(
            receipt -> {
              checkers.durability.checkReceivedPayload(receipt);
              checkers.exactlyOnce.checkStepResult(effect, receipt.id());
              endStep(effect);
            })
        .thenCompose(
            unused ->
                application.build.newestVersion() == 2
                    ? runStep(application, message, AUDIT, orderId)
                    : CompletableFuture.allOf())
        .thenCompose(
            unused ->
                application.build.newestVersion() == 2
                    ? runCreditWithResult(application, message, orderId)
                    : runStep(application, message, CREDIT, orderId));
  }

  /** Only version 2 stores a result of CREDIT, so it cannot finish what another build credited. */
  private CompletableFuture<Void> runCreditWithResult(
      Application application, Message<Payload> message, long orderId) {
    String effect = CREDIT + orderId;
    CompletableFuture<Payload> credit =
        message.runStepAsync(
            CREDIT,
            Ledger.getKey(effect, application.build),
            application.orders.getFormat(),
            transaction ->
                appendEffect(application, transaction, effect)
                    .thenApply(unused -> createPayload(application.build::createPayload)));
    return checkers
        .trackStep(
            application,
            credit
                .handle(
                    (result, error) -> {
                      if (error != null
                          && PhasegateException.from(error)
                              .getFailure()
                              .getMessage()
                              .contains("has no stored result")) {
                        run.incrementCount("messages.missingResults");
                        return CompletableFuture.allOf();
                      }
                      return credit.thenAccept(unused -> {});
                    })
                .thenCompose(outcome -> outcome))
        .thenCompose(unused -> credit)
        .thenAccept(
            result -> {
              checkers.durability.checkReceivedPayload(result);
              checkers.exactlyOnce.checkStepResult(effect, result.id());
              endStep(effect);
            });
  }

  private CompletableFuture<?> handleReceipt(Application application, Message<Payload> message) {
    return runStep(
        application,
        message,
        RECEIPT,
        Objects.requireNonNull(orderIdsByReceipt.get(receiveMessage(message))));
  }

  private CompletableFuture<Void> runStep(
      Application application, Message<Payload> message, String step, long orderId) {
    String effect = step + orderId;
    return checkers
        .trackStep(
            application,
            message.runStepAsync(
                step,
                Ledger.getKey(effect, application.build),
                transaction -> appendEffect(application, transaction, effect)))
        .thenRun(() -> endStep(effect));
  }

  private CompletableFuture<Void> appendEffect(
      Application application, Transaction transaction, String effect) {
    String key = Ledger.getKey(effect, application.build);
    checkers.exactlyOnce.recordAttempt(effect, key);
    return transaction
        .getAsync(application.ledgers, key)
        .thenAccept(
            row -> transaction.put(application.ledgers, key, Ledger.appendEffect(row, effect)));
  }

  private void endStep(String effect) {
    checkers.exactlyOnce.recordCommit(effect);
    if (failingHandlers && run.drawBoolean(HANDLER_FAILURE_PROBABILITY)) {
      throw new IllegalStateException("injected handler failure after effect=" + effect);
    }
  }

  private long receiveMessage(Message<Payload> message) {
    run.incrementCount(
        message.getAttemptCount() == 1 ? "messages.firstAttempts" : "messages.redeliveries");
    checkers.durability.checkReceivedPayload(message.getValue());
    return message.getValue().id();
  }

  private Payload createPayload(LongFunction<Payload> factory) {
    Payload payload = factory.apply(run.generateId());
    checkers.durability.recordSentPayload(payload);
    return payload;
  }
}
