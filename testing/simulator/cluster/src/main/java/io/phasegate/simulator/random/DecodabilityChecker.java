package io.phasegate.simulator.random;

import com.google.protobuf.MessageLite;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.driver.StoredGroups;
import io.phasegate.protocol.CommitResponse;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.ReceiveResponse;
import io.phasegate.protocol.ReceivedMessage;
import io.phasegate.protocol.ScanResponse;
import io.phasegate.protocol.ScannedRecord;
import io.phasegate.simulator.DeliveredCall;
import java.util.List;

/** P1: no store sends a process a record whose version its build lacks. */
record DecodabilityChecker(RunContext run, FleetObserver fleet) implements Checker {
  @Override
  public void onCall(DeliveredCall call) {
    Build build = fleet.getParticipant(call.sender()).build;
    if (build != null) {
      StoreCalls.getResponse(call).thenAccept(response -> checkResponse(call, build, response));
    }
  }

  private void checkResponse(DeliveredCall call, Build build, MessageLite response) {
    for (Envelope envelope : listEnvelopes(response)) {
      int version = envelope.getVersion();
      run.checkProperty(
          Property.P1,
          version == 0 || version == Ledger.VERSION || build.hasCodec(version),
          () ->
              "method=%s returned version=%d to build=%s"
                  .formatted(call.method().name(), version, build));
    }
  }

  /** An absent record is an envelope of version 0. */
  private static List<Envelope> listEnvelopes(MessageLite response) {
    if (response instanceof GetRowResponse row) {
      return List.of(row.getEnvelope());
    } else if (response instanceof EntryBatchResponse batch) {
      return batch.getRepliesList().stream()
          .map(reply -> Messages.parseMessage(Envelope.parser(), reply.getEnvelope()))
          .toList();

    } else if (response instanceof CommitResponse commit) {
      return List.of(commit.getStoredMarker().getMarker().getResult());
    } else if (response instanceof ReceiveResponse receive) {
      return receive.getMessagesList().stream().map(ReceivedMessage::getEnvelope).toList();
    } else if (response instanceof ScanResponse scan) {
      return StoredGroups.listRecords(scan).stream().map(ScannedRecord::getEnvelope).toList();
    }
    return List.of();
  }
}
