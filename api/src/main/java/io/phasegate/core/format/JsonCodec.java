package io.phasegate.core.format;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import io.phasegate.core.Internal;
import io.phasegate.internal.format.json.JsonComparison;
import io.phasegate.internal.format.json.JsonDefaults;
import io.phasegate.internal.format.json.JsonEncodings;
import io.phasegate.internal.format.json.JsonRefinements;
import io.phasegate.internal.format.json.JsonShapes;
import io.phasegate.internal.format.json.JsonTrees;
import io.phasegate.internal.format.shape.StructuredCodec;
import java.io.IOException;
import java.util.Map;

/** Serializes a record or bean as JSON with Jackson. Immutable. */
public final class JsonCodec<T> extends StructuredCodec<T> {
  // An unknown property stays an error, because ignoring it would discard it at the next write.
  @Internal
  public static final ObjectMapper DEFAULT_MAPPER =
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
  public JsonCodec<T> withListKey(String listPath, String keyField) {
    return new JsonCodec<>(type, shapes.withKey(getKeyedElement(listPath, keyField), keyField));
  }

  @Override
  @Internal
  public JsonCodec<T> withoutListKeys() {
    return of(type, shapes.getMapper());
  }

  @Override
  @Internal
  public Map<String, String> describeRefinements() {
    return JsonRefinements.describeRefinements(shapes.getMapper(), type);
  }

  @Internal
  public ObjectMapper getMapper() {
    return shapes.getMapper();
  }

  /** Returns whether the JSON lacks some properties, depending on their values. */
  @Internal
  public boolean omitsProperties() {
    return encodings.omitsProperties();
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
    return encodings.getDescriptions();
  }

  @Internal
  public JsonComparison createComparison() {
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
