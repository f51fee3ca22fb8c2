package io.phasegate.internal.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;
import io.phasegate.protocol.WriteOrder;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;

/** Reads the elements of an array that a function of replica.lua returned, in order. */
final class FunctionReply {
  private final Iterator<?> elements;

  FunctionReply(List<?> elements) {
    this.elements = elements.iterator();
  }

  boolean hasRemaining() {
    return elements.hasNext();
  }

  FunctionReply readArray() {
    return new FunctionReply((List<?>) elements.next());
  }

  String readText() {
    Object element = elements.next();
    return element instanceof byte[] bytes ? new String(bytes, UTF_8) : String.valueOf(element);
  }

  long readNumber() {
    Object element = elements.next();
    return element instanceof Long number
        ? number
        : Long.parseUnsignedLong(new String((byte[]) element, UTF_8));
  }

  ByteString readBytes() {
    return ByteString.copyFrom((byte[]) elements.next());
  }

  boolean readFlag() {
    return readNumber() != 0;
  }

  long readIdentifier() {
    return HexFormat.fromHexDigitsToLong(readText());
  }

  WriteOrder readOrder() {
    ByteBuffer fields = ByteBuffer.wrap(HexFormat.of().parseHex(readText()));
    return WriteOrders.createOrder(fields.getLong(), fields.getLong(), fields.getLong());
  }

  FillToken readToken() {
    return FillToken.newBuilder().setIncarnation(readIdentifier()).setCounter(readNumber()).build();
  }

  <T> T readMessage(Parser<T> parser) {
    try {
      return parser.parseFrom((byte[]) elements.next());
    } catch (InvalidProtocolBufferException e) {
      throw new PhasegateException(
          ErrorCode.INTERNAL, "the cache server returned a malformed record: " + e.getMessage());
    }
  }
}
