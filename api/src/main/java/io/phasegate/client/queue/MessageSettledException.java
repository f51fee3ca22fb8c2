package io.phasegate.client.queue;

import io.phasegate.core.Internal;

/**
 * Ends a handler whose message another delivery has completed or taken over. It is not an error,
 * and a handler should let it propagate.
 */
public final class MessageSettledException extends RuntimeException {
  private static final long serialVersionUID = 1;

  @Internal
  public MessageSettledException(String messageId) {
    super("messageId=" + messageId + " no longer belongs to this delivery", null, false, false);
  }
}
