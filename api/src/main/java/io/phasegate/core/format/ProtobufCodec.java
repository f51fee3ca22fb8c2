package io.phasegate.core.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.ExtensionRegistry;
import com.google.protobuf.Message;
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

  private ProtobufCodec(T defaultInstance, ProtobufShapes shapes) {
    super(shapes.getShape(defaultInstance));
    this.defaultInstance = defaultInstance;
    this.shapes = shapes;
    this.hasPlainType =
        !(defaultInstance instanceof DynamicMessage)
            && ProtobufLosses.isPlainType(defaultInstance.getDescriptorForType(), new HashSet<>());
    this.isExtendable =
        ProtobufExtensions.isExtendable(defaultInstance.getDescriptorForType(), new HashSet<>());
    this.extensions =
        isExtendable
            ? ProtobufExtensions.createRegistry(defaultInstance.getDescriptorForType())
            : ExtensionRegistry.getEmptyRegistry();
  }

  public static <T extends Message> ProtobufCodec<T> of(T defaultInstance) {
    return new ProtobufCodec<>(defaultInstance, new ProtobufShapes(Map.of()));
  }

  /** Declares the key of a repeated field, as {@link JsonCodec#withListKey} does for a list. */
  @Override
  public ProtobufCodec<T> withListKey(String listPath, String keyField) {
    return new ProtobufCodec<>(
        defaultInstance, shapes.withKey(getKeyedElement(listPath, keyField), keyField));
  }

  @Override
  ProtobufCodec<T> withoutListKeys() {
    return of(defaultInstance);
  }

  /** Returns true only if {@code payload} parses to {@code value}, which has no unknown field. */
  boolean isKnownDecodable(Message value, ByteString payload) {
    return hasPlainType
        && value.isInitialized()
        && !ProtobufLosses.mayHaveReplacedSurrogate(payload);
  }

  /** Returns {@code value} with the known extensions among its unknown fields parsed. */
  Message parseExtensions(Message value) {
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

  Message.Builder createBuilder() {
    return defaultInstance.newBuilderForType();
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
