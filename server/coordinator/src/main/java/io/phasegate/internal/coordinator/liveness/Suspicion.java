package io.phasegate.internal.coordinator.liveness;

import io.phasegate.internal.protocol.MemberStatus.Verdict;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.protocol.MemberIdentity;
import org.jspecify.annotations.Nullable;

/** The evidence on one member since it was last heard from. */
final class Suspicion {
  final Connection connection;
  Verdict verdict = Verdict.SUSPECT;
  boolean closedByMember;
  @Nullable ProbeResult probe;
  @Nullable ProbeResult localProbe;
  int probeCount;
  long heardByStoreUntilNanos;
  long nextHookCallNanos;
  boolean terminated;

  /** If {@link #terminated}: the time by which the stores have reported whether they hear it. */
  long storeQueryEndNanos;

  boolean evicting;

  Suspicion(Connection connection, long nowNanos) {
    this.connection = connection;
    this.heardByStoreUntilNanos = nowNanos;
    this.nextHookCallNanos = nowNanos;
  }

  MemberIdentity getIdentity() {
    return connection.member.identity();
  }

  void recordProbe(ProbeResult newProbe, @Nullable ProbeResult newLocalProbe) {
    // A member that still answers only reconnected; a later refusal could come from a firewall.
    closedByMember &= !(newProbe instanceof ProbeResult.Answered);
    probe = newProbe;
    localProbe = newLocalProbe;
    probeCount++;
  }

  Evidence getEvidence(long nowNanos) {
    return new Evidence(
        getIdentity().getSessionId(),
        connection.getSilence(nowNanos),
        closedByMember,
        probe,
        localProbe,
        heardByStoreUntilNanos - nowNanos > 0,
        terminated && nowNanos - storeQueryEndNanos >= 0);
  }
}
