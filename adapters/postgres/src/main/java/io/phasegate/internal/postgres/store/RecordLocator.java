package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import java.util.HexFormat;

/** The address of one record, which unlike its {@link HeapPosition} survives an update. */
public record RecordLocator(int tableIndex, String key) {
  public static RecordLocator decode(ByteString locator, int tableCount) {
    if (locator.isEmpty() || Byte.toUnsignedInt(locator.byteAt(0)) >= tableCount) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "locator="
              + HexFormat.of().formatHex(locator.toByteArray())
              + " names no table of the format");
    }
    return new RecordLocator(locator.byteAt(0), locator.substring(1).toStringUtf8());
  }

  public ByteString encode() {
    return ByteString.copyFromUtf8((char) tableIndex + key);
  }
}
