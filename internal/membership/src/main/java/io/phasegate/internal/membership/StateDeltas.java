package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.FleetStateDelta;
import io.phasegate.internal.protocol.FleetStateDelta.FormatDelta;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.VersionLayout;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Encodes a state as its difference from another, so that a step sends only what it changes. */
public final class StateDeltas {
  private StateDeltas() {}

  /** Returns a non-zero digest. Equal states whose maps differ in order may have different ones. */
  public static long computeDigest(FleetState state) {
    return Digests.computeNonZeroDigest(state.toByteArray());
  }

  /** Returns the delta that turns {@code base}, which has {@code baseDigest}, into {@code next}. */
  public static FleetStateDelta createDelta(FleetState base, long baseDigest, FleetState next) {
    FleetStateDelta.Builder delta =
        FleetStateDelta.newBuilder().setBaseDigest(baseDigest).setEpoch(next.getEpoch());
    next.getFormatsMap()
        .forEach(
            (format, state) -> {
              if (!Objects.equals(state, base.getFormatsMap().get(format))) {
                delta.addFormats(createFormatDelta(format, getFormatState(base, format), state));
              }
            });
    base.getFormatsMap().keySet().stream()
        .filter(format -> !next.containsFormats(format))
        .forEach(delta::addRemovedFormats);
    FleetState otherFields = getOtherFields(next);
    if (!otherFields.equals(getOtherFields(base))) {
      delta.setOtherFields(otherFields);
    }
    return delta.build();
  }

  /** Reverses {@link #createDelta}. The caller has compared the digest of {@code base}. */
  public static FleetState applyDelta(FleetState base, FleetStateDelta delta) {
    FleetState.Builder next =
        delta.hasOtherFields()
            ? delta.getOtherFields().toBuilder().putAllFormats(base.getFormatsMap())
            : base.toBuilder();
    for (String format : delta.getRemovedFormatsList()) {
      next.removeFormats(format);
    }
    for (FormatDelta change : delta.getFormatsList()) {
      next.putFormats(
          change.getFormat(), applyFormatDelta(getFormatState(base, change.getFormat()), change));
    }
    return next.setEpoch(delta.getEpoch()).build();
  }

  private static FormatDelta createFormatDelta(String format, FormatState base, FormatState next) {
    Map<Integer, VersionLayout> baseLayouts = indexLayouts(base);
    FormatState.Builder state = next.toBuilder().clearRegisteredVersions();
    for (VersionLayout layout : next.getRegisteredVersionsList()) {
      if (!Objects.equals(layout, baseLayouts.remove(layout.getVersion()))) {
        state.addRegisteredVersions(layout);
      }
    }
    return FormatDelta.newBuilder()
        .setFormat(format)
        .setState(state)
        .addAllRemovedVersions(baseLayouts.keySet())
        .build();
  }

  private static FormatState applyFormatDelta(FormatState base, FormatDelta delta) {
    Map<Integer, VersionLayout> layouts = indexLayouts(base);
    for (int version : delta.getRemovedVersionsList()) {
      layouts.remove(version);
    }
    for (VersionLayout layout : delta.getState().getRegisteredVersionsList()) {
      layouts.put(layout.getVersion(), layout);
    }
    return delta.getState().toBuilder()
        .clearRegisteredVersions()
        .addAllRegisteredVersions(layouts.values())
        .build();
  }

  private static Map<Integer, VersionLayout> indexLayouts(FormatState state) {
    Map<Integer, VersionLayout> layouts = new TreeMap<>();
    for (VersionLayout layout : state.getRegisteredVersionsList()) {
      layouts.put(layout.getVersion(), layout);
    }
    return layouts;
  }

  private static FormatState getFormatState(FleetState state, String format) {
    return state.getFormatsOrDefault(format, FormatState.getDefaultInstance());
  }

  private static FleetState getOtherFields(FleetState state) {
    return state.toBuilder().clearEpoch().clearFormats().build();
  }
}
