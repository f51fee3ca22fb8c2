package io.phasegate.simulator;

import io.phasegate.core.store.FencedStore;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.ConvertRequest;
import io.phasegate.protocol.ConvertResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.InspectRecordResponse;
import io.phasegate.protocol.RepairRecordRequest;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.ScanResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The base of test stores without nodes. An operation throws unless the subclass overrides it. */
public abstract class StubStore implements FencedStore {
  @Override
  public List<String> getNodeIds(int shard) {
    return List.of();
  }

  @Override
  public CompletableFuture<ConfirmProposalResponse> confirmProposal(
      ConfirmProposalRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<FleetState> admitProcess(AdmitProcessRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ScanResponse> scanRecords(ScanRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ConvertResponse> convertRecords(ConvertRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<InspectRecordResponse> inspectRecord(InspectRecordRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Empty> repairRecord(RepairRecordRequest request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
