package io.phasegate.internal.format.conversion;

import com.fasterxml.jackson.core.JsonFactory;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.phasegate.core.format.Codec;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.core.format.ProtobufCodec;
import io.phasegate.internal.format.json.DirectJsonCodec;
import io.phasegate.internal.format.json.JsonComparison;
import io.phasegate.internal.format.json.JsonOmissions;
import io.phasegate.internal.format.json.JsonTrees;
import io.phasegate.internal.format.json.WrittenTimes;
import io.phasegate.internal.format.merge.FieldDiff;
import io.phasegate.internal.format.merge.FieldPatch;
import io.phasegate.internal.format.merge.Trial;
import io.phasegate.internal.format.protobuf.ProtobufExtensions;
import io.phasegate.internal.format.protobuf.ProtobufLosses;
import io.phasegate.internal.format.protobuf.UnknownFields;
import io.phasegate.internal.format.shape.CollectionShape;
import io.phasegate.internal.format.shape.Shape;
import io.phasegate.internal.format.shape.StructShape;
import io.phasegate.internal.format.shape.StructuredCodec;
import io.phasegate.internal.format.shape.ValueNode;
import io.phasegate.internal.protocol.NotationDifference;
import io.phasegate.internal.protocol.ResidualField;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** One version of a format, with its type erased, and the checks of what is stored in it. */
public record Version(int number, Codec<Object> codec, Shape shape, JsonComparison comparison) {
  private static final JsonComparison OPAQUE_COMPARISON =
      new JsonComparison(new JsonTrees(new JsonFactory()), Map.of());

  /** A payload and the value that its readers get. */
  public record Encoded(ByteString payload, Object value) {}

  /** A stored value, and where the notation of its payload differs from the codec's. */
  public record Decoded(Object value, List<NotationDifference> notations) {}

  @SuppressWarnings("unchecked")
  public // Format passes a codec only values of its own version.
  static Version create(int number, Codec<?> typedCodec) {
    Codec<Object> codec = (Codec<Object>) typedCodec;
    return new Version(
        number,
        codec,
        codec instanceof StructuredCodec<?> structured
            ? structured.getShape()
            : new Shape.Scalar(codec, "opaque", false),
        codec instanceof JsonCodec<?> json ? json.createComparison() : OPAQUE_COMPARISON);
  }

  public Map<String, CollectionShape.ListShape> getLists() {
    return codec instanceof StructuredCodec<?> structured ? structured.getLists() : Map.of();
  }

  public Map<String, String> getListKeys() {
    return codec instanceof StructuredCodec<?> structured ? structured.getListKeys() : Map.of();
  }

  public Version withListKeys(Map<String, String> keys) {
    return !keys.equals(getListKeys()) && codec instanceof StructuredCodec<?> structured
        ? create(number, structured.withListKeys(keys))
        : this;
  }

  public Object decodePayload(ByteString payload) throws IOException {
    return Objects.requireNonNull(codec.decode(payload), "the payload decodes to null");
  }

  /** Decodes {@code payload}, with the checks of {@link #checkPreserved}. */
  public Decoded decodePreserved(ByteString payload) throws IOException {
    Object value;
    if (shape.codec() instanceof DirectJsonCodec direct) {
      DirectJsonCodec.Decoded decoded = direct.decodeAndCompare(payload);
      if (decoded.isVerbatim()) {
        return new Decoded(decoded.value(), List.of());
      }
      value = Objects.requireNonNull(decoded.value(), "the payload decodes to null");
    } else {
      value = decodePayload(payload);
    }
    return new Decoded(value, checkPreserved(payload, value));
  }

  /** Encodes an application's value, and throws unless the payload decodes to it. */
  public Encoded encodeWritten(Object value) throws IOException {
    return encodeChecked(value, /* acceptsDefaults= */ false);
  }

  /** Like {@link #encodeWritten}, but a converter may leave a field null to get its default. */
  public Encoded encodeConverted(Object value) throws IOException {
    return encodeChecked(value, /* acceptsDefaults= */ true);
  }

  private Encoded encodeChecked(Object value, boolean acceptsDefaults) throws IOException {
    ByteString payload = codec.encode(value);
    if (isKnownDecodable(value, payload)) {
      return new Encoded(payload, value);
    }
    try {
      Object decoded = decodePayload(payload);
      if (shape.hasExactEquals() && value.equals(decoded)) {
        return new Encoded(payload, value);
      }
      if (value instanceof Message message) {
        ProtobufLosses.checkStrings(message);
        if (!acceptsDefaults) {
          ProtobufExtensions.checkNoMessageHasCopy(message);
        }
      }
      checkPreserved(payload, decoded);
      if (codec instanceof JsonCodec<?> json) {
        Optional<String> loss = JsonOmissions.findLoss(json, value, decoded, acceptsDefaults);
        // What the codec rounds in a converter's result is kept in a residual.
        if (loss.isEmpty() && !acceptsDefaults) {
          loss = WrittenTimes.findChange(shape, value, decoded);
        }
        if (loss.isPresent()) {
          throw new JsonComparison.LossException(loss.get());
        }
      }
      return new Encoded(payload, decoded);
    } catch (IOException | RuntimeException e) {
      throw new IOException(
          "version=%d cannot read back the value that it encodes: %s".formatted(number, e), e);
    }
  }

