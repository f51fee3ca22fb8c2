package io.phasegate.internal.rpc;

import com.google.protobuf.AbstractParser;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;

/**
 * A message that stays serialized, for a caller or handler that reads and writes its fields itself.
 * Nobody may modify its bytes.
 */
public final class EncodedMessage implements MessageLite {
  private final Type type;
  private final byte[] bytes;

  private EncodedMessage(Type type, byte[] bytes) {
    this.type = type;
    this.bytes = bytes;
  }

  /** Takes the bytes of the messages that {@code decoder} would parse. */
  public static final class Type extends AbstractParser<EncodedMessage> {
    private final Parser<? extends MessageLite> decoder;

    public Type(Parser<? extends MessageLite> decoder) {
      this.decoder = decoder;
    }

    public EncodedMessage wrapBytes(byte[] bytes) {
      return new EncodedMessage(this, bytes);
    }

    /** Takes {@code bytes} themselves, not a copy. */
    @Override
    public EncodedMessage parseFrom(byte[] bytes) {
      return wrapBytes(bytes);
    }

    /** Requires an {@code input} that reads from one array, as those of all transports do. */
    @Override
    public EncodedMessage parsePartialFrom(CodedInputStream input, ExtensionRegistryLite registry)
        throws InvalidProtocolBufferException {
      try {
        return wrapBytes(input.readRawBytes(input.getBytesUntilLimit()));
      } catch (IOException e) {
        throw new InvalidProtocolBufferException(e);
      }
    }
  }

  public MessageLite decodeMessage() throws InvalidProtocolBufferException {
    return type.decoder.parseFrom(bytes);
  }

  /** Returns the bytes themselves, not a copy. */
  @Override
  public byte[] toByteArray() {
    return bytes;
  }

  @Override
  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  @Override
  public int getSerializedSize() {
    return bytes.length;
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeRawBytes(bytes);
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    output.write(bytes);
  }

  @Override
  public Parser<EncodedMessage> getParserForType() {
    return type;
  }

  @Override
  public EncodedMessage getDefaultInstanceForType() {
    return type.wrapBytes(new byte[0]);
  }

  @Override
  public boolean isInitialized() {
    return true;
  }

  @Override
  public void writeDelimitedTo(OutputStream output) {
    throw new UnsupportedOperationException("an encoded message is only the body of a frame");
  }

  @Override
  public Builder newBuilderForType() {
    throw new UnsupportedOperationException("an encoded message has no builder");
  }

  @Override
  public Builder toBuilder() {
    return newBuilderForType();
  }
}
