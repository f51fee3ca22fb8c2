package io.phasegate.core.format;

import io.phasegate.protocol.FormatState;
import java.util.List;

/** Creates format states. */
final class States {
  static final FormatState ONLY_V1 = createState(1, 1);
  static final FormatState EXPANDED = createState(1, 1, 2);
  static final FormatState SWITCHED = createState(2, 1, 2);
  static final FormatState CONTRACTED = createState(2, 2);

  private States() {}

  static FormatState createState(int writeVersion, Integer... liveVersions) {
    return FormatState.newBuilder()
        .setWriteVersion(writeVersion)
        .addAllLiveVersions(List.of(liveVersions))
        .build();
  }
}
