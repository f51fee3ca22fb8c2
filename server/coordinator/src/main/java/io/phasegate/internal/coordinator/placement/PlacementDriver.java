package io.phasegate.internal.coordinator.placement;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.config.StoreConfig;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.config.Placement;
import io.phasegate.internal.config.PlacementEntries;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.log.PlacementChange;
import io.phasegate.internal.coordinator.state.Member;
import io.phasegate.internal.coordinator.term.LeaderTerm;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.PlacementMap;
import io.phasegate.internal.protocol.PlacementStatus;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.StoreKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Logs the placement's changes while this replica leads, one command at a time. Confined to the
 * coordinator's loop.
 */
public final class PlacementDriver {
  private static final Duration MOVE_POLL_INTERVAL = Duration.ofMillis(50);

  /** Lets the reports of a large store share one plan. */
  private static final Duration EVALUATION_DELAY = Duration.ofMillis(20);

  private final LeaderTerm term;
  private final ClusterConfig cluster;
  private final ChannelPool channels;
  private final List<StoreMover> movers = new ArrayList<>();
  private final NodeCommands commands;
  private final Optional<CacheRepair> cacheRepair;
  private boolean isAppending;
  private boolean isEvaluationScheduled;

  public PlacementDriver(LeaderTerm term, NodeContext context, Stores stores) {
    this.term = term;
    cluster = context.cluster();
    channels = new ChannelPool(context.transport());
    term.addEndListener(channels::close);
    commands = new NodeCommands(term, channels, context.cluster());
    context
        .cluster()
        .stores()
        .forEach(
            (kind, store) -> {
              if (kind != StoreKind.CACHE && store.type().equals(StoreConfig.BUILT_IN)) {
                movers.add(
                    new StoreMover(
                        term, channels, kind, context.cluster(), this::scheduleEvaluation));
              }
            });
    cacheRepair =
        Optional.ofNullable(context.cluster().stores().get(StoreKind.CACHE))
            .filter(store -> store.type().equals(StoreConfig.BUILT_IN))
            .map(store -> stores.getAll().get(StoreKind.CACHE))
            .filter(CacheStore.class::isInstance)
            .map(cache -> new CacheRepair(term, context.cluster(), (CacheStore) cache));
    if (!movers.isEmpty()) {
      movers.forEach(StoreMover::queryAddedNodesRepeatedly);
      pollRepeatedly();
    }
  }

  public NodeCommands getCommands() {
    return commands;
  }

  public List<PlacementStatus> getStatus(boolean includesNodes) {
    return Stream.concat(
            movers.stream().map(mover -> mover.getStatus(includesNodes)),
            cacheRepair.flatMap(repair -> repair.getStatus(includesNodes)).stream())
        .toList();
  }

  public SpareAssignment handleOffer(SpareOffer offer) {
    return cacheRepair
        .orElseThrow(
            () ->
                new PhasegateException(
                    ErrorCode.FAILED_PRECONDITION, "the cluster has no built-in cache"))
        .handleOffer(offer);
  }

  /** Returns {@code response} with the entries of the nodes, if an application lacks any. */
  public Directive addNodes(Directive response, Member member, long knownNodeRevision) {
    PlacementEntries entries = term.getState().getPlacement().getEntries();
    return member.isNode() || knownNodeRevision >= entries.getNodeRevision()
        ? response
        : response.toBuilder()
            .addAllPlacedNodes(Placement.of(cluster, entries).listPublishedNodes())
            .build();
  }

  private void pollRepeatedly() {
    term.schedule(
        movers.stream().anyMatch(StoreMover::hasMoves)
            ? MOVE_POLL_INTERVAL
            : NodePoller.INTERVAL.dividedBy(2),
        this::pollRepeatedly);
    movers.forEach(StoreMover::pollMovingNodes);
    evaluatePlacement();
  }

  private void scheduleEvaluation() {
    if (!isEvaluationScheduled) {
      isEvaluationScheduled = true;
      term.schedule(
          EVALUATION_DELAY,
          () -> {
            isEvaluationScheduled = false;
            evaluatePlacement();
          });
    }
  }

  private void evaluatePlacement() {
    if (isAppending) {
      return;
    }
    PlacementChange.Builder change = PlacementChange.newBuilder();
    PlacementMap lostEntries = listLostEntries();
    if (lostEntries.equals(PlacementMap.getDefaultInstance())) {
      movers.forEach(mover -> mover.proposeEntries(change));
    } else {
      change.setAdopted(lostEntries);
    }
    if (change.hasAdopted() || change.hasReplacements()) {
      isAppending = true;
      term.appendCommand(LogCommand.newBuilder().setPlacement(change))
          .whenComplete(
              (result, error) -> {
                isAppending = false;
                movers.forEach(StoreMover::pollMovingNodes);
              });
    }
  }

  /** Returns the entries that the nodes have and the log lacks, as after a recovery. */
  private PlacementMap listLostEntries() {
    PlacementEntries logged = term.getState().getPlacement().getEntries();
    PlacementEntries known = channels.getPlacement().getEntries();
    return known.getRevision() == logged.getRevision()
        ? PlacementMap.getDefaultInstance()
        : logged.selectNewer(known.toMap());
  }
}
