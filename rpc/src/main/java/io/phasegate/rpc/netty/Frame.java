package io.phasegate.rpc.netty;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.phasegate.core.Limits;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;

/** An outgoing frame. docs/protocol.md describes the layout. */
record Frame(byte type, int methodId, int callId, MessageLite body) {
  static final byte WIRE_VERSION = 1;
  static final byte REQUEST = 1;
  static final byte ONE_WAY = 2;
  static final byte RESPONSE = 3;
  static final byte FAILURE = 4;

  /** The call ID of a one-way message, and of a failure that ends the connection. */
  static final int NO_CALL_ID = 0;

  static final int HEADER_BYTES = 12;

  int getSize() {
    return HEADER_BYTES + body.getSerializedSize();
  }

  void writeTo(ByteBuf buffer) {
    int bodyBytes = body.getSerializedSize();
    buffer.ensureWritable(HEADER_BYTES + bodyBytes);
    buffer
        .writeByte(WIRE_VERSION)
        .writeByte(type)
        .writeShort(methodId)
        .writeInt(callId)
        .writeInt(bodyBytes);
    CodedOutputStream output =
        CodedOutputStream.newInstance(buffer.nioBuffer(buffer.writerIndex(), bodyBytes));
    try {
      body.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    buffer.writerIndex(buffer.writerIndex() + bodyBytes);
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
                + WIRE_VERSION);
      }
      byte type = buffer.getByte(index + 1);
      if (type < REQUEST || type > FAILURE) {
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
