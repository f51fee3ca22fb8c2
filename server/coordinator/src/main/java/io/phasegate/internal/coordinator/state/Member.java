package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.MemberIdentity;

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

  /**
   * Returns whether this member reaches the port of {@code other} without a network between them.
   * The runs of one node have one machine, even if it was rebooted, because a node's address is
   * unique. A member of release 0.1 or of a system without network namespaces has no network ID.
   */
  public boolean sharesNetworkWith(Member other) {
    return identity.getHost().equals(other.identity.getHost())
        && (other.identity.getNetworkId().isEmpty()
            || identity.getNetworkId().equals(other.identity.getNetworkId())
            || (isNode() && other.isNode()));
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
