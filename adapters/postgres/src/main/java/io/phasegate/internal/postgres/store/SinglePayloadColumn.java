package io.phasegate.internal.postgres.store;

import com.google.protobuf.ByteString;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.ColumnType;
import io.phasegate.internal.postgres.table.JsonText;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** One column that holds the payload of every version. */
public record SinglePayloadColumn(String name, PayloadType type) implements PayloadColumns {
  public static final SinglePayloadColumn DEFAULT =
      new SinglePayloadColumn("payload", PayloadType.BYTEA);

  public enum PayloadType {
    BYTEA,
    JSONB,
    JSON,
    TEXT
  }

  @Override
  public Sql getReadExpression() {
    return Sql.of(
        type == PayloadType.BYTEA
            ? "coalesce(t.$1, '')"
            : "coalesce(convert_to(t.$1::text, 'UTF8'), '')",
        listNames());
  }

  @Override
  public Sql listNames() {
    return Sql.quoteIdentifier(name);
  }

  @Override
  public Sql listValues() {
    return type == PayloadType.BYTEA
        ? Sql.of("u.payload")
        : Sql.of("convert_from(u.payload, 'UTF8')::$1", Sql.of(type.name()));
  }

  @Override
  public Sql decodeInput(Sql relation) {
    return relation;
  }

  @Override
  public Optional<ColumnType> findPayloadType() {
    return type == PayloadType.JSONB ? Optional.of(ColumnType.JSONB) : Optional.empty();
  }

  @Override
  public Envelope encodeEnvelope(Envelope envelope, List<Envelope> olderForms) throws IOException {
    if (type != PayloadType.JSONB) {
      return envelope;
    }
    try (JsonText json = new JsonText(envelope.getPayload())) {
      String payload = json.readValue(parser -> ColumnType.JSONB.encodeScalar(name, parser));
      json.checkEnd();
      return envelope.toBuilder().setPayload(ByteString.copyFromUtf8(payload)).build();
    }
  }
}
