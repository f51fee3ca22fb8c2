package io.phasegate.internal.coordinator.state;

import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.AuditEntry;
import io.phasegate.internal.protocol.AuditHistory;
import io.phasegate.internal.protocol.HistoryRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** The most recent operator commands, phase changes and evictions. */
public final class AuditLog {
  /** The actor of entries that no operator caused. */
  public static final String COORDINATOR_ACTOR = "coordinator";

  static final int CAPACITY = 4096;

  private final Deque<AuditEntry> entries;
  private final FleetStepProgress steps;

  AuditLog(List<AuditEntry> snapshot, FleetStepProgress steps) {
    this.entries = new ArrayDeque<>(snapshot);
    this.steps = steps;
  }

  public AuditHistory getHistory(HistoryRequest request) {
    List<AuditEntry> matches =
        entries.stream()
            .filter(
                entry ->
                    request.getFormat().isEmpty()
                        || entry.getFormat().equals(request.getFormat())
                        || entry.getAffectedFormatsList().contains(request.getFormat()))
            .toList();
    int startIndex =
        request.getMaxEntryCount() <= 0
            ? 0
            : Math.max(0, matches.size() - request.getMaxEntryCount());
    return AuditHistory.newBuilder()
        .addAllEntries(matches.subList(startIndex, matches.size()))
        .build();
  }

  void appendCommand(long timeMillis, AdminCommand command, AdminResult result) {
    String format =
        switch (command.getActionCase()) {
          case CONFIGURE_JOB -> command.getConfigureJob().getFormat();
          case DECLARE_UNUSED_TABLE -> command.getDeclareUnusedTable().getTable();
          case REMOVE_FORMAT -> command.getRemoveFormat();
          case REMOVE_QUEUE -> command.getRemoveQueue().getFormat();
          case REMOVE_CACHE_BINDING -> command.getRemoveCacheBinding().getFormat();
          case RECORD_STORE_ACTION -> command.getRecordStoreAction().getFormat();
          default -> result.getChange().getFormat();
        };
    addEntry(
        createEntry(timeMillis, command.getOperator(), format, result.getMessage())
            .addAllAffectedFormats(result.getAffectedFormatsList()));
  }

  void appendEntry(long timeMillis, String actor, String format, String description) {
    addEntry(createEntry(timeMillis, actor, format, description));
  }

  void appendEntry(long timeMillis, String format, String description) {
    appendEntry(timeMillis, COORDINATOR_ACTOR, format, description);
  }

  private AuditEntry.Builder createEntry(
      long timeMillis, String actor, String format, String description) {
    return AuditEntry.newBuilder()
        .setSequence(entries.isEmpty() ? 1 : entries.getLast().getSequence() + 1)
        .setTimeMillis(timeMillis)
        .setEpoch(steps.getCommittedEpoch())
        .setActor(actor)
        .setFormat(format)
        .setDescription(description);
  }

  private void addEntry(AuditEntry.Builder entry) {
    entries.add(entry.build());
    if (entries.size() > CAPACITY) {
      entries.removeFirst();
    }
  }

  Optional<Long> getLatestTimeMillis() {
    return Optional.ofNullable(entries.peekLast()).map(AuditEntry::getTimeMillis);
  }

  Collection<AuditEntry> getEntries() {
    return entries;
  }
}
