package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Message;
import io.phasegate.core.Internal;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.format.merge.Trial;
import io.phasegate.internal.format.protobuf.ProtobufExtensions;
import io.phasegate.internal.format.protobuf.ProtobufLosses;
import io.phasegate.internal.format.protobuf.ProtobufShapes;
import io.phasegate.internal.format.protobuf.UnknownFields;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.protocol.ErrorCode;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.TreeMap;

/** Serializes a Protobuf message in its binary encoding. Immutable. */
public final class ProtobufCodec<T extends Message> extends StructuredCodec<T> {
  private final T defaultInstance;
  private final ProtobufShapes shapes;
  private final boolean hasPlainType;
  private final boolean isExtendable;
  private final ExtensionRegistry extensions;

  private ProtobufCodec(T defaultInstance, ExtensionRegistry extensions, ProtobufShapes shapes) {
    super(shapes.getShape(defaultInstance));
    this.defaultInstance = defaultInstance;
    this.shapes = shapes;
    this.hasPlainType =
        !(defaultInstance instanceof DynamicMessage)
            && ProtobufLosses.isPlainType(defaultInstance.getDescriptorForType(), new HashSet<>());
    this.isExtendable =
        ProtobufExtensions.isExtendable(defaultInstance.getDescriptorForType(), new HashSet<>());
    this.extensions = extensions;
  }

  /** Throws INVALID_ARGUMENT if the type, or a message within it, has an extension range. */
  public static <T extends Message> ProtobufCodec<T> of(T defaultInstance) {
    ProtobufCodec<T> codec = of(defaultInstance, ExtensionRegistry.getEmptyRegistry());
    if (codec.isExtendable) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT,
          "type=%s can have proto2 extensions; declare those that this build reads with ProtobufCodec.of(defaultInstance, extensionRegistry)"
              .formatted(defaultInstance.getDescriptorForType().getFullName()));
    }
    return codec;
  }

  /**
   * Returns a codec whose reads and converters get the proto2 extensions of {@code extensions},
   * which must not change afterwards. Any other extension is kept as an unknown field.
   */
  public static <T extends Message> ProtobufCodec<T> of(
      T defaultInstance, ExtensionRegistry extensions) {
    return new ProtobufCodec<>(defaultInstance, extensions, new ProtobufShapes(Map.of()));
  }

  /** Declares the key of a repeated field, as {@link JsonCodec#withListKey} does for a list. */
  public ProtobufCodec<T> withListKey(String listPath, String keyField) {
    return new ProtobufCodec<>(
        defaultInstance, extensions, shapes.withKey(getKeyedElement(listPath, keyField), keyField));
  }

  @Override
  @Internal
  public ProtobufCodec<T> withoutListKeys() {
    return of(defaultInstance, extensions);
  }

  @Internal
  public boolean isExtendable() {
    return isExtendable;
  }

  /** Returns true only if {@code payload} parses to {@code value}, which has no unknown field. */
  @Internal
  public boolean isKnownDecodable(Message value, ByteString payload) {
    return hasPlainType
        && value.isInitialized()
        && !ProtobufLosses.mayHaveReplacedSurrogate(payload);
  }

  /** Returns {@code value} with the known extensions among its unknown fields parsed. */
  @Internal
  public Message parseExtensions(Message value) {
    if (!isExtendable || !UnknownFields.hasAnyField((StructShape) getShape(), value)) {
      return value;
    }
    return Trial.runOrElse(
        () -> {
          ByteString payload = ProtobufExtensions.removeReplacedCopies(value).toByteString();
          Message parsed = defaultInstance.getParserForType().parseFrom(payload, extensions);
          // No fingerprint covers an extension, so another build may have stored a wider type.
          return decode(parsed.toByteString()).equals(decode(payload)) ? parsed : value;
        },
        value);
  }

  @Internal
  public Message.Builder createBuilder() {
    return defaultInstance.newBuilderForType();
  }

  @Internal
  @Override
  public StructuredCodec<T> addListKey(String listPath, String keyField) {
    return withListKey(listPath, keyField);
  }

  @Override
  @SuppressWarnings("RedundantOverride") // The API declares it, and the superclass is internal.
  public Map<String, String> describeLayout() {
    return super.describeLayout();
  }

  @Override
  public Map<String, String> describeEncodings() {
    Map<String, String> encodings = new TreeMap<>();
    ProtobufShapes.describeEncodings(
        defaultInstance.getDescriptorForType(), "", new HashSet<>(), encodings);
    return encodings;
  }

  @Override
  public ByteString encode(T value) {
    return (isExtendable ? ProtobufExtensions.removeReplacedCopies(value) : value).toByteString();
  }

  @Override
  @SuppressWarnings("unchecked") // The parser of a message returns that message's class.
  public T decode(ByteString payload) throws IOException {
    return (T) defaultInstance.getParserForType().parseFrom(payload);
  }
}
