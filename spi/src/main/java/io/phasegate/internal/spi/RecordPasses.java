package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FenceDeliveriesRequest;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.InboxMarkerId;
import io.phasegate.protocol.InboxWatermark;
import io.phasegate.protocol.RecordPass;
import io.phasegate.protocol.VersionLayout;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.regex.Pattern;

/** The names and inbox markers of passes, on which workers and the coordinator agree. */
public final class RecordPasses {
  private static final Pattern JOB_NAME_PATTERN =
      Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final long MAX_MARKER_SEQUENCE = 1L << 40;

  private RecordPasses() {}

  /**
   * Returns the name under which the coordinator keeps the checkpoints and quarantine of a pass.
   */
  public static String formatKey(RecordPass pass) {
    return pass.getFormat() + "/" + pass.getName();
  }

  /** Returns the check of exactly the converters of {@code capability}. */
  public static RecordPass createCheck(FormatCapability capability) {
    int converterHash = 0;
    for (VersionLayout layout : capability.getVersionsList()) {
      if (layout.hasConverter()) {
        converterHash = 31 * converterHash + Arrays.hashCode(layout.getConverter().toByteArray());
      }
    }
    int newestVersion = capability.getVersions(capability.getVersionsCount() - 1).getVersion();
    return RecordPass.newBuilder()
        .setFormat(capability.getFormat())
        .setName("check:v%d:%08x".formatted(newestVersion, converterHash))
        .build();
  }

  public static void checkJobName(String name) {
    if (!JOB_NAME_PATTERN.matcher(name).matches()) {
      throw new PhasegateException(
          ErrorCode.INVALID_ARGUMENT, "jobName=" + name + " does not match " + JOB_NAME_PATTERN);
    }
  }

  /**
   * Returns the marker that commits with the row {@code key}, so that {@code job} changes it once.
   */
  public static InboxMarkerId createMarkerId(RecordPass job, String key) {
    UUID keyHash = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
    return InboxMarkerId.newBuilder()
        .setSource(formatSource(job))
        .setSequence(1 + Math.floorMod(keyHash.getLeastSignificantBits(), MAX_MARKER_SEQUENCE))
        .setStep(keyHash.toString())
        .build();
  }

  /**
   * Returns the watermark that removes the markers of {@code job}, and refuses its later commits.
   */
  public static InboxWatermark createFinalWatermark(RecordPass job) {
    return InboxWatermark.newBuilder()
        .setSource(formatSource(job))
        .setSettledBelow(MAX_MARKER_SEQUENCE + 1)
        .build();
  }

  /**
   * Returns a request that is superseded once {@link #createFinalWatermark} has begun to apply. No
   * row has its sequence, so it fences no commit.
   */
  public static FenceDeliveriesRequest.Builder createWatermarkProbe(RecordPass job) {
    return FenceDeliveriesRequest.newBuilder()
        .setSource(formatSource(job))
        .setSequence(0)
        .setDeliveryCount(1);
  }

  private static String formatSource(RecordPass job) {
    return "job:" + formatKey(job);
  }
}
