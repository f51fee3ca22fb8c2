package io.phasegate.simulator.random;

import io.phasegate.internal.spi.StagingRules;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.FleetState;
import io.phasegate.simulator.DeliveredCall;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** P2: a staged copy has no residuals, so writers never return to a version that was sealed. */
final class StagingChecker implements Checker {
  private final RunContext run;
  private final FleetObserver fleet;
  private final Map<String, Integer> sealedVersions = new HashMap<>();

  StagingChecker(RunContext run, FleetObserver fleet) {
    this.run = run;
    this.fleet = fleet;
  }

  @Override
  public void onCommit(FleetState state, boolean isForward) {
    new TreeMap<>(state.getFormatsMap())
        .forEach(
            (format, formatState) -> {
              if (formatState.getSealed()) {
                sealedVersions.put(format, formatState.getLiveVersions(0));
              }
              int sealedVersion = sealedVersions.getOrDefault(format, 0);
              run.checkProperty(
                  Property.P2,
                  formatState.getWriteVersion() > sealedVersion,
                  () ->
                      "format=%s has writeVersion=%d after the seal of version=%d"
                          .formatted(format, formatState.getWriteVersion(), sealedVersion));
            });
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof ConvertRequest request && request.hasStagingTarget()) {
      String counter =
          StagingRules.isBeforeSwitch(
                  fleet.getCommittedState().getFormatsOrThrow(request.getFormat()))
              ? "stagedBatches.beforeSwitch"
              : "stagedBatches.afterSwitch";
      call.response()
          .thenAccept(
              response -> {
                if (((ConvertResponse) response).getConvertedCount() > 0) {
                  run.incrementCount(counter);
                }
              });
    }
  }
}
