package io.phasegate.internal.store.driver;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Parses nested and stored Protobuf messages. */
public final class Messages {
  private Messages() {}

  /**
   * Parses {@code bytes}, or throws INVALID_ARGUMENT. The result's byte fields are not copied, so
   * each one keeps all of {@code bytes} reachable.
   */
  public static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "malformed message of byteCount=" + bytes.size() + ": " + e.getMessage());
    }
  }

  /** Parses a value of the local storage, which the caller must not modify afterwards. */
  public static <M> M parseMessage(Parser<M> parser, byte[] storedValue) {
    return parseStoredMessage(parser, UnsafeByteOperations.unsafeWrap(storedValue));
  }

  /**
   * Like {@link #parseMessage}, but malformed {@code bytes} are a storage failure, not a refusal.
   */
  public static <M> M parseStoredMessage(Parser<M> parser, ByteString bytes) {
    try {
      return parseMessage(parser, bytes);
    } catch (PhasegateException e) {
      throw new UncheckedIOException(
          new IOException("the storage is corrupt: " + e.getMessage(), e));
    }
  }
}
