package io.phasegate.coordinator.state;

import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.MemberKind;
import io.phasegate.protocol.ServiceBuild;

/**
 * A registered application session or node. Members of one build share its {@code build} object.
 */
public record Member(MemberIdentity identity, MemberKind kind, ServiceBuild build) {
  public long getSessionId() {
    return identity.getSessionId();
  }

  public boolean isNode() {
    return kind == MemberKind.NODE;
  }

  @Override
  public String toString() {
    return "sessionId=%x service=%s host=%s build=%s instance=%s"
        .formatted(
            getSessionId(),
            identity.getService(),
            identity.getHost(),
            identity.getBuild(),
            identity.getInstance());
  }
}
