package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs a codec on the first values that a process writes in an older version. Without it, every
 * process would start to run that codec in the interpreter at the instant of the switch
 * (journal/switch-latency.md). Thread-safe.
 */
final class CodecWarmup {
  private static final int MAX_BYTES = 4 << 20;

  /** Bounds the number of values too, at what the JIT compiler's last tier needs. */
  private static final int MIN_BYTES_PER_VALUE = 256;

  private final AtomicLong remainingBytes = new AtomicLong(MAX_BYTES);

  /** Encodes and decodes {@code value}, until the limit is reached or {@code codec} fails. */
  <T> void runCodec(Codec<T> codec, T value) {
    if (remainingBytes.get() <= 0) {
      return;
    }
    try {
      ByteString payload = codec.encode(value);
      codec.decode(payload);
      remainingBytes.addAndGet(-Math.max(MIN_BYTES_PER_VALUE, payload.size()));
    } catch (IOException | RuntimeException | StackOverflowError e) {
      // The write does not need this codec, and so must not fail.
      remainingBytes.set(0);
    }
  }
}
