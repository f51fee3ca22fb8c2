package io.phasegate.internal.membership;

import com.google.protobuf.BoolValue;
import com.google.protobuf.StringValue;
import io.phasegate.internal.protocol.DelegatedProbe;
import io.phasegate.internal.protocol.DeregisterRequest;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.ProbeReport;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The RPC methods of the session protocol, which {@code session.proto} describes. */
public final class SessionMethods {
  private static final Set<Role> MEMBER_ROLES = Set.of(Role.values());

  public static final RpcMethod<RegisterRequest, Directive> REGISTER =
      new RpcMethod<>(
          200,
          "session.register",
          RegisterRequest.parser(),
          Directive.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  public static final RpcMethod<Heartbeat, Directive> HEARTBEAT =
      new RpcMethod<>(
          201,
          "session.heartbeat",
          Heartbeat.parser(),
          Directive.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  /** One-way, from a member to the leader. */
  public static final RpcMethod<Heartbeat, Empty> REPORT =
      new RpcMethod<>(
          202,
          "session.report",
          Heartbeat.parser(),
          Empty.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  public static final RpcMethod<DeregisterRequest, Empty> DEREGISTER =
      new RpcMethod<>(
          203,
          "session.deregister",
          DeregisterRequest.parser(),
          Empty.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  /** Pushed by the leader. */
  public static final RpcMethod<Directive, Empty> DIRECT =
      new RpcMethod<>(
          204,
          "session.direct",
          Directive.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  /** Pushed by the leader. */
  public static final RpcMethod<DelegatedProbe, Empty> PROBE =
      new RpcMethod<>(
          205,
          "session.probe",
          DelegatedProbe.parser(),
          Empty.parser(),
          Priority.CONTROL,
          Set.of(Role.COORDINATOR));

  /** One-way, from a member to the leader. */
  public static final RpcMethod<ProbeReport, Empty> REPORT_PROBE =
      new RpcMethod<>(
          206,
          "session.reportProbe",
          ProbeReport.parser(),
          Empty.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  /** One-way, to a node, from a process that the leader does not answer. */
  public static final RpcMethod<MemberIdentity, Empty> ANNOUNCE =
      new RpcMethod<>(
          260,
          "session.announce",
          MemberIdentity.parser(),
          Empty.parser(),
          Priority.CONTROL,
          MEMBER_ROLES);

  /** Served by every node and relay, for link checks. */
  public static final RpcMethod<Empty, Empty> CHECK_PEER =
      new RpcMethod<>(
          207, "session.checkPeer", Empty.parser(), Empty.parser(), Priority.CONTROL, MEMBER_ROLES);

  /** Returns whether the node with the given ID is no member, and was not evicted as paused. */
  public static final RpcMethod<StringValue, BoolValue> IS_NODE_STOPPED =
      new RpcMethod<>(
          208,
          "session.isNodeStopped",
          StringValue.parser(),
          BoolValue.parser(),
          Priority.CONTROL,
          Set.of(Role.CACHE));

  private SessionMethods() {}
}
