package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.coordinator.log.MembersSnapshot;
import io.phasegate.internal.membership.ReservedServices;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.MemberKind;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.MemberIdentity;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The members, grouped by build so that a precondition costs time in proportion to the number of
 * builds. A service with no member is represented by its last build. A recorded build counts
 * whether or not the service runs.
 */
public final class MemberRegistry {
  private static final int MAX_MEMBER_COUNT = 100_000;
  private static final int MAX_BUILD_COUNT = 10_000;

  private final Map<Long, Member> members = new LinkedHashMap<>();
  private final Map<Long, Member> nodes = new LinkedHashMap<>();
  private final Map<ServiceBuild, Set<Long>> sessionIdsByBuild = new LinkedHashMap<>();
  private final Map<String, ServiceBuild> rememberedBuilds = new TreeMap<>();
  private final Map<String, ServiceBuild> recordedBuilds = new TreeMap<>();

  /** An index of the three maps of builds. Each change clears it, and the next query fills it. */
  private final Map<String, List<ServiceBuild>> buildsByFormat = new HashMap<>();

  private final Set<String> knownNodeIds;
  private final Set<String> pausedNodeIds;
  private final RecentIds deregisteredIds;
  private final NonMembers nonMembers;
  private final SqlServices sqlServices;
  private final Readers readers;
  private MembershipListener listener = MembershipListener.NONE;

  MemberRegistry(MembersSnapshot snapshot) {
    nonMembers = new NonMembers(snapshot);
    readers = new Readers(snapshot.getReadersList());
    sqlServices = new SqlServices(snapshot, this::streamApplicationServices);
    pausedNodeIds = new LinkedHashSet<>(snapshot.getPausedNodeIdsList());
    knownNodeIds = new LinkedHashSet<>(snapshot.getKnownNodeIdsList());
    deregisteredIds = new RecentIds(snapshot.getDeregisteredSessionIdsList());
    for (MembersSnapshot.Entry entry : snapshot.getMembersList()) {
      addMember(
          entry.getIdentity(), entry.getKind(), snapshot.getRunningBuilds(entry.getBuildIndex()));
    }
    snapshot
        .getRememberedBuildsList()
        .forEach(build -> rememberedBuilds.put(build.getService(), build));
    snapshot
        .getRecordedBuildsList()
        .forEach(build -> recordedBuilds.put(build.getService(), build));
  }

  public void setListener(MembershipListener listener) {
    this.listener = listener;
  }

  public Optional<Member> findMember(long sessionId) {
    return Optional.ofNullable(members.get(sessionId));
  }

  public Collection<Member> getMembers() {
    return Collections.unmodifiableCollection(members.values());
  }

  public Collection<Member> getNodes() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  public NonMembers getNonMembers() {
    return nonMembers;
  }

  public Readers getReaders() {
    return readers;
  }

  /** Returns whether a build or a reader lacks the target version of {@code change}. */
  boolean hasOldService(Change change) {
    return !readers.listOldReaders(change).isEmpty()
        || streamBuilds(change.getFormat())
            .anyMatch(
                build -> Builds.lacksCodec(build, change.getFormat(), change.getTargetVersion()));
  }

  /** Returns {@link #streamBuilds()}, then the readers. */
  public Stream<ServiceBuild> streamBuildsAndReaders() {
    return Stream.concat(streamBuilds(), readers.getReaders().stream());
  }

  public SqlServices getSqlServices() {
    return sqlServices;
  }

  /** Returns the application processes that a store has heard although they are not members. */
  public List<MemberIdentity> listHeardApplications() {
    return nonMembers.getHeardProcesses().values().stream()
        .filter(process -> !isNodeKnown(process.getInstance()))
        .toList();
  }

  public int countApplicationSessions() {
    return members.size() - nodes.size();
  }

  public Set<ServiceBuild> getRunningBuilds() {
    return Collections.unmodifiableSet(sessionIdsByBuild.keySet());
  }

  public int countMembers(ServiceBuild build) {
    return sessionIdsByBuild.getOrDefault(build, Set.of()).size();
  }

  /** Returns the session ID of one member of {@code build}. */
  Optional<Long> findSessionId(ServiceBuild build) {
    return sessionIdsByBuild.getOrDefault(build, Set.of()).stream().findFirst();
  }

  public List<Member> listMembers(ServiceBuild build) {
    return listMembers(sessionIdsByBuild.getOrDefault(build, Set.of()));
  }

