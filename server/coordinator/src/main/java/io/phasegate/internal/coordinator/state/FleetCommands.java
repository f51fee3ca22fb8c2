package io.phasegate.internal.coordinator.state;

import static io.phasegate.internal.coordinator.state.AdminResults.createChanged;
import static io.phasegate.internal.coordinator.state.AdminResults.createRefusal;
import static io.phasegate.internal.coordinator.state.AdminResults.createUnchanged;

import io.phasegate.core.config.Address;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.DeclareUnusedTable;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.ReplaceCacheReplica;
import io.phasegate.internal.protocol.RetireService;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.CacheReplicaMap;
import io.phasegate.protocol.MemberIdentity;
import java.util.List;
import java.util.function.Predicate;

/** The operator commands that act on members, services and cache replicas. */
final class FleetCommands {
  private final FleetStepProgress steps;
  private final MemberRegistry members;
  private final FleetStepTransitions transitions;

  FleetCommands(FleetStepProgress steps, MemberRegistry members, FleetStepTransitions transitions) {
    this.steps = steps;
    this.members = members;
    this.transitions = transitions;
  }

  /**
   * Removes the selected members.
   *
   * @param nodeIds the selected nodes of the cluster file, which need not have registered
   */
  AdminResult.Builder evictMembers(EvictMembers command, List<String> nodeIds) {
    int memberCount = removeMembers(member -> isSelected(member.identity(), command));
    memberCount +=
        members.getNonMembers().evictHeardProcesses(identity -> isSelected(identity, command));
    for (String nodeId : nodeIds) {
      memberCount += members.markNodeKnown(nodeId) ? 1 : 0;
    }
    String selector =
        switch (command.getSelectorCase()) {
          case INSTANCE -> "instance=" + command.getInstance();
          case HOST -> "host=" + command.getHost();
          default -> "sessionId=" + Long.toHexString(command.getSessionId());
        };
    return memberCount == 0
        ? createUnchanged("no member has " + selector)
        : createChanged("evicted memberCount=%d with %s".formatted(memberCount, selector));
  }

  AdminResult.Builder retireService(RetireService command, LogEncoding encoding) {
    String service = command.getService();
    if (members.isServiceRunning(service)) {
      throw createRefusal(
          "service=" + service + " has registered processes; stop or evict them first");
    }
    for (MemberIdentity process : members.listHeardApplications()) {
      if (process.getService().equals(service) && !encoding.isLegacy()) {
        throw createRefusal(
            "sessionId=%x of service=%s runs without the coordinator; repair the network, or stop and evict it"
                .formatted(process.getSessionId(), service));
      }
    }
    return members.forgetService(service)
        ? createChanged("retired service=" + service)
        : createUnchanged("service=" + service + " has no remembered build");
  }

  AdminResult.Builder declareUnusedTable(DeclareUnusedTable command) {
    String table = command.getTable();
    SqlServices services = members.getSqlServices();
    if (!steps.isSqlTable(table)) {
      throw createRefusal("table=" + table + " is not a SqlTable of any build");
    }
    if (!services.listServices().containsAll(command.getServicesList())) {
      throw createRefusal(
          "services=%s are not all among those that can have a DataSource, which are services=%s"
              .formatted(command.getServicesList(), services.listServices()));
    }
    boolean changed = false;
    for (String service : command.getServicesList()) {
      changed |= services.addUnusedTable(service, table);
    }
    return createUnchanged(
            "services=%s do not use table=%s".formatted(command.getServicesList(), table))
        .setChanged(changed);
  }

  AdminResult.Builder recordBuild(ServiceBuild build) {
    members.checkCapacity(build);
    return createUnchanged(
            "service=%s is remembered as build=%s".formatted(build.getService(), build.getBuild()))
        .setChanged(members.recordBuild(build));
  }

  /** Replays a {@code record_build} entry of release 0.1. */
  AdminResult.Builder replaceRememberedBuild(ServiceBuild build) {
    if (members.isServiceRunning(build.getService())) {
      return createUnchanged(
          "service=" + build.getService() + " has registered processes, which define its build");
    }
    members.checkCapacity(build);
    return createUnchanged(
            "service=%s is remembered as build=%s".formatted(build.getService(), build.getBuild()))
        .setChanged(members.rememberBuild(build));
  }

  AdminResult.Builder replaceCacheReplica(ReplaceCacheReplica command) {
    String description =
        "replacement of nodeId=%s by address=%s"
            .formatted(command.getNodeId(), command.getAddress());
    CacheReplicaMap replicaMap = steps.getCommittedState().getCacheReplicaMap();
    if (replicaMap.getSealed()) {
      if (steps.getIncompleteOperations().stream()
          .anyMatch(operation -> operation.getReplacement().equals(command))) {
        return createUnchanged("the " + description + " is in progress");
      }
      throw createRefusal("cannot start the " + description + " while another is in progress");
    }
    if (command
        .getAddress()
        .equals(replicaMap.getReplacedAddressesMap().get(command.getNodeId()))) {
      return createUnchanged("the " + description + " is published");
    }
    String newHost = Address.parse(command.getAddress()).host();
    removeMembers(
        member ->
            member.isNode()
                && !command.getKeepsMembers()
                && member.identity().getInstance().equals(command.getNodeId())
                && !member.identity().getHost().equals(newHost));
    transitions.sealReplicaMap(command);
    return createChanged("started the " + description);
  }

  private int removeMembers(Predicate<Member> selector) {
    List<Member> selectedMembers = members.getMembers().stream().filter(selector).toList();
    selectedMembers.forEach(members::evictMember);
    return selectedMembers.size();
  }

  private static boolean isSelected(MemberIdentity identity, EvictMembers command) {
    return switch (command.getSelectorCase()) {
      case INSTANCE -> identity.getInstance().equals(command.getInstance());
      case HOST -> identity.getHost().equals(command.getHost());
      default -> identity.getSessionId() == command.getSessionId();
    };
  }
}
