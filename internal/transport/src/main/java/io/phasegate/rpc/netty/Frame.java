package io.phasegate.rpc.netty;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.ErrorCode;

/** An outgoing frame. docs/internals/protocol.md describes the layout. */
final class Frame {
  static final byte WIRE_VERSION = 6;
  static final byte REQUEST = 1;
  static final byte ONE_WAY = 2;
  static final byte RESPONSE = 3;
  static final byte FAILURE = 4;
  static final byte HELLO = 5;

  /** The call ID of a one-way message, and of a failure that ends the connection. */
  static final int NO_CALL_ID = 0;

  /** The method ID of the hello of a connection that has only background calls. */
  static final int BULK_HELLO_ID = 1;

  static final int HEADER_BYTES = 12;

  private final byte type;
  private final int methodId;
  private final byte[] body;

  /** Serializes {@code body} at once, while it is in the processor cache of the calling thread. */
  Frame(byte type, int methodId, MessageLite body) {
    this.type = type;
    this.methodId = methodId;
    this.body = body.toByteArray();
  }

  int getSize() {
    return HEADER_BYTES + body.length;
  }

  void writeTo(ByteBuf buffer, int callId) {
    buffer
        .writeInt(WIRE_VERSION << 24 | type << 16 | methodId)
        .writeInt(callId)
        .writeInt(body.length)
        .writeBytes(body);
  }

  /** The header of an incoming frame. */
  record Header(byte type, int methodId, int callId, int bodyBytes) {
    /** Parses and validates the header at the reader index, which stays unchanged. */
    static Header parse(ByteBuf buffer) {
      int index = buffer.readerIndex();
      if (buffer.getByte(index) != WIRE_VERSION) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT,
            "malformed frame: wireVersion="
                + buffer.getUnsignedByte(index)
                + " is not the supported version "
                + WIRE_VERSION
                + "; release 0.3.0 and earlier ones cannot run beside this one");
      }
      byte type = buffer.getByte(index + 1);
      if (type < REQUEST || type > HELLO) {
        throw new PhasegateException(
            ErrorCode.INVALID_ARGUMENT, "malformed frame: frameType=" + type + " is unknown");
      }
      Limits.checkSize("frameBytes", buffer.getUnsignedInt(index + 8), Limits.MAX_FRAME_BYTES);
      return new Header(
          type,
          buffer.getUnsignedShort(index + 2),
          buffer.getInt(index + 4),
          buffer.getInt(index + 8));
    }
  }
}
