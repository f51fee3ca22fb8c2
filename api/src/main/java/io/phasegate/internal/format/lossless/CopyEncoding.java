package io.phasegate.internal.format.lossless;

import io.phasegate.internal.format.conversion.Conversion;
import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.identity.ConverterPair;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a value once, if the converters between all live versions are proven copies. The versions
 * then have the same scalars, so no residual arises, and each can store what one of them can.
 */
public final class CopyEncoding {
  /** Another version's payload differs only in its property names, and so is within the limit. */
  private static final int MAX_PAYLOAD_BYTES = Limits.MAX_ENVELOPE_BYTES / 16;

  private CopyEncoding() {}

  /** Returns null if the general encoding must decide, which also describes a failure. */
  public static @Nullable Envelope tryEncode(
      List<ConverterPair> converters, Object newestValue, FormatState state) {
    if (converters.isEmpty() || state.getLiveVersionsCount() == 0) {
      return null;
    }
    Version version = converters.get(converters.size() - 1).upConversion().target();
    if (version.number() <= state.getLiveVersions(0)) {
      return null;
    }
    Version writeVersion = version;
    Object value = newestValue;
    Object writtenValue = value;
    try {
      for (int index = converters.size() - 1;
          version.number() > state.getLiveVersions(0);
          index--) {
        if (index < 0 || !converters.get(index).isProvenCopy()) {
          return null;
        }
        // Either converter throws if it dereferences a null component.
        Conversion up = converters.get(index).upConversion();
        value = converters.get(index).downConversion().convertForward(value);
        var unused = up.convertForward(value);
        version = up.source();
        if (version.number() == state.getWriteVersion()) {
          writeVersion = version;
          writtenValue = value;
        }
      }
      if (version.number() != state.getLiveVersions(0)
          || writeVersion.number() != state.getWriteVersion()) {
        return null;
      }
      Version.Encoded encoded = writeVersion.encodeWritten(writtenValue);
      return encoded.payload().size() > MAX_PAYLOAD_BYTES
          ? null
          : Envelope.newBuilder()
              .setVersion(writeVersion.number())
              .setPayload(encoded.payload())
              .build();
    } catch (IOException | RuntimeException | StackOverflowError e) {
      return null;
    }
  }
}
