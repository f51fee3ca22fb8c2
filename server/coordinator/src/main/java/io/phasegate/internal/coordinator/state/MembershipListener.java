package io.phasegate.internal.coordinator.state;

/** Learns of membership changes while their commands are applied. It must not change the state. */
public interface MembershipListener {
  MembershipListener NONE = new MembershipListener() {};

  /** Called for a process that registered itself, which counts as its confirmation. */
  default void onMemberRegistered(Member member) {}

  /** Called for a process that a shard admitted, and that has not contacted the coordinator. */
  default void onMemberImported(Member member) {}

  default void onMemberRemoved(Member member) {}
}
