package io.phasegate.internal.store.replicated.storage;

/**
 * Iterates over a key range in unsigned byte order, as the range was when the cursor was opened. A
 * cursor may be handed to another thread.
 */
public interface Cursor extends AutoCloseable {
  /** Moves to the first or next entry, and returns whether there is one. */
  boolean advance();

  byte[] getKey();

  byte[] getValue();

  @Override
  void close();
}
