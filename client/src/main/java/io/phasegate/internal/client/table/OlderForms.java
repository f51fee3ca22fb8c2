package io.phasegate.internal.client.table;

import io.phasegate.core.format.Format;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import java.util.Comparator;
import java.util.List;

/** Computes a row's value in the older live versions, for a table that has columns for each. */
public final class OlderForms {
  private OlderForms() {}

  /** Converts {@code envelope} to each live version below the write version, newest first. */
  public static List<Envelope> createForms(Format<?> format, FormatState state, Envelope envelope) {
    return state.getLiveVersionsList().stream()
        .filter(version -> version < state.getWriteVersion())
        .sorted(Comparator.reverseOrder())
        .map(
            version -> format.convert(envelope, state.toBuilder().setWriteVersion(version).build()))
        .toList();
  }
}
