package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.AppendRequest;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.Entry;
import io.phasegate.internal.consensus.protocol.PeerMessage;
import io.phasegate.internal.consensus.protocol.ReadAttachmentRequest;
import io.phasegate.internal.rpc.RpcChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a follower from appending an entry before it has synced the entry's attachments. A copy on
 * a majority is not enough: two disk replacements in turn would lose it. Confined to the group's
 * loop.
 */
final class AttachmentFetcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttachmentFetcher.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_FETCH_BYTES = 2 << 20;

  private final GroupContext group;
  private final AttachmentWriter writer;
  private final Consumer<PeerMessage> messageHandler;

  /** By sender, so that a fetch from a failed leader does not delay its successor. */
  private final Map<String, PeerMessage> deferredMessages = new HashMap<>();

  /** The log's last index when a fetch last failed. */
  private long failedLastIndex = -1;

  AttachmentFetcher(
      GroupContext group, AttachmentWriter writer, Consumer<PeerMessage> messageHandler) {
    this.group = group;
    this.writer = writer;
    this.messageHandler = messageHandler;
  }

  /**
   * Returns the append request {@code message} with this replica's attachment locations. If an
   * attachment is missing, returns null, fetches it, and then passes the sender's latest such
   * request to the message handler.
   */
  @Nullable PeerMessage localizeAttachments(PeerMessage message) {
    List<Entry> entries = message.getAppendRequest().getEntriesList();
    if (entries.stream().noneMatch(this::needsAttachments)) {
      return message;
    }
    PeerMessage.Builder localized = message.toBuilder();
    AppendRequest.Builder request = localized.getAppendRequestBuilder().clearEntries();
    List<ReadAttachmentRequest> missing = new ArrayList<>();
    long missingBytes = 0;
    for (Entry entry : entries) {
      Entry.Builder localEntry = entry.toBuilder().clearAttachments();
      for (Attachment remote :
          needsAttachments(entry) ? entry.getAttachmentsList() : List.<Attachment>of()) {
        Optional<Attachment> local =
            group
                .log()
                .findAttachment(entry.getIndex(), remote.getId())
                .or(() -> writer.findAttachment(remote.getId()));
        local.ifPresent(localEntry::addAttachments);
        if (local.isEmpty() && missingBytes < MAX_FETCH_BYTES) {
          missingBytes += remote.getLength();
          missing.add(
              ReadAttachmentRequest.newBuilder()
                  .setGroup(group.createRequest())
                  .setEntryIndex(entry.getIndex())
                  .setAttachmentId(remote.getId())
                  .build());
        }
      }
      request.addEntries(localEntry);
    }
    if (missing.isEmpty()) {
      return localized.build();
    }
    if (deferredMessages.put(message.getSenderId(), message) == null) {
      fetchAttachments(message.getSenderId(), missing);
    }
    return null;
  }

  /** Returns why the latest fetch could not be stored, unless the log has grown since. */
  Optional<String> findWriteFailure() {
    return failedLastIndex == group.log().getLastIndex() ? writer.findFailure() : Optional.empty();
  }

  private boolean needsAttachments(Entry entry) {
    return entry.getAttachmentsCount() > 0 && entry.getIndex() > group.log().getCommitIndex();
  }

  private void fetchAttachments(String leaderId, List<ReadAttachmentRequest> requests) {
    RpcChannel channel = group.host().snapshotChannels().getChannel(group.getAddress(leaderId));
    CompletableFuture<?>[] writes =
        requests.stream()
            .map(
                request ->
                    channel
                        .call(RaftMethods.READ_ATTACHMENT, request, CALL_TIMEOUT)
                        .thenCompose(
                            data ->
                                writer.writeAttachment(request.getAttachmentId(), data.getValue())))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(writes)
        .whenCompleteAsync(
            (unused, error) -> {
              PeerMessage message = Objects.requireNonNull(deferredMessages.remove(leaderId));
              if (error == null) {
                messageHandler.accept(message);
              } else {
                failedLastIndex = group.log().getLastIndex();
                // The leader sends the entries again after the next heartbeat.
                LOGGER.debug(
                    "Fetching attachments of group={} from leader={} failed",
                    group.groupId(),
                    leaderId,
                    error);
              }
            },
            group.loop());
  }
}
