package io.phasegate.harness.application;

import io.phasegate.client.Phasegate;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.Operation;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RequestHeader;
import java.util.concurrent.CompletableFuture;

/** An admitted client whose lifetime is recorded. */
record Session(Phasegate client, int index, Recorder recorder) {
  /** Returns a header for requests that go to the stores without the client library. */
  RequestHeader createHeader(FleetState state) {
    return RequestHeader.newBuilder()
        .setEpoch(state.getEpoch())
        .setSessionId(client.getSessionId())
        .build();
  }

  CompletableFuture<?> closeAsync() {
    HistoryEntry entry = recorder.beginSessionEntry(Operation.SESSION_CLOSE, index);
    return client
        .closeAsync()
        .whenComplete((unused, error) -> recorder.completeEntry(entry, error));
  }
}