  /** Returns true only if decoding {@code payload} would give {@code value}, at a lower cost. */
  private boolean isKnownDecodable(Object value, ByteString payload) {
    if (shape.codec() instanceof DirectJsonCodec direct) {
      return shape.hasExactEquals() && direct.isReconstructible(value);
    }
    return (Codec<?>) codec instanceof ProtobufCodec<?> protobuf
        && !hasUnknownFields(value)
        && protobuf.isKnownDecodable((Message) value, payload);
  }

  public boolean hasUnknownFields(Object value) {
    return isProtobuf() && UnknownFields.hasAnyField((StructShape) shape, value);
  }

  /** Returns what a reader gets for {@code value}, for example null for an omitted empty list. */
  public Object normalizeValue(Object value) throws IOException {
    return isExact() ? value : decodePayload(codec.encode(value));
  }

  /** Gives the null fields of a converter's result the defaults that they get when stored. */
  public Object applyDefaults(Object value) throws IOException {
    if (!(codec instanceof JsonCodec<?> json && json.omitsProperties())) {
      return value;
    }
    Object decoded = normalizeValue(value);
    boolean getsDefault =
        JsonOmissions.findLoss(json, value, decoded, /* acceptsDefaults= */ false).isPresent();
    // A value that cannot be stored is still the right result of a read.
    if (!getsDefault
        || JsonOmissions.findLoss(json, value, decoded, /* acceptsDefaults= */ true).isPresent()) {
      return value;
    }
    // The decoded value also has null for each empty value that the JSON omits.
    ValueNode written = new ValueNode(shape, value);
    ValueNode read = new ValueNode(shape, decoded);
    List<ResidualField> emptyFields =
        FieldDiff.findDifferencesByIndex(shape, value, decoded).stream()
            .filter(
                field ->
                    JsonOmissions.isEmptyTextOrCollection(written.findNode(field.getPathList())))
            .filter(field -> read.findNode(field.getPathList()) == null)
            .toList();
    return emptyFields.isEmpty()
        ? decoded
        : Trial.runOrElse(() -> FieldPatch.applyFields(shape, decoded, emptyFields), decoded);
  }

  /** Returns {@code value} in the form that the application and its converters get. */
  public Object parseExtensions(Object value) {
    return (Codec<?>) codec instanceof ProtobufCodec<?> protobuf
        ? protobuf.parseExtensions((Message) value)
        : value;
  }

  /** Undoes {@link #parseExtensions}. */
  Object serializeExtensions(Object value) {
    return (Codec<?>) codec instanceof ProtobufCodec<?> protobuf && protobuf.isExtendable()
        ? Trial.runOrElse(() -> decodePayload(codec.encode(value)), value)
        : value;
  }

  /** Returns whether the codec stores each field of a value as it is, and nothing else. */
  boolean isExact() {
    return isProtobuf() || shape.codec() instanceof DirectJsonCodec;
  }

  /**
   * Throws unless {@code decoded} has all the data of {@code stored}. Returns where the notation of
   * {@code stored} differs from the codec's.
   */
  public List<NotationDifference> checkPreserved(ByteString stored, Object decoded)
      throws IOException {
    ByteString encoded = codec.encode(decoded);
    if (codec.isEquivalent(stored, encoded)) {
      return List.of();
    }
    if (isProtobuf()) {
      ProtobufLosses.checkPayload(((Message) decoded).getDescriptorForType(), stored);
      return List.of();
    }
    ByteString encodedAgain = codec.encode(decoded);
    try {
      return comparison.comparePayloads(stored, encoded, encodedAgain);
    } catch (JsonComparison.LossException e) {
      throw e;
    } catch (IOException notJson) {
      if (encoded.equals(encodedAgain)) {
        throw new IOException(
            "the decoded value encodes to other bytes than the stored ones; if the codec loses no"
                + " data, override Codec.isEquivalent",
            notJson);
      }
      return List.of();
    }
  }

  /**
   * Unlike {@link #checkPreserved}, it accepts a changed value, such as the ID of a rotated key.
   */
  public void checkNoPropertyIgnored(ByteString stored) throws IOException {
    if (codec instanceof JsonCodec<?>) {
      ByteString encoded = codec.encode(decodePayload(stored));
      if (!encoded.equals(stored)) {
        comparison.checkNoPropertyDiscarded(
            stored,
            encoded,
            (path, json) ->
                Trial.runOrElse(() -> hasProperty(decodePayload(encoded), path, json), false));
      }
    }
  }

  /** {@code path} is that of the JSON, which names an element by its index. */
  private boolean hasProperty(Object value, List<String> path, ByteString json) throws IOException {
    ValueNode node = new ValueNode(shape, value);
    for (String segment : path) {
      node =
          node.getShape() instanceof CollectionShape.ListShape list
              ? new ValueNode(
                  list.element(), ((List<?>) node.getValue()).get(Integer.parseInt(segment)))
              : node.findNode(List.of(segment));
      if (node == null) {
        return false;
      }
    }
    return json.equals(node.getShape().codec().encode(node.getValue()));
  }

  /** Applies {@code notations} to the payload, unless that would change the decoded value. */
  public ByteString restoreNotations(Encoded encoded, List<NotationDifference> notations) {
    if (notations.isEmpty()) {
      return encoded.payload();
    }
    try {
      ByteString restored = comparison.restoreNotations(encoded.payload(), notations);
      return FieldDiff.findDifferences(
                  shape, encoded.value(), normalizeValue(decodePayload(restored)))
              .isEmpty()
          ? restored
          : encoded.payload();
    } catch (IOException invalidAfterEdit) {
      return encoded.payload();
    }
  }

  public boolean isProtobuf() {
    return (Codec<?>) codec instanceof ProtobufCodec;
  }
}
