package io.phasegate.internal.rpc;

import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;

/** Native memory operations for other modules, which cannot name this module's relocated Netty. */
public final class DirectBuffers {
  private DirectBuffers() {}

  /** Frees a buffer from {@link ByteBuffer#allocateDirect}, which must not be used afterwards. */
  @SuppressWarnings("deprecation") // Java 17 has no API that frees a buffer before a collection.
  public static void freeBuffer(ByteBuffer buffer) {
    PlatformDependent.freeDirectBuffer(buffer);
  }
}
