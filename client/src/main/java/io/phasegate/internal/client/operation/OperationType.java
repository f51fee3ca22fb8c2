package io.phasegate.internal.client.operation;

import java.util.Locale;

/** A class of foreground operations whose latency is reported together. */
public enum OperationType {
  TABLE_READ,
  TABLE_WRITE,
  CACHE_READ,
  CACHE_WRITE,
  QUEUE_ENQUEUE,
  HANDLER_STEP,
  SQL_COMMIT;

  private final String label = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /** Returns the name in metrics and heartbeats, such as {@code table-read}. */
  public String getLabel() {
    return label;
  }
}
