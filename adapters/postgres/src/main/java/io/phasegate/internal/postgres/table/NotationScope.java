package io.phasegate.internal.postgres.table;

import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.Collections;

/**
 * The versions to which a row can be converted. If there are several, a read must return the
 * written notation: a converter can depend on a number's scale or an object's key order, and a
 * merge takes another scale for an edit.
 *
 * @param newestUsedVersion the highest version that is live, or whose value the row holds
 */
public record NotationScope(
    int oldestLiveVersion, int newestUsedVersion, int newestRegisteredVersion) {
  /** Records and restores no notation. */
  public static final NotationScope NONE = new NotationScope(Integer.MAX_VALUE, 0, 0);

  public static NotationScope create(FormatState state) {
    return new NotationScope(
        state.getLiveVersions(0),
        Collections.max(state.getLiveVersionsList()),
        state.getRegisteredVersionsList().stream()
            .mapToInt(VersionLayout::getVersion)
            .max()
            .orElse(0));
  }

  public NotationScope includeVersion(int version) {
    return new NotationScope(
        oldestLiveVersion, Math.max(newestUsedVersion, version), newestRegisteredVersion);
  }

  /** Includes the registered versions, so that an older build's write keeps the order of keys. */
  int getMaxVersion() {
    return Math.max(newestUsedVersion, newestRegisteredVersion);
  }

  boolean hasLiveVersionBelow(int version) {
    return oldestLiveVersion < version;
  }
}
