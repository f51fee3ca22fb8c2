package io.phasegate.internal.membership;

import io.phasegate.internal.protocol.Heartbeat;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.protocol.StaleWriter;
import io.phasegate.internal.protocol.WatchList;
import io.phasegate.protocol.MemberIdentity;
import io.phasegate.protocol.RequestHeader;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/** What a store node observes of application sessions between two heartbeats. Thread-safe. */
public final class SessionActivity {
  private static final int MAX_STALE_WRITER_COUNT = 64;
  private static final int MAX_ANNOUNCEMENT_COUNT = 64;
  private static final int MAX_IDENTITY_BYTES = 4096;

  // Replaced, never modified, so that the request path takes no lock.
  private volatile Map<Long, AtomicBoolean> heardFlags = Map.of();
  private final Map<Long, StaleWriter.Builder> staleWriters = new LinkedHashMap<>();
  private final Set<MemberIdentity> announcedProcesses = new LinkedHashSet<>();
  private long watchListId;

  /**
   * Records a request of {@code sessionId}, accepted or not. If the session is silent to the
   * coordinator, this shows that it is partitioned and not paused.
   */
  public void recordRequest(long sessionId) {
    Map<Long, AtomicBoolean> flags = heardFlags;
    if (!flags.isEmpty()) {
      AtomicBoolean heard = flags.get(sessionId);
      if (heard != null) {
        heard.set(true);
      }
    }
  }

  /** Records a write that was refused with STALE_EPOCH. */
  public synchronized void recordStaleWrite(RequestHeader header) {
    if (staleWriters.size() < MAX_STALE_WRITER_COUNT
        || staleWriters.containsKey(header.getSessionId())) {
      StaleWriter.Builder writer =
          staleWriters.computeIfAbsent(
              header.getSessionId(), id -> StaleWriter.newBuilder().setSessionId(id));
      writer.setEpoch(header.getEpoch()).setRefusedCount(writer.getRefusedCount() + 1);
    }
  }

  synchronized void recordAnnouncement(MemberIdentity identity) {
    Limits.checkSize("identityBytes", identity.getSerializedSize(), MAX_IDENTITY_BYTES);
    if (announcedProcesses.size() < MAX_ANNOUNCEMENT_COUNT) {
      announcedProcesses.add(identity);
    }
  }

  synchronized void watchSessions(WatchList watchList) {
    Map<Long, AtomicBoolean> flags = new LinkedHashMap<>();
    watchList
        .getSessionIdsList()
        .forEach(id -> flags.put(id, heardFlags.getOrDefault(id, new AtomicBoolean())));
    heardFlags = flags;
    watchListId = watchList.getId();
  }

  synchronized void drainHeardProcesses(Heartbeat.Builder heartbeat) {
    heartbeat.setWatchListId(watchListId).addAllAnnouncedProcesses(announcedProcesses);
    announcedProcesses.clear();
    heardFlags.forEach(
        (sessionId, heard) -> {
          if (heard.getAndSet(false)) {
            heartbeat.addHeardSessionIds(sessionId);
          }
        });
  }

  synchronized void drainTo(Heartbeat.Builder heartbeat) {
    staleWriters.values().forEach(heartbeat::addStaleWriters);
    staleWriters.clear();
  }
}
