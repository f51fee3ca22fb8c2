package io.phasegate.internal.spi;

import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.Residual;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.protocol.VersionLayout;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rules for messages that the older versions of their format cannot represent.
 *
 * <p>Such a message is stored in the write version or in its {@code min_version}, whichever is
 * higher. It is <em>exempt</em> while the latter is: it needs no live version, no backfill selects
 * it, and it is counted apart. The switch to that version, or beyond it, ends the exemption.
 */
public final class ExemptMessages {
  /** Ends the residual versions of a message that is stored in its {@code min_version}. */
  public static final int MIN_VERSION_MARKER = Integer.MAX_VALUE;

  private ExemptMessages() {}

  /**
   * Returns the versions by which a store indexes the residuals of {@code envelope}, ascending.
   * With {@link #MIN_VERSION_MARKER}, counts and scans recognize an exempt message without reading
   * it.
   */
  public static List<Integer> listResidualVersions(Envelope envelope) {
    if (envelope.getResidualsCount() == 0 && envelope.getMinVersion() == 0) {
      return List.of();
    }
    Stream<Integer> versions = envelope.getResidualsList().stream().map(Residual::getVersion);
    return envelope.getMinVersion() == envelope.getVersion()
        ? Stream.concat(versions, Stream.of(MIN_VERSION_MARKER)).toList()
        : versions.toList();
  }

  public static boolean isExempt(Envelope envelope, int writeVersion) {
    return envelope.getVersion() > writeVersion
        && envelope.getMinVersion() == envelope.getVersion();
  }

  /** Decides from the result of {@link #listResidualVersions}. */
  public static boolean isExempt(int version, List<Integer> residualVersions, int writeVersion) {
    return version > writeVersion && residualVersions.contains(MIN_VERSION_MARKER);
  }

  /** Like {@link FenceRules#checkWrite}, for a record that may be a message. */
  public static void checkWrite(
      FleetState fence, RequestHeader header, String format, Envelope envelope) {
    checkWrite(
        fence,
        header,
        format,
        envelope.getVersion(),
        envelope.getMinVersion() == 0 ? List.of() : listResidualVersions(envelope));
  }

  /** An exempt message needs a current epoch, and a version whose fingerprint the fence has. */
  public static void checkWrite(
      FleetState fence,
      RequestHeader header,
      String format,
      int version,
      List<Integer> residualVersions) {
    if (residualVersions.contains(MIN_VERSION_MARKER)
        && listExemptVersions(fence, format).contains(version)) {
      FenceRules.checkEpoch(fence, header);
    } else {
      FenceRules.checkWrite(fence, header, format, version);
    }
  }

  /** Returns the versions in which {@code fence} accepts exempt messages. */
  public static List<Integer> listExemptVersions(FleetState fence, String format) {
    FormatState state = fence.getFormatsOrDefault(format, FormatState.getDefaultInstance());
    return state.getRegisteredVersionsList().stream()
        .map(VersionLayout::getVersion)
        .filter(version -> version > state.getWriteVersion())
        .toList();
  }

  /** Adds {@code recordCount} records with the same versions to {@code counts}. */
  public static void addToCounts(
      VersionCounts.Builder counts,
      int version,
      List<Integer> residualVersions,
      int writeVersion,
      long recordCount) {
    if (isExempt(version, residualVersions, writeVersion)) {
      counts.putExemptCounts(version, counts.getExemptCountsOrDefault(version, 0) + recordCount);
    } else {
      counts.putRecordCounts(version, counts.getRecordCountsOrDefault(version, 0) + recordCount);
    }
    for (int residualVersion : residualVersions) {
      if (residualVersion != MIN_VERSION_MARKER) {
        counts.putResidualCounts(
            residualVersion, counts.getResidualCountsOrDefault(residualVersion, 0) + recordCount);
      }
    }
  }
}
