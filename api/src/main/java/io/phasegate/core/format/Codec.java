package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;

/**
 * Serializes one version of a format. Implementations are thread-safe.
 *
 * <p>A codec other than {@link JsonCodec} and {@link ProtobufCodec} is opaque: the library cannot
 * see its fields, so a change from or to it needs a merge function or {@link
 * Converter#declareLossless}.
 */
public interface Codec<T> {
  ByteString encode(T value) throws IOException;

  T decode(ByteString payload) throws IOException;

  /**
   * Returns whether {@code encoded}, the encoding of the value that {@code stored} decodes to, has
   * all the data of {@code stored}. A record for which it has not is never converted. Override this
   * if a value has several encodings, unless they are JSON or differ at every call by a nonce.
   */
  default boolean isEquivalent(ByteString stored, ByteString encoded) throws IOException {
    return stored.equals(encoded);
  }

  /**
   * Returns a map from field path to type description, from which the fingerprint is computed. The
   * coordinator admits no new version whose codec returns an empty one.
   */
  default Map<String, String> describeLayout() {
    return Map.of();
  }

  /**
   * Returns a map from field path to everything besides its type that affects its bytes or their
   * meaning, such as a date pattern. The extended fingerprint covers it.
   */
  default Map<String, String> describeEncodings() {
    return Map.of();
  }
}
