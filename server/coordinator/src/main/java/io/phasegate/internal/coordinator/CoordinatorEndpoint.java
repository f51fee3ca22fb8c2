package io.phasegate.internal.coordinator;

import com.google.protobuf.BoolValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.store.CacheStore;
import io.phasegate.core.store.Stores;
import io.phasegate.internal.coordinator.backfill.BackfillEndpoint;
import io.phasegate.internal.coordinator.liveness.ConfiguredNodes;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.recovery.MemberWitness;
import io.phasegate.internal.coordinator.state.Builds;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.coordinator.state.FleetStepProgress;
import io.phasegate.internal.coordinator.state.RegistrationReferences;
import io.phasegate.internal.coordinator.state.RequestChecks;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.membership.ExternalServer;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.membership.SessionSecrets;
import io.phasegate.internal.membership.WatchMethods;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.DeregisterRequest;
import io.phasegate.internal.protocol.Directive;
import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.RegisterRequest;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.protocol.SpareAssignment;
import io.phasegate.internal.protocol.SpareOffer;
import io.phasegate.internal.rpc.Peer;
import io.phasegate.internal.rpc.PlacementMethods;
import io.phasegate.internal.rpc.RpcHandlers;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.QueueName;
import io.phasegate.protocol.StoreKind;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves the session and operator methods by passing each request to the replica's loop. */
final class CoordinatorEndpoint {
  private final Replica replica;
  private final Stores stores;
  private final ConfiguredNodes roster;
  private final List<ExternalServer> servers;

  CoordinatorEndpoint(
      Replica replica, ConfiguredNodes roster, List<ExternalServer> servers, Stores stores) {
    this.stores = stores;
    this.servers = servers;
    this.replica = replica;
    this.roster = roster;
  }

  void registerMethods(RpcHandlers handlers) {
    HeartbeatQueue heartbeats = new HeartbeatQueue(replica.getLoop());
    handlers.register(SessionMethods.REGISTER, this::registerMember);
    handlers.register(
        SessionMethods.HEARTBEAT,
        (peer, heartbeat) -> {
          SessionSecrets.checkSecret(heartbeat.getSessionId(), heartbeat.getSessionSecret());
          return CompletableFuture.supplyAsync(
              () -> checkEpoch(heartbeat).handleHeartbeat(peer, heartbeat),
              heartbeats::executeLater);
        });
    handlers.registerOneWay(
        SessionMethods.REPORT,
        (peer, heartbeat) -> {
          SessionSecrets.checkSecret(heartbeat.getSessionId(), heartbeat.getSessionSecret());
          CompletableFuture.runAsync(
              () -> checkEpoch(heartbeat).recordHeartbeat(peer, heartbeat), heartbeats::executeNow);
        });
    handlers.registerOneWay(
        SessionMethods.REPORT_PROBE,
        (peer, report) ->
            replica.callLeader(
                leader -> {
                  leader.handleProbeReport(peer, report);
                  return Empty.getDefaultInstance();
                }));
    handlers.register(SessionMethods.DEREGISTER, (peer, request) -> deregisterMember(request));
    handlers.register(
        SessionMethods.IS_NODE_STOPPED,
        (peer, nodeId) ->
            replica.queryLeader(leader -> BoolValue.of(leader.isNodeStopped(nodeId.getValue()))));

    handlers.register(PlacementMethods.OFFER_SPARE, (peer, offer) -> handleSpareOffer(offer));
    handlers.register(AdminMethods.EXECUTE, (peer, command) -> executeCheckedCommand(command));
    handlers.register(
        AdminMethods.GET_STATUS,
        (peer, request) -> replica.queryLeader(leader -> leader.getStatus(request)));
    handlers.register(
        AdminMethods.LIST_MEMBERS, (peer, request) -> replica.queryLeader(Leader::listMembers));
    handlers.register(
        AdminMethods.GET_HISTORY,
        (peer, request) -> queryState(state -> state.getAuditLog().getHistory(request)));
    handlers.register(
        AdminMethods.CAN_DEPLOY,
        (peer, build) -> {
          RequestChecks.checkBuild(build);
          return replica.queryLeader(leader -> leader.checkDeployment(build));
        });
    handlers.register(
        AdminMethods.CHECK_DISCARD,
        (peer, check) ->
            replica
                .queryLeader(Leader::importAllProcesses)
                .thenCompose(imported -> imported)
                .thenCompose(
                    unused ->
                        replica.queryLeader(leader -> leader.getRemovals().checkDiscard(check))));

    handlers.register(
        WatchMethods.AWAIT_MESSAGES,
        (peer, request) ->
            replica
                .callLeader(leader -> stores.getQueue())
                .thenCompose(queue -> queue.awaitMessages(request)));
    BackfillEndpoint.register(handlers, replica.getLoop(), () -> replica.getLeader().getBackfill());
  }

