package io.phasegate.internal.store.replicated;

import io.phasegate.core.store.FenceRules;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.ConfirmProposalResponse;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.RaiseFenceRequest;

/** Applies the transitions of {@link FenceRules} to a shard. */
final class ControlOperations {
  private ControlOperations() {}

  static Empty raiseFence(ShardTransaction transaction, RaiseFenceRequest request) {
    transaction.setControl(FenceRules.raiseFence(transaction.getControl(), request.getState()));
    return Empty.getDefaultInstance();
  }

  static ConfirmProposalResponse confirmProposal(
      ShardTransaction transaction, ConfirmProposalRequest request) {
    transaction.setControl(FenceRules.confirmProposal(transaction.getControl(), request));
    return ConfirmProposalResponse.newBuilder()
        .addAllUnregisteredProcesses(transaction.getControl().getUnregisteredProcessesList())
        .build();
  }

  static FleetState admitProcess(ShardTransaction transaction, AdmitProcessRequest request) {
    transaction.setControl(FenceRules.admitProcess(transaction.getControl(), request.getProcess()));
    return transaction.getFence();
  }
}
