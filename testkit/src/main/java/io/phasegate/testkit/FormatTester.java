package io.phasegate.testkit;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.format.Format;
import io.phasegate.internal.spi.BuildCompatibility;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Random;

/** Checks formats in memory. A failed check throws an {@link AssertionError}. */
public final class FormatTester {
  private final long seed;
  private final int recordCount;
  private final ReleasedLayouts layouts;

  FormatTester(long seed, int recordCount, ReleasedLayouts layouts) {
    if (recordCount < 1) {
      throw new IllegalArgumentException("recordCount=" + recordCount + " must be positive");
    }
    this.seed = seed;
    this.recordCount = recordCount;
    this.layouts = layouts;
  }

  /**
   * Takes generated records through an upgrade, a rollback, a second upgrade and the contract,
   * while the admitted builds write them. Each record must stay readable by both builds, and equal
   * to the last written value for the build that wrote it.
   */
  public void checkChange(Build<?> oldBuild, Build<?> newBuild) {
    checkBuildsOverlap(oldBuild.format(), newBuild.format());
    BuildCompatibility.findConflict(
            FormatState.getDefaultInstance(), newBuild.format().getCapability())
        .ifPresent(
            impurity -> {
              throw new AssertionError(impurity);
            });
    Random random = new Random(seed);
    for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
      RecordHistory history = new RecordHistory(oldBuild, newBuild, random);
      try {
        history.runStages();
      } catch (PhasegateException | AssertionError e) {
        throw new AssertionError(
            "format=%s failed at recordIndex=%d of seed=%d after these steps:%n  %s%n%s"
                .formatted(
                    newBuild.format(),
                    recordIndex,
                    seed,
                    String.join("\n  ", history.getSteps()),
                    e.getMessage()),
            e);
      }
    }
  }

  /** Compares the layout of each version with the file that was recorded at its release. */
  public void checkReleasedLayouts(Format<?> format) {
    for (VersionLayout layout : format.getCapability().getVersionsList()) {
      try {
        layouts.checkLayout(format.getName(), layout);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void checkBuildsOverlap(Format<?> oldFormat, Format<?> newFormat) {
    int oldVersion = oldFormat.getNewestVersion();

    if (!oldFormat.getName().equals(newFormat.getName())
        || !newFormat.getVersions().contains(oldVersion)
        || newFormat.getNewestVersion() == oldVersion) {
      throw new AssertionError(
          "newBuild=%s must have the newest version of oldBuild=%s and a later one"
              .formatted(newFormat, oldFormat));
    }
    for (VersionLayout released : oldFormat.getCapability().getVersionsList()) {
      int index = newFormat.getVersions().indexOf(released.getVersion());
      if (index >= 0) {
        ReleasedLayouts.checkLayout(
            newFormat.getName(), newFormat.getCapability().getVersions(index), released);
      }
    }
  }
}
