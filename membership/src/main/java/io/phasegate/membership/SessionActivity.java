package io.phasegate.membership;

import io.phasegate.protocol.Heartbeat;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.StaleWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** What a store node observes of application sessions between two heartbeats. Thread-safe. */
public final class SessionActivity {
  private static final int MAX_STALE_WRITER_COUNT = 64;

  // Replaced, never modified, so that the request path takes no lock.
  private volatile Map<Long, AtomicBoolean> heardFlags = Map.of();
  private final Map<Long, StaleWriter.Builder> staleWriters = new LinkedHashMap<>();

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

  void watchSessions(List<Long> sessionIds) {
    Map<Long, AtomicBoolean> flags = new LinkedHashMap<>();
    sessionIds.forEach(id -> flags.put(id, heardFlags.getOrDefault(id, new AtomicBoolean())));
    heardFlags = flags;
  }

  synchronized void drainTo(Heartbeat.Builder heartbeat) {
    heardFlags.forEach(
        (sessionId, heard) -> {
          if (heard.getAndSet(false)) {
            heartbeat.addHeardSessionIds(sessionId);
          }
        });
    staleWriters.values().forEach(heartbeat::addStaleWriters);
    staleWriters.clear();
  }
}
