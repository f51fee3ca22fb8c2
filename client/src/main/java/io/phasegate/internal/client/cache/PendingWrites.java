package io.phasegate.internal.client.cache;

import io.phasegate.core.format.Format;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.Sequencing;
import java.util.List;

/** Computes the entry that the announced sets are about to store. */
final class PendingWrites {
  private PendingWrites() {}

  static Envelope parseEnvelope(Sequencing.Write write) {
    return Messages.parseMessage(Envelope.parser(), write.getEnvelope());
  }

  /**
   * Returns whether {@link #applyWrites} can compute the result. A newer build's write is known
   * only if it keeps nothing of the entry: otherwise even its residual depends on its merge.
   */
  static boolean isResultKnown(int ownVersion, Envelope stored, List<Sequencing.Write> writes) {
    int highestVersion =
        stored.getResidualsList().stream().mapToInt(Residual::getVersion).max().orElse(0);
    for (Sequencing.Write write : writes) {
      if (write.getFormatVersion() > ownVersion
          && (write.getMergesOlderFields() || highestVersion > write.getFormatVersion())) {
        return false;
      }
      highestVersion = Math.max(highestVersion, write.getFormatVersion());
    }
    return true;
  }

  /** Returns {@code stored} after {@code writes}. Runs converters. */
  static Envelope applyWrites(
      Format<?> format, FormatState state, Envelope stored, List<Sequencing.Write> writes) {
    Envelope result = stored;
    for (Sequencing.Write write : writes) {
      Envelope written = parseEnvelope(write);
      result =
          write.getFormatVersion() > format.getNewestVersion()
              ? written
              : format
                  .withoutVersionsAbove(write.getFormatVersion())
                  .addHiddenFields(written, state, result);
    }
    return result;
  }
}
