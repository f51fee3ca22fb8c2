package io.phasegate.internal.postgres.store;

import io.phasegate.internal.postgres.jdbc.Pipeline;
import io.phasegate.internal.postgres.jdbc.Sql;
import io.phasegate.internal.postgres.table.ColumnType;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The columns in which a table holds its payloads. */
public interface PayloadColumns {
  /** Returns the payload of the row with alias {@code t} as bytea. */
  Sql getReadExpression();

  /** Returns the quoted names of the columns that a write sets. */
  Sql listNames();

  /** Returns the values of {@link #listNames}, from the relation of {@link #decodeInput}. */
  Sql listValues();

  /** Extends the relation of an {@link InputRows} with what {@link #listValues} needs. */
  Sql decodeInput(Sql relation);

  /** Like {@link #listValues}, in an UPDATE of the row with alias {@code t}. */
  default Sql listUpdatedValues() {
    return listValues();
  }

  /**
   * Adds the checks that precede a write of {@code writtenVersions}, and returns the columns that
   * it sets.
   */
  default PayloadColumns prepareWrite(Pipeline pipeline, Collection<Integer> writtenVersions) {
    return this;
  }

  /**
   * Returns the envelope to send in {@link InputRows}, or throws if a read would return another
   * value.
   *
   * @param olderForms the same value in older versions, newest first
   */
  Envelope encodeEnvelope(Envelope envelope, List<Envelope> olderForms) throws IOException;

  /** Returns the type of the column that holds a whole payload, if that can normalize it. */
  default Optional<ColumnType> findPayloadType() {
    return Optional.empty();
  }

  /** Returns the column type of each top-level field of {@code version} that has its own column. */
  default Map<String, ColumnType> getFieldTypes(int version) {
    return Map.of();
  }

  /** Restores the written envelope from one whose payload is {@link #getReadExpression}. */
  default Envelope decodeEnvelope(Envelope stored) throws IOException {
    return stored;
  }
}
