package io.phasegate.internal.runtime;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Thread-safe. */
public interface DiskFile extends AutoCloseable {
  long getSize();

  /** Returns {@code length} bytes from {@code offset}, or fewer at the end of the file. */
  ByteString read(long offset, int length);

  /** Consumes all of {@code source}. After a failure, any prefix may have been written. */
  void write(long offset, ByteBuffer source);

  /** Shortens the file to at most {@code size} bytes. */
  void truncate(long size);

  /** Makes earlier writes and truncations durable. */
  void sync();

  @Override
  void close();
}
