package io.phasegate.internal.store.queue;

import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.protocol.QueuePartition;
import java.nio.ByteBuffer;

/** The storage keys and record locators of a queue shard. */
final class QueueKeys {
  static final char CLOCK = 'c';
  static final char DEAD_LETTER = 'd';
  static final char LEASE_EXTENSION = 'e';
  static final char LAST_PRODUCER_ID = 'i';
  static final char PARTITION_COUNT = 'n';
  static final char PRODUCER = 'p';
  static final char PARTITION = 'q';
  static final char SCHEDULE = 's';
  static final char UNSETTLED_BLOCK = 'u';
  static final char WAITING_MESSAGE = 'w';

  private QueueKeys() {}

  static byte[] createPrefix(char kind, QueuePartition partition) {
    return Keys.createKey(
        kind, Keys.encodeName(partition.getFormat()), Keys.encodeName(partition.getQueue()));
  }

  static byte[] appendLong(byte[] prefix, long value) {
    return ByteBuffer.allocate(prefix.length + Long.BYTES).put(prefix).putLong(value).array();
  }

  /** Returns the value that {@link #appendLong} added last. */
  static long readLastLong(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }
}
