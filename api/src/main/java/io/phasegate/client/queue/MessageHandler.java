package io.phasegate.client.queue;

/** Handles one message on a thread of the consumer, and may block. */
@FunctionalInterface
public interface MessageHandler<T> {
  /** Returning acknowledges the message. Throwing retries it, or makes it a dead letter. */
  void handleMessage(Message<T> message) throws Exception;
}
