package io.phasegate.internal.membership;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.ConfirmRound;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.LinkCheck;
import io.phasegate.internal.protocol.LinkEvidence;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.spi.Generations;
import io.phasegate.protocol.FleetState;
import java.util.Optional;
import java.util.concurrent.Executor;

/** A member's part in the confirm and adopt stages. Confined to its session's executor. */
final class BarrierParticipant {
  private final Environment environment;
  private final RegisterRequest registration;
  private final PeerChecker peerChecker;
  private final MemberListener listener;
  private final Executor executor;
  private final Runnable progressListener;
  private final Heartbeat.Builder progress = Heartbeat.newBuilder();
  private final DirectedState directed = new DirectedState();
  private FleetState state = FleetState.getDefaultInstance();
  private long receivedCheckId;

  /** The pending check whose report will include an adoption, or 0. */
  private long combiningCheckId;

  /** {@code progressListener} runs each time the member has progress to report. */
  BarrierParticipant(
      Environment environment,
      RegisterRequest registration,
      PeerChecker peerChecker,
      MemberListener listener,
      Executor executor,
      Runnable progressListener) {
    this.environment = environment;
    this.registration = registration;
    this.peerChecker = peerChecker;
    this.listener = listener;
    this.executor = executor;
    this.progressListener = progressListener;
    progress
        .setSessionId(registration.getIdentity().getSessionId())
        .setSessionSecret(registration.getSessionSecret());
  }

  long getReportedEpoch() {
    return Math.min(state.getEpoch(), getDirectedEpoch());
  }

  long getClusterId() {
    return state.getCluster().getId();
  }

  /** Returns the lineage ID of the reported epoch. */
  long getLineageId() {
    return Generations.getLineageId(
        state.getEpoch() < getDirectedEpoch() ? state : directed.getState());
  }

  long getKnownEpoch() {
    return state.getEpoch();
  }

  /** Returns why this build cannot run in {@code candidate}, if it cannot. */
  Optional<PhasegateException> findRefusal(FleetState candidate) {
    return FenceRules.findRefusal(
        candidate, registration.getIdentity(), registration.getCapabilitiesList());
  }

  /** Adopts a committed state above the known epoch, for which the build has all codecs. */
  void adoptState(FleetState committed) {
    state = committed;
    listener.adoptState(committed).thenRunAsync(() -> recordAdoption(committed), executor);
  }

  /** Returns the newest state that the coordinator itself has sent, in this directive or before. */
  FleetState recordDirective(Directive directive) {
    long previousEpoch = getDirectedEpoch();
    directed.recordDirective(directive);
    if (getDirectedEpoch() > previousEpoch) {
      if (progress.getAdoptedEpoch() > previousEpoch) {
        progressListener.run();
      }
      if (directive.getLinkCheck().getId() > receivedCheckId) {
        combiningCheckId = directive.getLinkCheck().getId();
      }
    }
    return directed.getState();
  }

  /** Returns whether a recorded directive follows one that was lost. */
  boolean lacksBaseOf(Directive directive) {
    return directed.lacksBaseOf(directive);
  }

  private long getDirectedEpoch() {
    return directed.getState().getEpoch();
  }

  private void recordAdoption(FleetState adopted) {
    if (adopted.getEpoch() > progress.getAdoptedEpoch()) {
      progress.setAdoptedEpoch(adopted.getEpoch());
      if (combiningCheckId == 0) {
        progressListener.run();
      }
    }
  }

  /**
   * Confirms {@code round} unless it is old or the build lacks a codec, and runs {@code check}
   * unless it is old. One report covers both.
   */
  void confirmRound(ConfirmRound round, LinkCheck check) {
    boolean confirms =
        round.getId() > progress.getConfirmedRound()
            && directed
                .applyDelta(round.getProposedDelta())
                .filter(proposed -> findRefusal(proposed).isEmpty())
                .isPresent();
    if (confirms) {
      progress.setConfirmedRound(round.getId());
    }
    if (check.getId() > receivedCheckId) {
      receivedCheckId = check.getId();
      peerChecker
          .checkLinks(environment, check, state.getCacheReplicaMap())
          .thenAcceptAsync(this::recordEvidence, executor);
    } else if (confirms) {
      progressListener.run();
    }
  }

  void warmUpPeerCheck() {
    peerChecker.warmUp(environment, state.getCacheReplicaMap());
  }

  private void recordEvidence(LinkEvidence evidence) {
    if (evidence.getCheckId() >= combiningCheckId) {
      combiningCheckId = 0;
    }
    if (evidence.getCheckId() > progress.getLinkEvidence().getCheckId()) {
      progress.setLinkEvidence(evidence);
    }
    progressListener.run();
  }

  /**
   * Returns the member's progress under the next sequence number. It omits an epoch that came only
   * from a store's refusal, because that would hide a one-way partition from the leader.
   */
  Heartbeat createReport() {
    return progress
        .setSequence(progress.getSequence() + 1)
        .clone()
        .setKnownEpoch(getReportedEpoch())
        .setClusterId(getClusterId())
        .setLineageId(getLineageId())
        .setAdoptedEpoch(Math.min(progress.getAdoptedEpoch(), getDirectedEpoch()))
        .setStateDigest(directed.getDigest())
        .build();
  }
}
