package io.phasegate.core.format;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;

/** Serializes a record or bean as JSON with Jackson. Immutable. */
public final class JsonCodec<T> extends StructuredCodec<T> {
  // An unknown property stays an error, because ignoring it would discard it at the next write.
  static final ObjectMapper DEFAULT_MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .addModule(JsonDefaults.createModule())
          .build();

  private final Class<T> type;
  private final JsonShapes shapes;
  private final JsonEncodings encodings;

  private JsonCodec(Class<T> type, JsonShapes shapes) {
    super(shapes.getShape(type));
    this.type = type;
    this.shapes = shapes;
    this.encodings = new JsonEncodings(shapes.getMapper(), shapes.getMapper().constructType(type));
  }

  public static <T> JsonCodec<T> of(Class<T> type) {
    return of(type, DEFAULT_MAPPER);
  }

  /** Uses the modules and settings of {@code mapper}, which must not change afterwards. */
  public static <T> JsonCodec<T> of(Class<T> type, ObjectMapper mapper) {
    return new JsonCodec<>(type, new JsonShapes(mapper, Map.of()));
  }

  /**
   * Returns a codec that identifies the elements of the list at {@code listPath}, and of other
   * lists of the same element type, by {@code keyField}. The fingerprint does not change.
   *
   * @param listPath for example {@code items} or {@code orders[].items}
   */
  @Override
  public JsonCodec<T> withListKey(String listPath, String keyField) {
    return new JsonCodec<>(type, shapes.withKey(getKeyedElement(listPath, keyField), keyField));
  }

  @Override
  JsonCodec<T> withoutListKeys() {
    return of(type, shapes.getMapper());
  }

  @Override
  Map<String, String> describeRefinements() {
    return JsonRefinements.describeRefinements(shapes.getMapper(), type);
  }

  ObjectMapper getMapper() {
    return shapes.getMapper();
  }

  /** Returns whether the JSON lacks some properties, depending on their values. */
  boolean omitsProperties() {
    return encodings.omitsProperties();
  }

  @Override
  public Map<String, String> describeEncodings() {
    return encodings.getDescriptions();
  }

  JsonComparison createComparison() {
    return new JsonComparison(
        new JsonTrees(shapes.getMapper().getFactory()), encodings.getPropertiesByAlias());
  }

  @Override
  public ByteString encode(T value) throws IOException {
    return getShape().codec().encode(value);
  }

  @Override
  public T decode(ByteString payload) throws IOException {
    return type.cast(getShape().codec().decode(payload));
  }
}
