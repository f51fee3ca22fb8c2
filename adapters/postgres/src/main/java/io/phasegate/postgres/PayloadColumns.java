package io.phasegate.postgres;

import io.phasegate.protocol.Envelope;

/** The columns in which a table holds its payloads. */
interface PayloadColumns {
  /** Returns the payload of the row with alias {@code t} as bytea. */
  Sql getReadExpression();

  /** Returns the quoted names of the columns that a write sets. */
  Sql listNames();

  /** Returns the values of {@link #listNames}, from the relation of {@link #decodeInput}. */
  Sql listValues();

  /** Extends the relation of an {@link InputRows} with what {@link #listValues} needs. */
  Sql decodeInput(Sql relation);

  /** Throws INVALID_ARGUMENT if storing {@code envelope} would lose a field. */
  void checkPayload(Envelope envelope);
}
