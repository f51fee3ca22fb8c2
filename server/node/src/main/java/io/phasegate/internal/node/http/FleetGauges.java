package io.phasegate.internal.node.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.phasegate.internal.membership.ChangePhases;
import io.phasegate.internal.protocol.BackfillProgress;
import io.phasegate.internal.protocol.BuildStatus;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ChangeStatus;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.PlacementStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Publishes the fleet's status as gauges. Updates come from one thread. */
final class FleetGauges {
  private static final double MICROS_PER_SECOND = 1e6;

  private final MeterRegistry registry;
  private final String nodeId;
  private final Map<Series, Gauge> gauges = new HashMap<>();
  private volatile Values currentValues = new Values();

  private record Series(String name, Tags tags) {}

  private static final class Values {
    final Map<Series, Double> bySeries = new HashMap<>();

    void addValue(String name, Tags tags, Number value) {
      bySeries.merge(new Series("phasegate." + name, tags), value.doubleValue(), Double::sum);
    }
  }

  FleetGauges(MeterRegistry registry, String nodeId) {
    this.registry = registry;
    this.nodeId = nodeId;
  }

  /** Replaces every series. {@code status} is null if no leader answered. */
  void updateGauges(@Nullable FleetStatus status) {
    Values values = new Values();
    values.addValue("coordinator.available", Tags.empty(), status == null ? 0 : 1);
    if (status != null) {
      addFleetValues(values, status);
      status.getChangesList().stream()
          .filter(change -> !ChangePhases.isFinished(change.getChange()))
          .forEach(change -> addChangeValues(values, change));
    }
    currentValues = values;
    gauges.forEach(
        (series, gauge) -> {
          if (!values.bySeries.containsKey(series)) {
            registry.remove(gauge);
          }
        });
    gauges.keySet().retainAll(values.bySeries.keySet());
    values.bySeries.keySet().forEach(series -> gauges.computeIfAbsent(series, this::registerGauge));
  }

  private Gauge registerGauge(Series series) {
    return Gauge.builder(
            series.name(), () -> currentValues.bySeries.getOrDefault(series, Double.NaN))
        .tags(series.tags())
        .register(registry);
  }

  private void addFleetValues(Values values, FleetStatus status) {
    values.addValue(
        "coordinator.leader", Tags.empty(), status.getLeaderNodeId().equals(nodeId) ? 1 : 0);
    values.addValue("fleet.committed.epoch", Tags.empty(), status.getCommittedState().getEpoch());
    values.addValue("fleet.completed.epoch", Tags.empty(), status.getCompletedEpoch());
    values.addValue("fleet.blockers", Tags.empty(), status.getBlockersCount());
    values.addValue("fleet.unready.nodes", Tags.empty(), status.getUnreadyNodesCount());
    values.addValue("fleet.store.errors", Tags.empty(), status.getStoreErrorsCount());
    values.addValue(
        "fleet.confirm.round.seconds",
        Tags.empty(),
        status.getLastConfirmRoundMicros() / MICROS_PER_SECOND);
    for (PlacementStatus store : status.getPlacementsList()) {
      Tags tags = Tags.of("store", store.getStore().name());
      values.addValue("placement.remaining.moves", tags, store.getRemainingMoveCount());
      values.addValue("placement.wait.reasons", tags, store.getWaitReasonsCount());
    }
    for (BuildStatus build : status.getBuildsList()) {
      values.addValue(
          "fleet.sessions",
          Tags.of("service", build.getBuild().getService(), "build", build.getBuild().getBuild()),
          build.getSessionCount());
    }
    status
        .getCommittedState()
        .getFormatsMap()
        .forEach(
            (format, state) ->
                values.addValue(
                    "format.write.version", Tags.of("format", format), state.getWriteVersion()));
    status
        .getForegroundP99MicrosMap()
        .forEach(
            (operation, micros) ->
                values.addValue(
                    "foreground.p99.seconds",
                    Tags.of("operation", operation),
                    micros / MICROS_PER_SECOND));
  }

  private static void addChangeValues(Values values, ChangeStatus status) {
    Change change = status.getChange();
    Tags tags =
        Tags.of(
            "format",
            change.getFormat(),
            "target_version",
            Integer.toString(change.getTargetVersion()));
    values.addValue("change.phase", tags.and("phase", change.getPhase().name()), 1);
    values.addValue("change.paused", tags, change.getPauseReason().isEmpty() ? 0 : 1);
    status
        .getBlockersList()
        .forEach(
            blocker ->
                values.addValue("change.blockers", tags.and("kind", blocker.getKind().name()), 1));
    status
        .getRecordCountsMap()
        .forEach(
            (version, count) ->
                values.addValue("change.records", tags.and("version", version.toString()), count));
    BackfillProgress backfill = status.getBackfill();
    values.addValue("backfill.records.per.second", tags, backfill.getRecordsPerSecond());
    values.addValue("backfill.remaining.records", tags, backfill.getRemainingRecordCount());
    values.addValue("backfill.quarantined.records", tags, backfill.getQuarantinedRecordCount());
    values.addValue("backfill.workers", tags, backfill.getWorkerCount());
  }
}
