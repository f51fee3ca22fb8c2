package io.phasegate.internal.store.cache;

import io.phasegate.protocol.Announcer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The announcements of a range whose SET the sequencer has not received. Writers get one number for
 * each announcer, so that a backlog does not make their commands longer. Not thread-safe.
 */
final class UnconfirmedAnnouncements {
  private final Map<Long, Long> announcerIdsByRevision = new HashMap<>();
  private final Map<Long, Integer> countsByAnnouncerId = new HashMap<>();
  private final Map<Long, Announcer> announcersById = new LinkedHashMap<>();

  int getCount() {
    return announcerIdsByRevision.size();
  }

  boolean containsRevision(long revision) {
    return announcerIdsByRevision.containsKey(revision);
  }

  Collection<Announcer> getAnnouncers() {
    return announcersById.values();
  }

  void addAnnouncement(long announcerId, long revision) {
    announcerIdsByRevision.put(revision, announcerId);
    countsByAnnouncerId.merge(announcerId, 1, Integer::sum);
    announcersById.merge(
        announcerId,
        Announcer.newBuilder().setId(announcerId).setRevision(revision).build(),
        (earlier, added) -> earlier.getRevision() > revision ? earlier : added);
  }

  void removeAnnouncement(long revision) {
    Long announcerId = announcerIdsByRevision.remove(revision);
    if (announcerId != null
        && countsByAnnouncerId.computeIfPresent(
                announcerId, (id, count) -> count == 1 ? null : count - 1)
            == null) {
      announcersById.remove(announcerId);
    }
  }
}
