package io.phasegate.internal.coordinator.state;

/**
 * The encoding version of the latest log command. A command is applied by the rules of the release
 * that logged it, so that a replayed log gives the state that it gave then.
 */
final class LogEncoding {
  private int version;

  LogEncoding(int version) {
    setVersion(version);
  }

  int getVersion() {
    return version;
  }

  void setVersion(int newVersion) {
    if (newVersion < 1 || newVersion > CoordinatorState.ENCODING_VERSION) {
      throw new IllegalStateException(
          "the coordinator's data has encodingVersion=%d; this release reads only 1 to %d"
              .formatted(newVersion, CoordinatorState.ENCODING_VERSION));
    }
    version = newVersion;
  }

  /** Returns whether release 0.1 or 0.2 logged the command. */
  boolean isLegacy() {
    return version == 1;
  }

  /** Returns whether release 0.3 or an earlier one logged the command. */
  boolean isBeforeRelease4() {
    return version <= 2;
  }
}
