package io.phasegate.internal.postgres.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import io.phasegate.internal.postgres.store.PayloadColumns;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.WrittenNotation;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Records what the columns do not keep of a payload, for {@link NotationRestorer}. */
public final class NotationRecorder {
  private final JsonText json;
  private final boolean recordsScalars;
  private final WrittenNotation.Builder notation = WrittenNotation.newBuilder();

  /** The keys of the first object with each set of keys. */
  private final Map<Set<String>, List<String>> firstOrders = new HashMap<>();

  private NotationRecorder(JsonText json, boolean recordsScalars) {
    this.json = json;
    this.recordsScalars = recordsScalars;
  }

  /** Requires that {@code columns} have accepted {@code envelope}. */
  public static Optional<WrittenNotation> recordNotation(
      Envelope envelope, PayloadColumns columns, NotationScope tableScope) throws IOException {
    NotationScope scope = tableScope;
    for (Residual residual : envelope.getResidualsList()) {
      scope = scope.includeVersion(residual.getVersion());
    }
    if (!scope.hasLiveVersionBelow(scope.getMaxVersion())) {
      return Optional.empty();
    }
    Optional<ColumnType> payloadType = columns.findPayloadType();
    Map<String, ColumnType> fieldTypes = columns.getFieldTypes(envelope.getVersion());
    if (payloadType.isEmpty() && fieldTypes.isEmpty()) {
      return Optional.empty();
    }
    try (JsonText json = new JsonText(envelope.getPayload())) {
      NotationRecorder recorder =
          new NotationRecorder(json, scope.hasLiveVersionBelow(scope.newestUsedVersion()));
      json.readToken();
      if (payloadType.isPresent()) {
        recorder.recordValue(payloadType.get(), NotationKeys.ROOT_HASH);
      } else {
        recorder.recordFields(fieldTypes);
      }
      WrittenNotation.Builder notation = recorder.notation;
      return notation.getScalarsCount() == 0 && notation.getKeyOrdersCount() == 0
          ? Optional.empty()
          : Optional.of(notation.setMaxVersion(scope.getMaxVersion()).build());
    }
  }

  private void recordFields(Map<String, ColumnType> fieldTypes) throws IOException {
    while (json.readToken() != JsonToken.END_OBJECT) {
      String field = json.parser.currentName();
      ColumnType type = requireNonNull(fieldTypes.get(field));
      json.readToken();
      if (type.kind() == ColumnType.Kind.JSON) {
        json.parser.skipChildren();
      } else {
        recordValue(type, NotationKeys.extendHash(NotationKeys.ROOT_HASH, field));
      }
    }
  }

  /** Records the value that starts at the current token. */
  private void recordValue(ColumnType type, long pathHash) throws IOException {
    JsonToken token = json.parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      Set<String> keys = new LinkedHashSet<>();
      while (json.readToken() != JsonToken.END_OBJECT) {
        String key = json.parser.currentName();
        keys.add(key);
        json.readToken();
        recordValue(type, NotationKeys.extendHash(pathHash, key));
      }
      recordOrder(keys, pathHash);
    } else if (token == JsonToken.START_ARRAY) {
      for (int index = 0; json.readToken() != JsonToken.END_ARRAY; index++) {
        recordValue(type, NotationKeys.extendHash(pathHash, Integer.toString(index)));
      }
    } else if (recordsScalars
        && (!token.isNumeric() || type.canRescaleNumber(json.parser.getText()))) {
      ScalarNotation.parseScalar(json.parser, type)
          .ifPresent(
              scalar ->
                  notation.putScalars(
                      NotationKeys.extendHash(pathHash, scalar.getCanonicalForm()),
                      scalar.getNotation()));
    }
  }

  /** The objects of one class share an entry, so a long list of them takes no more space. */
  private void recordOrder(Set<String> keys, long pathHash) {
    List<String> order = List.copyOf(keys);
    List<String> firstOrder = firstOrders.putIfAbsent(keys, order);
    if (order.equals(firstOrder)) {
      return;
    }
    List<String> sortedKeys = NotationKeys.sortKeys(keys);
    if (firstOrder == null && order.equals(sortedKeys)) {
      return;
    }
    Map<String, Integer> indexByKey = new HashMap<>();
    sortedKeys.forEach(key -> indexByKey.put(key, indexByKey.size()));
    WrittenNotation.KeyOrder.Builder keyOrder = WrittenNotation.KeyOrder.newBuilder();
    order.forEach(key -> keyOrder.addIndexes(requireNonNull(indexByKey.get(key))));
    notation.putKeyOrders(
        NotationKeys.hashObject(
            firstOrder == null ? NotationKeys.ANY_PATH_HASH : pathHash, sortedKeys),
        keyOrder.build());
  }
}
