package io.phasegate.internal.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Cancellable;
import io.phasegate.internal.consensus.protocol.Attachment;
import io.phasegate.internal.consensus.protocol.ReadAttachmentRequest;
import io.phasegate.internal.consensus.protocol.StoreAttachmentRequest;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies an attachment to a group's replicas before its command is proposed. No entry then waits
 * for the attachment's transfer or fsync, and so no later entry does. Thread-safe.
 */
final class AttachmentReplicator {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /**
   * How long the other replicas are awaited once a majority has the data. They can fetch it later.
   */
  private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(250);

  private final GroupContext group;
  private final AttachmentFiles files;
  private final AttachmentWriter writer;

  AttachmentReplicator(GroupContext group, AttachmentFiles files, AttachmentWriter writer) {
    this.group = group;
    this.files = files;
    this.writer = writer;
  }

  /**
   * Calls {@code proposer} with the local location once a majority, this replica included, has the
   * data.
   */
  <R> CompletableFuture<R> replicateAttachment(
      long attachmentId,
      ByteString data,
      long remainingBytes,
      Function<Attachment, CompletableFuture<R>> proposer) {
    return writer.pinAttachment(
        attachmentId,
        () -> {
          CompletableFuture<Attachment> localWrite =
              writeIfSpaceRemains(attachmentId, data, remainingBytes);
          return (localWrite.isCompletedExceptionally()
                  ? localWrite
                  : sendToPeers(attachmentId, data, remainingBytes)
                      .thenCompose(unused -> localWrite))
              .thenCompose(proposer);
        });
  }

  CompletableFuture<Empty> storeAttachment(StoreAttachmentRequest request) {
    return writeIfSpaceRemains(
            request.getAttachmentId(), request.getData(), request.getRemainingBytes())
        .thenApply(attachment -> Empty.getDefaultInstance());
  }

  /** Serves a follower that lacks an attachment of this replica's log. Call on the group's loop. */
  CompletableFuture<BytesValue> readAttachment(ReadAttachmentRequest request) {
    Attachment attachment =
        group
            .log()
            .findAttachment(request.getEntryIndex(), request.getAttachmentId())
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.NOT_FOUND,
                        "no entry has entryIndex=%d and attachmentId=%x"
                            .formatted(request.getEntryIndex(), request.getAttachmentId())));
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return BytesValue.of(files.readAttachment(attachment));
          } catch (UncheckedIOException e) {
            throw new PhasegateException(
                ErrorCode.UNAVAILABLE, "attachment read failed: " + e.getMessage());
          }
        },
        group.host().attachmentPool());
  }

  private CompletableFuture<Attachment> writeIfSpaceRemains(
      long attachmentId, ByteString data, long remainingBytes) {
    if (data.isEmpty()) {
      return CompletableFuture.failedFuture(
          new PhasegateException(ErrorCode.INVALID_ARGUMENT, "the attachment's data is empty"));
    }
    // The node's other groups are probably as far from their end.
    long spareBytes =
        files.getSpareBytes(remainingBytes * group.host().sharedLog().countOpenGroups());
    if (spareBytes < data.size()) {
      return CompletableFuture.failedFuture(
          new PhasegateException(
              ErrorCode.LIMIT_EXCEEDED,
              "node=%s has too little disk space: attachmentBytes=%d exceeds spareBytes=%d"
                  .formatted(group.getNodeId(), data.size(), Math.max(0, spareBytes))));
    }
    return writer.writeAttachment(attachmentId, data);
  }

  private CompletableFuture<Void> sendToPeers(
      long attachmentId, ByteString data, long remainingBytes) {
    StoreAttachmentRequest request =
        StoreAttachmentRequest.newBuilder()
            .setGroup(group.createRequest())
            .setAttachmentId(attachmentId)
            .setData(data)
            .setRemainingBytes(remainingBytes)
            .build();
    List<CompletableFuture<Empty>> calls =
        group.getPeerIds().stream()
            .filter(peerId -> !group.host().peerMonitor().isSuspected(peerId))
            .map(peerId -> group.host().snapshotChannels().getChannel(group.getAddress(peerId)))
            .map(channel -> channel.call(RaftMethods.STORE_ATTACHMENT, request, CALL_TIMEOUT))
            .toList();
    int requiredCount = group.getMembers().getSlotCount() / 2;
    AtomicInteger storedCount = new AtomicInteger();
    CompletableFuture<Void> outcome = new CompletableFuture<>();
    BiConsumer<Empty, @Nullable Throwable> responseHandler =
        (response, error) -> {
          if (error == null && storedCount.incrementAndGet() == requiredCount) {
            Cancellable timer =
                group.host().environment().schedule(MINORITY_TIMEOUT, () -> outcome.complete(null));
            outcome.whenComplete((unused, failure) -> timer.cancel());
          } else if (error != null
              && PhasegateException.from(error).getCode() == ErrorCode.LIMIT_EXCEEDED) {
            // That peer would have to fetch the data after the commit, and so fill its disk.
            outcome.completeExceptionally(error);
          }
        };
    Futures.whenAllComplete(calls.stream().map(call -> call.whenComplete(responseHandler)).toList())
        .whenComplete(
            (unused, error) -> {
              if (storedCount.get() >= requiredCount) {
                outcome.complete(null);
              } else {
                outcome.completeExceptionally(
                    new PhasegateException(
                        ErrorCode.UNAVAILABLE,
                        "peerCount=%d of group=%d stored the attachment, but requiredCount=%d"
                            .formatted(storedCount.get(), group.groupId(), requiredCount)));
              }
            });
    return outcome;
  }
}
