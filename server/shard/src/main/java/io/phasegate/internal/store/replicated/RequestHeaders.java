package io.phasegate.internal.store.replicated;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.phasegate.core.PhasegateException;
import io.phasegate.internal.consensus.CommandOrigin;
import io.phasegate.internal.store.driver.protocol.HistoryPositionRequest;
import io.phasegate.protocol.AdmitProcessRequest;
import io.phasegate.protocol.AdvanceWatermarksRequest;
import io.phasegate.protocol.CompletePendingWorkRequest;
import io.phasegate.protocol.ConfirmProposalRequest;
import io.phasegate.protocol.CountVersionsRequest;
import io.phasegate.protocol.DescribeQueuesRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FinishRestoreRequest;
import io.phasegate.protocol.InspectRecordRequest;
import io.phasegate.protocol.ListDeadLettersRequest;
import io.phasegate.protocol.ListPendingWorkRequest;
import io.phasegate.protocol.ListSettledRangesRequest;
import io.phasegate.protocol.OpenProducerRequest;
import io.phasegate.protocol.QueuePartition;
import io.phasegate.protocol.RaiseFenceRequest;
import io.phasegate.protocol.RecoveryStateRequest;
import io.phasegate.protocol.ReplayDeadLettersRequest;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ResumeShardRequest;
import io.phasegate.protocol.SetStagingRequest;
import io.phasegate.protocol.SplitRangeRequest;
import io.phasegate.protocol.SuspendShardRequest;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the header that a shard checks against its fence. A request type cannot omit it by mistake.
 */
final class RequestHeaders {
  /** The requests that read and write no record on behalf of an application. */
  private static final Set<Descriptor> UNFENCED_TYPES =
      Set.of(
          AdmitProcessRequest.getDescriptor(),
          AdvanceWatermarksRequest.getDescriptor(),
          CompletePendingWorkRequest.getDescriptor(),
          ConfirmProposalRequest.getDescriptor(),
          CountVersionsRequest.getDescriptor(),
          DescribeQueuesRequest.getDescriptor(),
          FinishRestoreRequest.getDescriptor(),
          ListSettledRangesRequest.getDescriptor(),
          HistoryPositionRequest.getDescriptor(),
          InspectRecordRequest.getDescriptor(),
          ListDeadLettersRequest.getDescriptor(),
          ListPendingWorkRequest.getDescriptor(),
          OpenProducerRequest.getDescriptor(),
          QueuePartition.getDescriptor(),
          RaiseFenceRequest.getDescriptor(),
          RecoveryStateRequest.getDescriptor(),
          ReplayDeadLettersRequest.getDescriptor(),
          ResumeShardRequest.getDescriptor(),
          SuspendShardRequest.getDescriptor(),
          SetStagingRequest.getDescriptor(),
          SplitRangeRequest.getDescriptor());

  private RequestHeaders() {}

  static CommandOrigin getOrigin(@Nullable RequestHeader header) {
    return header == null
        ? CommandOrigin.NONE
        : new CommandOrigin(header.getServiceId(), header.getSessionId());
  }

  /**
   * Returns null if the request's type is unfenced, or has an optional header that is unset. Any
   * other unset header has epoch 0. Throws INTERNAL for any other type without a header.
   */
  static @Nullable RequestHeader findHeader(Message request) {
    Descriptor type = request.getDescriptorForType();
    for (FieldDescriptor field : type.getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && field.getMessageType().equals(RequestHeader.getDescriptor())) {
        boolean isOptional = field.getContainingOneof() != null;
        return isOptional && !request.hasField(field)
            ? null
            : (RequestHeader) request.getField(field);
      }
    }
    if (!UNFENCED_TYPES.contains(type)) {
      throw new PhasegateException(
          ErrorCode.INTERNAL,
          "requestType="
              + type.getName()
              + " has no RequestHeader and is not in RequestHeaders.UNFENCED_TYPES");
    }
    return null;
  }
}