  /** Returns those of {@code sessionIds} that are still members. */
  public List<Member> listMembers(Collection<Long> sessionIds) {
    return sessionIds.stream().flatMap(sessionId -> findMember(sessionId).stream()).toList();
  }

  /**
   * Returns the last build of each service that has no member, and the recorded builds that have
   * none.
   */
  public Collection<ServiceBuild> getRememberedBuilds() {
    return Stream.concat(
            rememberedBuilds.values().stream(),
            recordedBuilds.values().stream().filter(build -> !sessionIdsByBuild.containsKey(build)))
        .distinct()
        .toList();
  }

  /** Returns the recorded build of each service that has no member. */
  Stream<ServiceBuild> streamStoppedRecordedBuilds() {
    return recordedBuilds.values().stream().filter(build -> !isServiceRunning(build.getService()));
  }

  /** Returns the running builds, then the remembered ones. */
  public Stream<ServiceBuild> streamBuilds() {
    return Stream.concat(getRunningBuilds().stream(), getRememberedBuilds().stream());
  }

  /** Returns a new set of the services of the registered nodes. */
  Set<String> getNodeServices() {
    Set<String> services = new HashSet<>();
    nodes.values().forEach(node -> services.add(node.identity().getService()));
    return services;
  }

  private Stream<String> streamApplicationServices() {
    Set<String> excluded = getNodeServices();
    excluded.add(ReservedServices.WORKER);
    return streamBuilds()
        .map(ServiceBuild::getService)
        .filter(service -> !excluded.contains(service));
  }

  /** Returns those of {@link #streamBuilds()} that use {@code format}, in the same order. */
  Stream<ServiceBuild> streamBuilds(String format) {
    if (buildsByFormat.isEmpty()) {
      for (ServiceBuild build : streamBuilds().toList()) {
        for (FormatCapability capability : build.getCapabilitiesList()) {
          buildsByFormat
              .computeIfAbsent(capability.getFormat(), unused -> new ArrayList<>())
              .add(build);
        }
      }
    }
    return buildsByFormat.getOrDefault(format, List.of()).stream();
  }

  /** Returns whether the node has ever registered or been evicted. */
  public boolean isNodeKnown(String nodeId) {
    return knownNodeIds.contains(nodeId);
  }

  /**
   * Returns the nodes and external servers that were evicted or shut down, and have not returned.
   */
  public Set<String> findExcludedNodeIds() {
    Set<String> nodeIds = new LinkedHashSet<>(knownNodeIds);
    nodes.values().forEach(node -> nodeIds.remove(node.identity().getInstance()));
    return nodeIds;
  }

  public boolean isDeregistered(long sessionId) {
    return deregisteredIds.contains(sessionId);
  }

  boolean isServiceRunning(String service) {
    return getRunningBuilds().stream().anyMatch(build -> build.getService().equals(service));
  }

  /** Throws LIMIT_EXCEEDED if there is no room for another member of {@code build}. */
  void checkCapacity(ServiceBuild build) {
    Limits.checkSize("memberCount", members.size() + 1L, MAX_MEMBER_COUNT);
    if (!sessionIdsByBuild.containsKey(build)) {
      Limits.checkSize(
          "buildCount",
          sessionIdsByBuild.size() + 1L + rememberedBuilds.size() + recordedBuilds.size(),
          MAX_BUILD_COUNT);
    }
  }

  void registerMember(MemberIdentity identity, MemberKind kind, ServiceBuild build) {
    listener.onMemberRegistered(addMember(identity, kind, build));
  }

  void importMember(MemberIdentity identity, ServiceBuild build) {
    listener.onMemberImported(addMember(identity, MemberKind.APPLICATION, build));
  }

  /** Removes a member for good, so that a delayed registration cannot restore it. */
  void deregisterMember(long sessionId) {
    deregisteredIds.add(sessionId);
    nonMembers.removeSession(sessionId);
    findMember(sessionId).ifPresent(this::removeMember);
  }

  /** Removes a member that may still run. */
  void evictMember(Member member) {
    nonMembers.addEvictedSession(member.identity());
    removeMember(member);
  }

  void recordHeardProcess(MemberIdentity identity) {
    if (!members.containsKey(identity.getSessionId()) && !isDeregistered(identity.getSessionId())) {
      nonMembers.addHeardProcess(identity);
    }
  }

