package io.phasegate.internal.client.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.format.Format;
import io.phasegate.protocol.ColumnChange;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.VersionLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Computes the ID under which a build accepts a derived entry. It covers all that the build's value
 * depends on: the versions and converters, the column changes of a SQL table, and the bytes that
 * the build decodes. So a merge or a conversion that changes those bytes makes the entry a miss.
 */
final class Derivation {
  private final int newestVersion;

  /** By the version of an entry, which determines the converters that decode it. */
  private final Map<Integer, Long> buildDigestsByVersion = new HashMap<>();

  /** {@code tableFormat} is null for a SQL table. */
  Derivation(@Nullable Format<?> tableFormat, Format<?> cacheFormat) {
    newestVersion = cacheFormat.getNewestVersion();
    CRC32C digest = new CRC32C();
    if (tableFormat != null) {
      for (VersionLayout layout : tableFormat.getCapability().getVersionsList()) {
        addNumber(digest, layout.getVersion());
        addBytes(digest, layout.getConverter().toByteString());
      }
    }
    List<VersionLayout> layouts = cacheFormat.getCapability().getVersionsList();
    for (int index = layouts.size() - 1; index >= 0; index--) {
      VersionLayout layout = layouts.get(index);
      addNumber(digest, layout.getVersion());
      buildDigestsByVersion.put(layout.getVersion(), digest.getValue());
      addBytes(digest, layout.getConverter().toByteString());
    }
  }

  /** Returns an ID other than 0, which is that of a copied row. */
  int computeId(FormatState tableState, Envelope entry) {
    CRC32C digest = new CRC32C();
    addNumber(digest, buildDigestsByVersion.getOrDefault(entry.getVersion(), 0L));
    // Each attempt of a column change computes the new columns again.
    addNumber(
        digest,
        tableState.getColumnChangesList().stream()
            .mapToLong(ColumnChange::getStartEpoch)
            .max()
            .orElse(0));
    addBytes(digest, entry.getPayload());
    for (Residual residual : entry.getResidualsList()) {
      if (residual.getVersion() > entry.getVersion() && residual.getVersion() <= newestVersion) {
        addBytes(digest, residual.toByteString());
      }
    }
    return Integer.MIN_VALUE | (int) digest.getValue();
  }

  private static void addBytes(CRC32C digest, ByteString bytes) {
    addNumber(digest, bytes.size());
    digest.update(bytes.asReadOnlyByteBuffer());
  }

  private static void addNumber(CRC32C digest, long number) {
    digest.update(ByteBuffer.allocate(Long.BYTES).putLong(0, number));
  }
}
