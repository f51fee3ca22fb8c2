package io.phasegate.internal.store.queue;

import io.phasegate.core.store.QueueRules;
import io.phasegate.internal.store.driver.Messages;
import io.phasegate.internal.store.queue.layout.PartitionState;
import io.phasegate.internal.store.queue.layout.WaitingGroup;
import io.phasegate.internal.store.replicated.ShardTransaction;
import io.phasegate.internal.store.replicated.storage.Cursor;
import io.phasegate.protocol.ConsumerProfile;
import io.phasegate.protocol.ConsumerRequirement;
import io.phasegate.protocol.QueuedMessage;
import io.phasegate.protocol.WaitingMessages;
import java.util.List;
import java.util.function.Predicate;

/**
 * The ready messages of a partition that only some consumers can finish, grouped by requirement.
 * They are outside the schedule, so they cost other consumers nothing.
 */
final class WaitingGroups {
  private final ShardTransaction transaction;
  private final PartitionState.Builder state;

  WaitingGroups(ShardTransaction transaction, PartitionState.Builder state) {
    this.transaction = transaction;
    this.state = state;
  }

  List<WaitingMessages> listGroups() {
    return state.getWaitingGroupsList().stream().map(WaitingGroup::getMessages).toList();
  }

  void addMessage(QueuedMessage message, ConsumerRequirement requirement) {
    WaitingGroup.Builder group =
        state.getWaitingGroupsBuilderList().stream()
            .filter(candidate -> candidate.getMessages().getRequirement().equals(requirement))
            .findFirst()
            .orElseGet(() -> addGroup(requirement));
    group.setHeadSequence(Math.min(group.getHeadSequence(), message.getSequence()));
    addToCount(group, 1);
    transaction.put(createKey(group, message.getSequence()), message.toByteArray());
  }

  /**
   * Removes the messages that {@code consumer} can finish and passes each to {@code collector},
   * until that returns false. The collector must not change the groups.
   */
  void removeMessages(ConsumerProfile consumer, Predicate<QueuedMessage> collector) {
    boolean continues = true;
    for (WaitingGroup.Builder group : state.getWaitingGroupsBuilderList()) {
      if (continues
          && QueueRules.meetsRequirement(consumer, group.getMessages().getRequirement())) {
        try (Cursor cursor =
            transaction.openCursor(
                createKey(group, group.getHeadSequence()), createKey(group, Long.MAX_VALUE))) {
          while (continues && cursor.advance()) {
            QueuedMessage message =
                Messages.parseMessage(QueuedMessage.parser(), cursor.getValue());
            transaction.delete(cursor.getKey());
            addToCount(group.setHeadSequence(message.getSequence() + 1), -1);
            continues = collector.test(message);
          }
        }
      }
    }
    removeEmptyGroups();
  }

  /** Removes the message at {@code sequence}, if it waits. */
  void removeMessage(long sequence) {
    for (WaitingGroup.Builder group : state.getWaitingGroupsBuilderList()) {
      byte[] key = createKey(group, sequence);
      if (transaction.get(key) != null) {
        transaction.delete(key);
        addToCount(group, -1);
      }
    }
    removeEmptyGroups();
  }

  private WaitingGroup.Builder addGroup(ConsumerRequirement requirement) {
    long id =
        state.getWaitingGroupsList().stream().mapToLong(WaitingGroup::getId).max().orElse(0) + 1;
    return state
        .addWaitingGroupsBuilder()
        .setId(id)
        .setHeadSequence(Long.MAX_VALUE)
        .setMessages(WaitingMessages.newBuilder().setRequirement(requirement));
  }

  private void removeEmptyGroups() {
    for (int index = state.getWaitingGroupsCount() - 1; index >= 0; index--) {
      if (state.getWaitingGroups(index).getMessages().getMessageCount() == 0) {
        state.removeWaitingGroups(index);
      }
    }
  }

  private static void addToCount(WaitingGroup.Builder group, int delta) {
    group.getMessagesBuilder().setMessageCount(group.getMessages().getMessageCount() + delta);
  }

  private byte[] createKey(WaitingGroup.Builder group, long sequence) {
    byte[] prefix = QueueKeys.createPrefix(QueueKeys.WAITING_MESSAGE, state.getPartition());
    return QueueKeys.appendLong(QueueKeys.appendLong(prefix, group.getId()), sequence);
  }
}
