package io.phasegate.internal.coordinator.liveness;

import io.phasegate.core.config.Address;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.DelegatedProbe;
import io.phasegate.internal.protocol.ProbeReport;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Probes members, from the leader's host or through a member of their own host. */
public final class Prober {
  /** A probe, and the only connection on which its report is accepted. */
  private record Delegation(@Nullable Peer probeDelegate, long probeId) {}

  /** The leader's files, and its connections to stores and operators. */
  private static final int RESERVED_FILE_COUNT = 600;

  /** The probe port's socket may still be closing when the other two ports are probed. */
  private static final int SOCKETS_PER_PROBE = 3;

  private static final int MIN_PROBE_COUNT = 8;

  private final ProbeQueue socketQueue;
  private final LeaderTerm term;
  private final Transport transport;

  private final Duration timeout;
  private final Map<Delegation, CompletableFuture<ProbeResult>> delegatedProbes = new HashMap<>();
  private long lastProbeId;

  public Prober(LeaderTerm term, Transport transport, Duration timeout, long maxOpenFileCount) {
    this.socketQueue =
        new ProbeQueue(
            () ->
                computeMaxProbeCount(
                    maxOpenFileCount, term.getState().getMembers().getMembers().size()));
    this.term = term;
    this.transport = transport;

    this.timeout = timeout;
    this.lastProbeId = term.getState().getTermCount() << Integer.SIZE;
  }

  /** Returns how many probes leave a file descriptor for the connection of every member. */
  static long computeMaxProbeCount(long maxOpenFileCount, int memberCount) {
    return Math.max(
        MIN_PROBE_COUNT,
        (maxOpenFileCount - RESERVED_FILE_COUNT - memberCount) / SOCKETS_PER_PROBE);
  }

  /** Ignores {@code report} unless its probe was delegated to {@code sender}. */
  public void handleReport(Peer sender, ProbeReport report) {
    completeProbe(
        new Delegation(sender, report.getProbeId()),
        switch (report.getOutcome()) {
          case ANSWERED -> new ProbeResult.Answered(report.getAnsweredSessionId());
          case SILENT -> new ProbeResult.Silent();
          case REFUSED -> new ProbeResult.Refused();
          default -> new ProbeResult.Unreachable();
        });
  }

  /** Completes on the loop. */
  CompletableFuture<ProbeResult> probeDirectly(MemberIdentity target) {
    return probeDirectly(target, timeout);
  }

  /** Completes on the loop. */
  public CompletableFuture<ProbeResult> probeDirectly(
      MemberIdentity target, Duration probeTimeout) {
    CompletableFuture<ProbeResult> result = new CompletableFuture<>();
    socketQueue.addProbe(
        () -> true, () -> runProbe(target, probeTimeout).thenAccept(result::complete));
    return result;
  }

  private CompletableFuture<ProbeResult> runProbe(MemberIdentity target, Duration probeTimeout) {
    return transport
        .probe(new Address(target.getHost(), target.getProbePort()), probeTimeout)
        .thenCompose(
            result ->
                result instanceof ProbeResult.Silent
                    ? verifySilence(target, probeTimeout)
                    : CompletableFuture.completedFuture(result))
        .thenApplyAsync(Function.identity(), term);
  }

  /**
   * A proxy accepts a connection before it has reached the member's kernel, so its acceptance shows
   * no pause. A proxy for every port also accepts one to the member's closed port, and a proxy for
   * the configured probe port alone accepts none to its verification port.
   */
  private CompletableFuture<ProbeResult> verifySilence(
      MemberIdentity target, Duration probeTimeout) {
    CompletableFuture<ProbeResult> closedPortResult =
        probeOptionalPort(target, target.getClosedPort(), probeTimeout, new ProbeResult.Refused());
    return probeOptionalPort(
            target, target.getVerificationPort(), probeTimeout, new ProbeResult.Silent())
        .thenCombine(
            closedPortResult,
            (verification, closed) -> {
              if (verification.equals(new ProbeResult.Answered(target.getSessionId()))) {
                return verification;
              }
              return verification instanceof ProbeResult.Silent
                      && !(closed instanceof ProbeResult.Silent)
                  ? verification
                  : new ProbeResult.Unreachable();
            });
  }

  private CompletableFuture<ProbeResult> probeOptionalPort(
      MemberIdentity target, int port, Duration probeTimeout, ProbeResult resultWithoutPort) {
    return port == 0
        ? CompletableFuture.completedFuture(resultWithoutPort)
        : transport.probe(new Address(target.getHost(), port), probeTimeout);
  }

  /** Completes on the loop, as unreachable if {@code probeDelegate} does not report in time. */
  CompletableFuture<ProbeResult> probeThrough(Connection probeDelegate, MemberIdentity target) {
    Delegation delegation = new Delegation(probeDelegate.peer, ++lastProbeId);
    CompletableFuture<ProbeResult> result = new CompletableFuture<>();
    delegatedProbes.put(delegation, result);
    probeDelegate.push(
        SessionMethods.PROBE,
        DelegatedProbe.newBuilder()
            .setProbeId(delegation.probeId())
            .setHost(target.getHost())
            .setPort(target.getProbePort())
            .setTimeoutMillis((int) timeout.toMillis())
            .build());
    term.schedule(
        timeout.multipliedBy(2), () -> completeProbe(delegation, new ProbeResult.Unreachable()));
    return result;
  }

  private void completeProbe(Delegation delegation, ProbeResult result) {
    CompletableFuture<ProbeResult> future = delegatedProbes.remove(delegation);
    if (future != null) {
      future.complete(result);
    }
  }
}
