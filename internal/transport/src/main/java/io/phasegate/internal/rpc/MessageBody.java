package io.phasegate.internal.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;

/** A received message before it is parsed. An {@link EncodedMessage} takes its bytes uncopied. */
public final class MessageBody {
  private final byte[] bytes;
  private final boolean isAliased;

  /**
   * Takes ownership of {@code bytes}. If {@code isAliased}, the message's byte fields are not
   * copied, and each keeps all of {@code bytes} reachable.
   */
  public MessageBody(byte[] bytes, boolean isAliased) {
    this.bytes = bytes;
    this.isAliased = isAliased;
  }

  public static MessageBody copyFrom(ByteString bytes) {
    return new MessageBody(bytes.toByteArray(), /* isAliased= */ false);
  }

  public <M> M parseMessage(Parser<M> parser) throws InvalidProtocolBufferException {
    if (!isAliased) {
      return parser.parseFrom(bytes);
    }
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }
}
