package io.phasegate.simulator.random;

import io.phasegate.client.result.ReadResult;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.VersionCounts;
import io.phasegate.simulator.DeliveredCall;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** P2: every field of a row, message or step result has the value that was last written to it. */
final class DurabilityChecker implements Checker {
  private final RunContext run;
  private final FleetObserver fleet;
  private final Map<Long, Payload> sentPayloads = new HashMap<>();
  private final Map<String, Long> readRevisions = new HashMap<>();

  DurabilityChecker(RunContext run, FleetObserver fleet) {
    this.run = run;
    this.fleet = fleet;
  }

  /** Returns the check of a table read that begins now. */
  Consumer<ReadResult<Payload>> startRowRead(String key, WriteHistory history) {
    long startTime = run.generateId();
    long minRevision = readRevisions.getOrDefault(key, 0L);
    return result -> {
      history.checkRead(Property.P2, key, WriteHistory.getFields(result), startTime);
      if (result instanceof ReadResult.Value<Payload> row) {
        run.checkProperty(
            Property.P2,
            row.revision() >= minRevision,
            () -> "key=%s went back from revision=%d to %s".formatted(key, minRevision, row));
        readRevisions.merge(key, row.revision(), Math::max);
      }
    };
  }

  void recordSentPayload(Payload payload) {
    sentPayloads.put(payload.id(), payload);
  }

  void checkReceivedPayload(Payload received) {
    Payload sent = sentPayloads.get(received.id());
    Map<String, Long> sentFields = sent == null ? Map.of("id", -1L) : sent.toFields();
    received
        .toFields()
        .forEach(
            (field, value) ->
                run.checkProperty(
                    Property.P2,
                    value.equals(sentFields.getOrDefault(field, 0L)),
                    () -> "sent=%s but received=%s".formatted(sent, received)));
  }

  /** Checks that no table or queue shard counts a record of a contracted version. */
  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof CountVersionsRequest request
        && !NodeGroups.isCacheHost(call.receiver().getHost())) {
      FleetState state = fleet.getCommittedState();
      call.response()
          .thenAccept(counts -> checkCounts(state, request.getFormat(), (VersionCounts) counts));
    }
  }

  private void checkCounts(FleetState state, String format, VersionCounts counts) {
    if (state.getEpoch() == fleet.getCommittedState().getEpoch()) {
      List<Integer> liveVersions = state.getFormatsOrThrow(format).getLiveVersionsList();
      counts
          .getRecordCountsMap()
          .forEach(
              (version, count) ->
                  run.checkProperty(
                      Property.P2,
                      count == 0
                          || liveVersions.contains(version)
                          || isSkippedMessageVersion(format, version, liveVersions),
                      () ->
                          "recordCount=%d of format=%s have the contracted version=%d"
                              .formatted(count, format, version)));
    }
  }

  /**
   * A message that was exempt keeps a version that its change skips until the backfill converts it.
   */
  private static boolean isSkippedMessageVersion(
      String format, int version, List<Integer> liveVersions) {
    return format.equals(Build.ORDER)
        && liveVersions.get(0) < version
        && version < Collections.max(liveVersions);
  }
}
