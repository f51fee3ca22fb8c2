package io.phasegate.simulator.random;

import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.ChunkRequest;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.simulator.DeliveredCall;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * P2 in each Raft group: a term has one leader, and no later leader contradicts a committed entry.
 * This also finds a lost entry that a later write would hide from every read.
 */
final class ReplicationChecker implements Checker {
  private record GroupId(String nodeGroup, int groupId) {}

  /** The entry of an index has {@code entryTerm}, and was committed by {@code leaderTerm}. */
  private record Commit(int entryTerm, int leaderTerm) {}

  private static final class GroupHistory {
    final NavigableMap<Integer, String> leaderIds = new TreeMap<>();
    final Map<Long, Commit> commits = new HashMap<>();
  }

  private final RunContext run;
  private final Map<GroupId, GroupHistory> groups = new LinkedHashMap<>();

  ReplicationChecker(RunContext run) {
    this.run = run;
  }

  /** Returns the latest leader of each group. */
  List<String> listLeaderIds() {
    return groups.values().stream().map(group -> group.leaderIds.lastEntry().getValue()).toList();
  }

  @Override
  public void onCall(DeliveredCall call) {
    if (call.request() instanceof PeerMessage message && message.hasAppendRequest()) {
      checkAppend(message);
    } else if (call.request() instanceof ChunkRequest) {
      run.incrementCount("raft.snapshotChunks");
    }
  }

  private void checkAppend(PeerMessage message) {
    GroupId id = new GroupId(NodeGroups.getGroupName(message.getSenderId()), message.getGroupId());
    GroupHistory group = groups.computeIfAbsent(id, key -> new GroupHistory());
    String leaderId = group.leaderIds.putIfAbsent(message.getTerm(), message.getSenderId());
    if (leaderId == null) {
      run.incrementCount("raft.elections");
    } else if (!leaderId.equals(message.getSenderId())) {
      run.reportViolation(
          Property.P2,
          "term=%d of %s has the leaders %s and %s"
              .formatted(message.getTerm(), id, leaderId, message.getSenderId()));
    }
    AppendRequest request = message.getAppendRequest();
    // The base of a log is no entry, and its term is inexact after the log was corrupt.
    if (request.getPrevious().getIndex() > request.getBaseIndex()) {
      checkEntry(group, message, request.getPrevious().getIndex(), request.getPrevious().getTerm());
    }
    request
        .getEntriesList()
        .forEach(entry -> checkEntry(group, message, entry.getIndex(), entry.getTerm()));
  }

  private void checkEntry(GroupHistory group, PeerMessage message, long index, int entryTerm) {
    Commit commit = group.commits.get(index);
    boolean isCommitted = index <= message.getAppendRequest().getCommitIndex();
    if (commit == null) {
      if (isCommitted) {
        group.commits.put(index, new Commit(entryTerm, message.getTerm()));
      }
    } else if (commit.entryTerm() != entryTerm
        && (isCommitted || message.getTerm() >= commit.leaderTerm())) {
      run.reportViolation(
          Property.P2,
          "leader=%s of groupId=%d in term=%d has entryTerm=%d at index=%d, which contradicts %s"
              .formatted(
                  message.getSenderId(),
                  message.getGroupId(),
                  message.getTerm(),
                  entryTerm,
                  index,
                  commit));
    }
  }
}
