package io.phasegate.internal.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.internal.consensus.protocol.Incarnation;
import io.phasegate.protocol.ErrorCode;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fences the former process of a node whose replacement has started at another address.
 *
 * <p>A starting process learns from its first survey which other processes of its node the peers
 * have heard from, and names them as superseded in its second survey and in every ping. It can
 * learn only of a process that started before it ended, so a delayed message never supersedes the
 * process of an ordinary restart. Thread-safe.
 */
final class Incarnations {
  private static final int MAX_HEARD_COUNT = 4;
  private static final int MAX_SUPERSEDED_COUNT = 64;
  private static final Pattern LINE_PATTERN =
      Pattern.compile("(?m)^(?<state>heard|superseded) (?<id>[0-9a-f]{16}) (?<peerId>.+)$");

  private final Map<String, Set<Long>> heardIdsByPeerId = new ConcurrentHashMap<>();
  private final Map<String, Set<Long>> supersededIdsByPeerId = new ConcurrentHashMap<>();
  private final AtomicInteger changeCount = new AtomicInteger();
  private volatile Incarnation local;
  private volatile boolean reachedByPeer;
  private volatile boolean localSuperseded;

  /** A process is identified by its address and the time of its start on both clocks. */
  Incarnations(Address address, long startMillis, long startNanos) {
    String description = address + " " + startMillis + " " + startNanos;
    long localId = UUID.nameUUIDFromBytes(description.getBytes(UTF_8)).getMostSignificantBits();
    local = Incarnation.newBuilder().setId(localId).build();
  }

  Incarnation getLocal() {
    return local;
  }

  void markLocalSuperseded() {
    localSuperseded = true;
  }

  boolean isLocalSuperseded() {
    return localSuperseded;
  }

  /**
   * Supersedes the other processes of this node among {@code heardIds}. Returns false instead while
   * no peer has called this process, which may be a duplicate or run on a replaced machine.
   */
  synchronized boolean supersedeProcesses(List<Long> heardIds) {
    if (!reachedByPeer) {
      return heardIds.stream().allMatch(id -> id == local.getId());
    }
    for (long id : heardIds) {
      if (id != local.getId() && !local.getSupersededIdsList().contains(id)) {
        local = local.toBuilder().addSupersededIds(id).build();
      }
    }
    return true;
  }

  /** Records a request of {@code peerId}, or throws NOT_ADMITTED if its process is superseded. */
  void admitPeer(String peerId, Incarnation incarnation) {
    addIds(heardIdsByPeerId, peerId, List.of(incarnation.getId()), MAX_HEARD_COUNT);
    if (isSuperseded(peerId, incarnation.getId())) {
      throw new PhasegateException(
          ErrorCode.NOT_ADMITTED, "another process has started as node=" + peerId);
    }
    reachedByPeer = true;
    addIds(supersededIdsByPeerId, peerId, incarnation.getSupersededIdsList(), MAX_SUPERSEDED_COUNT);
  }

  boolean isSuperseded(String peerId, long incarnationId) {
    return supersededIdsByPeerId.getOrDefault(peerId, Set.of()).contains(incarnationId);
  }

  List<Long> listHeardIds(String peerId) {
    return List.copyOf(heardIdsByPeerId.getOrDefault(peerId, Set.of()));
  }

  /** Returns a number that rises after each change of the result of {@link #exportIds}. */
  int getChangeCount() {
    return changeCount.get();
  }

  /** Returns one line for each known process of a peer. */
  String exportIds() {
    return formatIds("heard", heardIdsByPeerId) + formatIds("superseded", supersededIdsByPeerId);
  }

  /** Adds the IDs of {@link #exportIds}. A damaged line is skipped, or names no process. */
  void importIds(String lines) {
    for (Matcher line = LINE_PATTERN.matcher(lines); line.find(); ) {
      List<Long> ids = List.of(HexFormat.fromHexDigitsToLong(line.group("id")));
      if (line.group("state").equals("heard")) {
        addIds(heardIdsByPeerId, line.group("peerId"), ids, MAX_HEARD_COUNT);
      } else {
        addIds(supersededIdsByPeerId, line.group("peerId"), ids, MAX_SUPERSEDED_COUNT);
      }
    }
  }

  private static String formatIds(String state, Map<String, Set<Long>> idsByPeerId) {
    StringBuilder lines = new StringBuilder();
    idsByPeerId.forEach(
        (peerId, ids) ->
            ids.forEach(id -> lines.append("%s %016x %s\n".formatted(state, id, peerId))));
    return lines.toString();
  }

  /** Removes the oldest IDs above {@code maxCount}. */
  private void addIds(
      Map<String, Set<Long>> idsByPeerId, String peerId, Collection<Long> newIds, int maxCount) {
    Set<Long> ids = idsByPeerId.computeIfAbsent(peerId, unused -> new CopyOnWriteArraySet<>());
    if (!ids.containsAll(newIds)) {
      synchronized (ids) {
        ids.addAll(newIds);
        while (ids.size() > maxCount) {
          ids.remove(ids.iterator().next());
        }
      }
      changeCount.incrementAndGet();
    }
  }
}
