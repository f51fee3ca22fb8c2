package io.phasegate.client.queue;

/**
 * Ends a handler whose message another delivery has already completed. It is not an error, and a
 * handler should let it propagate.
 */
public final class MessageSettledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MessageSettledException(String messageId) {
    super("messageId=" + messageId + " is behind the inbox watermark", null, false, false);
  }
}