  /** Returns the leader, unless {@code heartbeat} shows that it was restored. */
  private Leader checkEpoch(Heartbeat heartbeat) {
    Leader leader = replica.getLeader();
    MemberWitness.checkEpoch(
        leader.getTerm(),
        heartbeat.getClusterId(),
        heartbeat.getKnownEpoch(),
        heartbeat.getLineageId());
    MemberWitness.checkTermCount(
        leader.getTerm(),
        heartbeat.getClusterId(),
        leader.findLostTermCount(heartbeat),
        replica::restartTerm);
    return leader;
  }

  private CompletableFuture<Directive> registerMember(Peer peer, RegisterRequest request) {
    RequestChecks.checkRegistration(request);
    SessionSecrets.checkSecret(request.getIdentity().getSessionId(), request.getSessionSecret());
    if (request.getKind() == MemberKind.NODE) {
      roster.checkRole(peer::hasRole, request.getIdentity());
    }
    RegisterRequest loggedRequest =
        request.toBuilder()
            .clearSessionSecret()
            .clearKnownEpoch()
            .clearClusterId()
            .clearLineageId()
            .build();
    CompletableFuture<?> checked =
        request.getKnownEpoch() == 0
            ? CompletableFuture.allOf()
            : replica.callLeader(
                leader -> {
                  MemberWitness.checkEpoch(
                      leader.getTerm(),
                      request.getClusterId(),
                      request.getKnownEpoch(),
                      request.getLineageId());
                  return request;
                });
    return checked
        .thenCompose(unused -> appendRegistration(loggedRequest))
        .whenComplete(
            (result, error) -> {
              if (error != null && !PhasegateException.from(error).isRetryable()) {
                replica.callLeader(
                    leader -> {
                      leader.recordRefusal(request);
                      return Empty.getDefaultInstance();
                    });
              }
            })
        .thenCompose(
            result -> replica.callLeader(leader -> leader.handleRegistration(peer, request)));
  }

  private CompletableFuture<SpareAssignment> handleSpareOffer(SpareOffer offer) {
    return queryState(state -> state.getUpgrade().isSpareRecorded(offer))
        .thenCompose(
            isRecorded ->
                isRecorded
                    ? CompletableFuture.completedFuture(AdminResult.getDefaultInstance())
                    : replica.appendCommand(LogCommand.newBuilder().setSpareOffer(offer)))
        .thenCompose(
            unused -> replica.callLeader(leader -> leader.getPlacement().handleOffer(offer)));
  }

