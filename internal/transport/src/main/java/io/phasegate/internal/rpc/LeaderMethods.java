package io.phasegate.internal.rpc;

import com.google.protobuf.BytesValue;
import io.phasegate.internal.protocol.LeaderForwardRequest;
import io.phasegate.internal.protocol.LeaderProbeRequest;
import io.phasegate.internal.protocol.LeaderProbeResponse;
import io.phasegate.rpc.Role;
import java.util.Set;

/** The remote methods of {@code leader.proto}. */
public final class LeaderMethods {
  /** Not CONTROL, because every client of an overloaded group sends it. */
  public static final RpcMethod<LeaderProbeRequest, LeaderProbeResponse> PROBE =
      new RpcMethod<>(
          50,
          "leader.probe",
          LeaderProbeRequest.parser(),
          LeaderProbeResponse.parser(),
          Priority.FOREGROUND,
          Set.of(Role.values()));

  public static final RpcMethod<LeaderForwardRequest, BytesValue> FORWARD =
      defineForwardMethod(51, "leader.forward", Priority.FOREGROUND);
  public static final RpcMethod<LeaderForwardRequest, BytesValue> FORWARD_BACKGROUND =
      defineForwardMethod(52, "leader.forwardBackground", Priority.BACKGROUND);

  private LeaderMethods() {}

  /**
   * The target sees only the forwarding node's certificate, so a forwarded request has the rights
   * of an application. It cannot be forwarded again.
   */
  static boolean isForwardable(RpcMethod<?, ?> method) {
    return method.allowedRoles().contains(Role.APPLICATION)
        && method.id() != getForwardMethod(method).id();
  }

  static RpcMethod<LeaderForwardRequest, BytesValue> getForwardMethod(RpcMethod<?, ?> method) {
    return method.priority() == Priority.BACKGROUND ? FORWARD_BACKGROUND : FORWARD;
  }

  private static RpcMethod<LeaderForwardRequest, BytesValue> defineForwardMethod(
      int id, String name, Priority priority) {
    return new RpcMethod<>(
        id,
        name,
        LeaderForwardRequest.parser(),
        BytesValue.parser(),
        priority,
        Set.of(Role.values()));
  }
}