  /** Ends the exclusion of a drained node, or of an external server, which never registers. */
  void markNodeUnknown(String nodeId) {
    knownNodeIds.remove(nodeId);
  }

  void removeMember(Member member) {
    buildsByFormat.clear();
    ServiceBuild build = member.build();
    members.remove(member.getSessionId());
    nodes.remove(member.getSessionId());
    Set<Long> sessionIds = Objects.requireNonNull(sessionIdsByBuild.get(build));
    sessionIds.remove(member.getSessionId());
    if (sessionIds.isEmpty()) {
      sessionIdsByBuild.remove(build);
      if (build.getCapabilitiesCount() > 0
          && !build.getService().equals(ReservedServices.WORKER)
          && !isServiceRunning(build.getService())) {
        rememberBuild(build);
      }
    }
    listener.onMemberRemoved(member);
  }

  /** Returns whether the service's remembered build changed. */
  boolean rememberBuild(ServiceBuild build) {
    buildsByFormat.clear();
    return !build.equals(rememberedBuilds.put(build.getService(), build));
  }

  /** Replaces the service's recorded and last build, and returns whether either changed. */
  boolean recordBuild(ServiceBuild build) {
    buildsByFormat.clear();
    ServiceBuild lastBuild = rememberedBuilds.remove(build.getService());
    return !build.equals(recordedBuilds.put(build.getService(), build))
        || (lastBuild != null && !lastBuild.equals(build));
  }

  /** Returns whether {@code service} had a remembered build or a DataSource, or was a reader. */
  boolean forgetService(String service) {
    buildsByFormat.clear();
    boolean wasRecorded = recordedBuilds.remove(service) != null;
    boolean hadDataSource = sqlServices.removeService(service);
    boolean wasReader = readers.removeReader(service);
    return rememberedBuilds.remove(service) != null || wasRecorded || hadDataSource || wasReader;
  }

  /** Returns whether the node was unknown. */
  boolean markNodeKnown(String nodeId) {
    boolean wasPaused = pausedNodeIds.remove(nodeId);
    return knownNodeIds.add(nodeId) || wasPaused;
  }

  void markNodePaused(String nodeId) {
    pausedNodeIds.add(nodeId);
  }

  /** Returns the nodes that were evicted as paused, and so may return with their memory. */
  public Set<String> getPausedNodeIds() {
    return Collections.unmodifiableSet(pausedNodeIds);
  }

  MembersSnapshot toSnapshot() {
    MembersSnapshot.Builder snapshot =
        MembersSnapshot.newBuilder()
            .addAllRememberedBuilds(rememberedBuilds.values())
            .addAllRecordedBuilds(recordedBuilds.values())
            .addAllReaders(readers.getReaders())
            .addAllKnownNodeIds(knownNodeIds)
            .addAllPausedNodeIds(pausedNodeIds)
            .addAllEvictedSessions(nonMembers.getEvictedSessions().values())
            .addAllHeardProcesses(nonMembers.getHeardProcesses().values())
            .addAllDeregisteredSessionIds(deregisteredIds.toList());
    sqlServices.addToSnapshot(snapshot);
    Map<ServiceBuild, Integer> buildIndexes = new LinkedHashMap<>();
    for (Member member : members.values()) {
      int nextIndex = buildIndexes.size();
      snapshot
          .addMembersBuilder()
          .setIdentity(member.identity())
          .setKind(member.kind())
          .setBuildIndex(buildIndexes.computeIfAbsent(member.build(), build -> nextIndex));
    }
    return snapshot.addAllRunningBuilds(buildIndexes.keySet()).build();
  }

  private Member addMember(MemberIdentity identity, MemberKind kind, ServiceBuild build) {
    buildsByFormat.clear();
    Set<Long> sessionIds = sessionIdsByBuild.computeIfAbsent(build, key -> new LinkedHashSet<>());
    ServiceBuild sharedBuild =
        sessionIds.stream().findFirst().flatMap(this::findMember).map(Member::build).orElse(build);
    Member member = new Member(identity, kind, sharedBuild);
    members.put(member.getSessionId(), member);
    nonMembers.removeSession(member.getSessionId());
    sessionIds.add(member.getSessionId());
    rememberedBuilds.remove(build.getService());
    if (member.isNode()) {
      nodes.put(member.getSessionId(), member);
      markNodeKnown(identity.getInstance());
      nonMembers.removeEarlierRuns(identity);
    }
    return member;
  }
}