  private CompletableFuture<AdminResult> appendRegistration(RegisterRequest request) {
    return checkAdmission(Builds.createBuild(request.getIdentity(), request.getCapabilitiesList()))
        .thenCompose(
            unused ->
                replica.queryAppliedState(
                    state -> RegistrationReferences.encodeRequest(state, request)))
        .thenCompose(replica::appendCommand)
        .exceptionallyCompose(
            error ->
                PhasegateException.from(error).getCode() == ErrorCode.NOT_FOUND
                    ? replica.appendCommand(LogCommand.newBuilder().setRegister(request))
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<Empty> deregisterMember(DeregisterRequest request) {
    SessionSecrets.checkSecret(request.getSessionId(), request.getSessionSecret());
    return replica
        .appendCommand(LogCommand.newBuilder().setDeregisterSessionId(request.getSessionId()))
        .thenApply(result -> Empty.getDefaultInstance());
  }

  /** Fails if the leader refuses {@code build}. Only a refusal waits for a current state. */
  private CompletableFuture<?> checkAdmission(ServiceBuild build) {
    if (build.getCapabilitiesCount() == 0) {
      return CompletableFuture.allOf();
    }
    Function<CoordinatorState, Optional<PhasegateException>> findRefusal =
        state -> state.getAdmission().findLeaderRefusal(build);
    return replica
        .queryAppliedState(findRefusal)
        .thenCompose(
            refusal ->
                refusal.isEmpty()
                    ? CompletableFuture.completedFuture(refusal)
                    : queryState(findRefusal))
        .thenAccept(
            refusal -> {
              if (refusal.isPresent()) {
                throw refusal.get();
              }
            });
  }

  private CompletableFuture<AdminResult> executeCheckedCommand(AdminCommand command) {
    RequestChecks.checkCommand(command);
    return command.hasApply()
        ? checkAdmission(command.getApply().getBuild())
            .thenCompose(unused -> executeCommand(command))
        : executeCommand(command);
  }

  private CompletableFuture<AdminResult> executeCommand(AdminCommand command) {
    LogCommand.Builder logCommand = LogCommand.newBuilder().setAdmin(command);
    logCommand.setKeepsRecordedBuild(command.hasRecordBuild());
    if (command.hasEvict()) {
      servers.stream()
          .map(ExternalServer::id)
          .filter(command.getEvict().getInstance()::equals)
          .forEach(logCommand::addEvictedNodeIds);
      return queryState(state -> state.getSteps().getCommittedState().getCacheReplicaMap())
          .thenCompose(
              replicaMap ->
                  replica.appendCommand(
                      logCommand
                          .addAllEvictedNodeIds(
                              roster.selectNodeIds(command.getEvict(), replicaMap))
                          .addAllTerminatedNodeIds(
                              roster.selectStoreNodeIds(command.getEvict(), replicaMap))));
    } else if (command.hasRemoveFormat()) {
      return replica
          .queryLeader(Leader::importAllProcesses)
          .thenCompose(imported -> imported)
          .thenCompose(
              unused ->
                  replica.queryLeader(
                      leader ->
                          leader.getRemovals().prepareFormatRemoval(command.getRemoveFormat())))
          .thenCompose(prepared -> prepared)
          .thenCompose(unused -> replica.appendCommand(logCommand));
    } else if (command.getApply().getBuild().getCapabilitiesList().stream()
        .anyMatch(FormatCapability::getSqlTable)) {
      return replica
          .callLeader(
              leader -> {
                leader.getSqlTables().retryFailures();
                return logCommand;
              })
          .thenCompose(replica::appendCommand);
    } else if (command.hasRemoveQueue()) {
      QueueName name = command.getRemoveQueue();
      return runStoreAction(
          leader -> leader.getRemovals().removeQueue(name),
          logCommand,
          "format=%s has no queue=%s".formatted(name.getFormat(), name.getQueue()));
    } else if (command.hasAddNodes() || command.hasDrainNodes()) {
      return runStoreAction(
          leader ->
              leader
                  .getPlacement()
                  .getCommands()
                  .resolveCommand(command)
                  .thenApply(
                      nodes ->
                          logCommand.setPlacedNodes(nodes).getPlacedNodes().getNodesCount() > 0),
          logCommand,
          command.hasAddNodes() ? "the nodes are members" : "the nodes are draining or removed");
    } else if (command.hasFinishRestore()) {
      return runStoreAction(
          Leader::finishRestore, logCommand, "no shard has an unfinished restore");
    } else if (command.hasReplaceCacheReplica()) {
      roster.checkCacheNode(command.getReplaceCacheReplica().getNodeId());
      return queryState(
              state -> {
                roster.checkAddressUnused(
                    command.getReplaceCacheReplica(),
                    state.getSteps().getCommittedState().getCacheReplicaMap());
                return checkReplacement(command.getReplaceCacheReplica(), state.getSteps());
              })
          .thenCompose(checked -> checked)
          .thenCompose(unused -> replica.appendCommand(logCommand));
    }
    return replica.appendCommand(logCommand);
  }

  /** A map with a majority of wrong addresses could never be sealed, and so never be corrected. */
  private CompletableFuture<?> checkReplacement(
      ReplaceCacheReplica replacement, FleetStepProgress steps) {
    CacheReplicaMap replicaMap = steps.getCommittedState().getCacheReplicaMap();
    boolean isRepetition =
        steps.getIncompleteOperations().stream()
                .anyMatch(operation -> operation.getReplacement().equals(replacement))
            || replacement
                .getAddress()
                .equals(replicaMap.getReplacedAddressesMap().get(replacement.getNodeId()));
    return !isRepetition && stores.getStore(StoreKind.CACHE) instanceof CacheStore cache
        ? cache.checkReplacement(replacement.getNodeId(), Address.parse(replacement.getAddress()))
        : CompletableFuture.allOf();
  }

  /** Appends {@code logCommand} if {@code action} reports that it has changed a store. */
  private CompletableFuture<AdminResult> runStoreAction(
      Function<Leader, CompletableFuture<Boolean>> action,
      LogCommand.Builder logCommand,
      String unchangedMessage) {
    AdminResult unchanged = AdminResult.newBuilder().setMessage(unchangedMessage).build();
    return replica
        .queryLeader(action)
        .thenCompose(result -> result)
        .thenCompose(
            hasChanged ->
                hasChanged
                    ? replica.appendCommand(logCommand)
                    : CompletableFuture.completedFuture(unchanged));
  }

  private <R> CompletableFuture<R> queryState(Function<CoordinatorState, R> query) {
    return replica.queryLeader(leader -> query.apply(leader.getTerm().getState()));
  }
}
