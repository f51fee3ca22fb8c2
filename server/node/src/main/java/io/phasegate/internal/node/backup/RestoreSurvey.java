package io.phasegate.internal.node.backup;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.internal.config.RestoreIdentities;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.LocalIdentity;
import io.phasegate.internal.rpc.Priority;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.ClusterIdentity;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.RestoreIdentity;
import io.phasegate.protocol.RestoreIdentity.State;
import io.phasegate.rpc.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The answers of some nodes to {@link #GET_IDENTITY}, and the decisions that follow from them.
 *
 * @param nodeCount the number of nodes that were asked
 * @param answers by node ID
 * @param hasFormerRelease whether a node runs release 0.4.0, which cannot answer
 */
public record RestoreSurvey(
    int nodeCount, Map<String, RestoreIdentity> answers, boolean hasFormerRelease) {
  public static final RpcMethod<Empty, RestoreIdentity> GET_IDENTITY =
      new RpcMethod<>(
              231,
              "restore.getIdentity",
              Empty.parser(),
              RestoreIdentity.parser(),
              Priority.CONTROL,
              Set.of(Role.COORDINATOR, Role.TABLE, Role.QUEUE, Role.OPERATOR))
          .withRelayBypass();

  /** Lets a process without data survey the nodes of any restore, also the pending ones. */
  public static final LocalIdentity OBSERVER_IDENTITY =
      new LocalIdentity(
          ClusterIdentity.newBuilder()
              .setRestore(RestoreIdentity.newBuilder().setState(State.PENDING))
              .build(),
          /* confirmed= */ false);

  /** Never fails. */
  public static CompletableFuture<RestoreSurvey> queryNodes(
      ChannelPool channels, List<NodeConfig> nodes, Duration timeout) {
    Map<String, RestoreIdentity> answers = new ConcurrentSkipListMap<>();
    return Futures.collectResults(
            nodes.stream()
                .map(
                    node ->
                        channels
                            .getChannel(node.address())
                            .call(GET_IDENTITY, Empty.getDefaultInstance(), timeout)
                            .thenAccept(identity -> answers.put(node.id(), identity))
                            .handle((unused, error) -> error != null && isMethodMissing(error)))
                .toList())
        .thenApply(results -> new RestoreSurvey(nodes.size(), answers, results.contains(true)));
  }

  private static boolean isMethodMissing(Throwable error) {
    return PhasegateException.from(error).getCode() == ErrorCode.INVALID_ARGUMENT;
  }

  /**
   * Returns the identity with which a node that is {@code pending} may open its replicas, from a
   * survey of all coordinators. Any two results for one restore share a token.
   */
  public Optional<RestoreIdentity> resolvePending(RestoreIdentity pending, boolean isCoordinator) {
    List<RestoreIdentity> compatible =
        answers.values().stream()
            .filter(answer -> RestoreIdentities.areCompatible(pending, answer))
            .toList();
    Optional<RestoreIdentity> resolved =
        compatible.stream().filter(RestoreSurvey::isResolved).findFirst();
    List<Long> tokens =
        compatible.stream().flatMap(answer -> answer.getTokensList().stream()).toList();
    // Beside empty coordinators, only the answers of all rule out a second set of tokens.
    if (resolved.isEmpty()
        && isCoordinator
        && (tokens.size() > nodeCount / 2 || compatible.size() == nodeCount)) {
      return Optional.of(
          pending.toBuilder().setState(State.OPEN).clearTokens().addAllTokens(tokens).build());
    }
    return resolved;
  }

  /** Returns the identity for a node that has started empty, unless the answers conflict. */
  public Optional<RestoreIdentity> findCommonIdentity() {
    return answers.values().stream()
        .filter(RestoreSurvey::isResolved)
        .findFirst()
        .filter(unused -> !hasConflict());
  }

  public boolean hasMajority() {
    return answers.size() > nodeCount / 2;
  }

  /** A node of the former release may have an identity, from before its downgrade. */
  public boolean areAllUnknown() {
    return !hasFormerRelease
        && (nodeCount == 0 || !answers.isEmpty())
        && answers.values().stream().allMatch(answer -> answer.getState() == State.UNKNOWN);
  }

  /** Returns this survey with a further node. */
  public RestoreSurvey addAnswer(String nodeId, RestoreIdentity identity) {
    Map<String, RestoreIdentity> extended = new TreeMap<>(answers);
    extended.put(nodeId, identity);
    return new RestoreSurvey(
        nodeCount + extended.size() - answers.size(), extended, hasFormerRelease);
  }

  /** Names the data of each node and the next action, if any two nodes refuse each other. */
  public Optional<String> describeConflict() {
    if (!hasConflict()) {
      return Optional.empty();
    }
    // Two restores of one backup can have the same description.
    return Optional.of(
        answers.keySet().stream()
            .collect(groupingBy(this::findGroupLeader, TreeMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .map(
                group ->
                    "nodes=%s have %s"
                        .formatted(
                            group.getValue(),
                            RestoreIdentities.describeData(getAnswer(group.getKey()))))
            .collect(
                joining(
                    "; ",
                    "the nodes are not from one restore: ",
                    "; " + RestoreIdentities.MISMATCH_ADVICE)));
  }

  /** Returns the first node that has the same state as {@code nodeId}, and the same restore. */
  private String findGroupLeader(String nodeId) {
    RestoreIdentity identity = getAnswer(nodeId);
    return answers.keySet().stream()
        .filter(id -> getAnswer(id).getState() == identity.getState())
        .filter(id -> RestoreIdentities.areCompatible(getAnswer(id), identity))
        .findFirst()
        .orElseThrow();
  }

  private RestoreIdentity getAnswer(String nodeId) {
    return answers.getOrDefault(nodeId, RestoreIdentities.UNKNOWN);
  }

  private boolean hasConflict() {
    Set<RestoreIdentity> identities = Set.copyOf(answers.values());
    return !identities.stream()
        .allMatch(
            first ->
                identities.stream()
                    .allMatch(second -> RestoreIdentities.areCompatible(first, second)));
  }

  private static boolean isResolved(RestoreIdentity identity) {
    return identity.getState() != State.UNKNOWN && identity.getState() != State.PENDING;
  }
}
