package io.phasegate.core.format;

import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Derivation;
import io.phasegate.protocol.Envelope;

/**
 * Marks a record that only converters have written since it had a lower version. A rollback then
 * keeps none of their results, also if it runs with corrected converters.
 */
final class Derivations {
  private Derivations() {}

  /** Returns the highest version whose fields an application may have written. */
  static int getSourceVersion(Envelope record) {
    Derivation derivation = record.getDerivation();
    return record.hasDerivation()
            && derivation.getPayloadChecksum() == FieldDiff.computeChecksum(record.getPayload())
        ? derivation.getSourceVersion()
        : record.getVersion();
  }

  /** Leaves a record unmarked that would then exceed its size limit. */
  static Envelope addDerivation(Envelope record, int sourceVersion) {
    Envelope marked =
        record.toBuilder()
            .setDerivation(
                Derivation.newBuilder()
                    .setSourceVersion(sourceVersion)
                    .setPayloadChecksum(FieldDiff.computeChecksum(record.getPayload())))
            .build();
    return marked.getSerializedSize() <= Limits.MAX_ENVELOPE_BYTES ? marked : record;
  }
}
