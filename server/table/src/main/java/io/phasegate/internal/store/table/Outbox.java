package io.phasegate.internal.store.table;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.protocol.Limits;
import io.phasegate.internal.store.replicated.Keys;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.protocol.Envelope;
import io.phasegate.protocol.ListOutboxRequest;
import io.phasegate.protocol.ListOutboxResponse;
import io.phasegate.protocol.OutboxEntry;
import io.phasegate.protocol.OutboxMessage;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/** Follow-up messages that await their queue. Each envelope is a versioned record of its format. */
final class Outbox {
  private static final byte[] LAST_SEQUENCE_KEY = Keys.createKey(TableKeys.OUTBOX_SEQUENCE);

  private Outbox() {}

  /** Stores {@code messages} under consecutive sequences, and returns the first. */
  static long addMessages(ShardTransaction transaction, List<OutboxMessage> messages) {
    long firstSequence = transaction.getNextValue(transaction.getLong(LAST_SEQUENCE_KEY));
    long sequence = firstSequence;
    for (OutboxMessage message : messages) {
      String format = message.getFormat();
      getEntries(transaction, format)
          .addEntry(
              sequence,
              message.toBuilder().clearEnvelope().setWriterId(getWriterId(transaction)).build());
      transaction
          .getRecords()
          .insert(
              format,
              TableKeys.createOutboxLocator(sequence),
              transaction.getCommandSequence(),
              message.getEnvelope());
      getEntryCounts(transaction).addToCount(format, 1);
      sequence++;
    }
    transaction.putLong(LAST_SEQUENCE_KEY, sequence - 1);
    return firstSequence;
  }

  /** A restored shard repeats sequences until it is found, but no process outlives a restore. */
  static long getWriterId(ShardTransaction transaction) {
    return transaction.getWriterId() >>> 2;
  }

  static ListOutboxResponse listEntries(ShardTransaction transaction, ListOutboxRequest request) {
    String format = request.getFormat();
    SequencedEntries entries = getEntries(transaction, format);
    NavigableMap<Long, OutboxMessage> oldest =
        entries.listEntries(Long.MAX_VALUE, 1, OutboxMessage.parser());
    ListOutboxResponse.Builder response =
        ListOutboxResponse.newBuilder()
            .setCompletedBelow(
                oldest.isEmpty() ? transaction.getLong(LAST_SEQUENCE_KEY) + 1 : oldest.firstKey());
    long remainingBytes = Limits.MAX_BATCH_BYTES / 2;
    for (Map.Entry<Long, OutboxMessage> entry :
        entries
            .listEntries(
                request.getMinSequence(),
                Long.MAX_VALUE,
                request.getMaxCount(),
                OutboxMessage.parser())
            .entrySet()) {
      Envelope envelope =
          transaction
              .getRecords()
              .find(format, TableKeys.createOutboxLocator(entry.getKey()))
              .orElseThrow()
              .getEnvelope();
      FenceRules.checkReadable(format, envelope.getVersion(), request.getReadableVersionsList());
      response.addEntries(
          OutboxEntry.newBuilder()
              .setSequence(entry.getKey())
              .setWriterId(entry.getValue().getWriterId())
              .setMessage(entry.getValue().toBuilder().clearWriterId().setEnvelope(envelope)));
      remainingBytes -= envelope.getSerializedSize();
      if (remainingBytes <= 0) {
        break;
      }
    }
    return response.build();
  }

  static void removeEntries(ShardTransaction transaction, String format, List<Long> sequences) {
    SequencedEntries entries = getEntries(transaction, format);
    List<Long> storedSequences =
        sequences.stream().distinct().filter(entries::containsEntry).toList();
    entries.removeEntries(storedSequences);
    for (long sequence : storedSequences) {
      transaction.getRecords().deleteIfPresent(format, TableKeys.createOutboxLocator(sequence));
    }
    getEntryCounts(transaction).addToCount(format, -storedSequences.size());
  }

  static NamedCounters getEntryCounts(ShardTransaction transaction) {
    return new NamedCounters(transaction, TableKeys.OUTBOX_COUNT);
  }

  private static SequencedEntries getEntries(ShardTransaction transaction, String format) {
    return new SequencedEntries(
        transaction, Keys.createKey(TableKeys.OUTBOX, Keys.encodeName(format)));
  }
}
