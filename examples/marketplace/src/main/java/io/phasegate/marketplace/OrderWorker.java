package io.phasegate.marketplace;

import io.phasegate.client.Phasegate;
import io.phasegate.client.queue.AsyncMessageHandler;
import io.phasegate.client.queue.Message;
import io.phasegate.client.table.Table;
import java.util.concurrent.CompletableFuture;

/** The worker program: it charges the buyer of each order. */
public final class OrderWorker<O extends Order> implements AsyncMessageHandler<O> {
  public static final String QUEUE_NAME = "orders";

  private final Table<Receipt> receipts;

  public OrderWorker(Phasegate phasegate) {
    receipts = phasegate.getTable(Receipt.FORMAT);
  }

  /** A charge is not idempotent; {@code runOnce} keeps a redelivery from repeating it. */
  @Override
  public CompletableFuture<?> handleMessage(Message<O> message) {
    Order order = message.getValue();
    String key = Long.toString(order.id());
    Receipt empty = new Receipt(order.id(), 0, 0);
    return message.runOnceAsync(
        key,
        transaction ->
            transaction
                .getAsync(receipts, key)
                .thenAccept(
                    receipt ->
                        transaction.put(
                            receipts,
                            key,
                            receipt.orElse(empty).addCharge(order.computeTotalCents()))));
  }
}
