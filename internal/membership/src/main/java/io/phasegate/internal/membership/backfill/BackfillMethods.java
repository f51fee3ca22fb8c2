package io.phasegate.internal.membership.backfill;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.phasegate.internal.protocol.AcquireTaskRequest;
import io.phasegate.internal.protocol.BackfillTask;
import io.phasegate.internal.protocol.LeaseReport;
import io.phasegate.internal.protocol.LeaseTerms;
import io.phasegate.internal.protocol.ListQuarantineRequest;
import io.phasegate.internal.protocol.ListQuarantineResponse;
import io.phasegate.internal.protocol.QuarantineRequest;
import io.phasegate.internal.protocol.QuarantineResponse;
import io.phasegate.internal.protocol.RepairReport;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.Set;

/** The RPC methods of the backfill, which the coordinator's leader serves. */
public final class BackfillMethods {
  /** The longest time for which the coordinator holds {@link #ACQUIRE_TASK} without a task. */
  public static final Duration ACQUIRE_HOLD_TIME = Duration.ofSeconds(5);

  public static final RpcMethod<AcquireTaskRequest, BackfillTask> ACQUIRE_TASK =
      createMethod(
          250, "acquireTask", AcquireTaskRequest.parser(), BackfillTask.parser(), Role.APPLICATION);
  public static final RpcMethod<LeaseReport, LeaseTerms> REPORT_LEASE =
      createMethod(251, "reportLease", LeaseReport.parser(), LeaseTerms.parser(), Role.APPLICATION);
  public static final RpcMethod<RepairReport, Empty> REPORT_REPAIR =
      createMethod(252, "reportRepair", RepairReport.parser(), Empty.parser(), Role.APPLICATION);
  public static final RpcMethod<ListQuarantineRequest, ListQuarantineResponse> LIST_QUARANTINE =
      createMethod(
          261,
          "listQuarantine",
          ListQuarantineRequest.parser(),
          ListQuarantineResponse.parser(),
          Role.OPERATOR);
  public static final RpcMethod<QuarantineRequest, QuarantineResponse> MANAGE_QUARANTINE =
      createMethod(
          262,
          "manageQuarantine",
          QuarantineRequest.parser(),
          QuarantineResponse.parser(),
          Role.OPERATOR);

  private BackfillMethods() {}

  private static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> createMethod(
      int id, String name, Parser<Q> requestParser, Parser<R> responseParser, Role role) {
    // Thousands of held requests must not displace heartbeats, and exceed the background limit.
    return new RpcMethod<>(
        id, "backfill." + name, requestParser, responseParser, Priority.FOREGROUND, Set.of(role));
  }
}
