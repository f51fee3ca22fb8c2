package io.phasegate.internal.format.merge;

import io.phasegate.internal.format.conversion.Version;
import io.phasegate.internal.format.identity.ValueDigests;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.protocol.Derivation;
import io.phasegate.protocol.Envelope;
import java.io.IOException;
import java.util.Set;

/**
 * Marks which fields of a record an application wrote, where no residual shows that. A rollback
 * then keeps those, and no result of a converter, also if it runs with corrected converters.
 */
public final class Derivations {
  private Derivations() {}

  /** Returns the mark of {@code record}, or one that states nothing if its payload was replaced. */
  public static Derivation getDerivation(Envelope record, Version version) {
    Derivation derivation = record.getDerivation();
    return record.hasDerivation()
            && (derivation.getPayloadChecksum() == FieldDiff.computeChecksum(record.getPayload())
                || Trial.runOrElse(
                    () -> derivation.getValueDigest() == computeDigest(version, record), false))
        ? derivation
        : Derivation.newBuilder().setSourceVersion(record.getVersion()).build();
  }

  /**
   * Leaves a record unmarked if the mark would state nothing, or exceed the record's size limit.
   *
   * @param sourceVersion the highest version whose fields an application may have written
   */
  public static Envelope addDerivation(
      Envelope record, Version version, int sourceVersion, Set<Integer> writtenDefaultHashes) {
    if (sourceVersion >= record.getVersion() && writtenDefaultHashes.isEmpty()) {
      return record;
    }
    Envelope marked =
        record.toBuilder()
            .setDerivation(
                Derivation.newBuilder()
                    .setSourceVersion(sourceVersion)
                    .setPayloadChecksum(FieldDiff.computeChecksum(record.getPayload()))
                    .setValueDigest(Trial.runOrElse(() -> computeDigest(version, record), 0))
                    .addAllWrittenDefaultHashes(writtenDefaultHashes))
            .build();
    return marked.getSerializedSize() <= Limits.MAX_ENVELOPE_BYTES ? marked : record;
  }

  private static int computeDigest(Version version, Envelope record) throws IOException {
    return Long.hashCode(
        ValueDigests.computeStoredDigest(
            version.shape(), version.decodePayload(record.getPayload())));
  }
}
