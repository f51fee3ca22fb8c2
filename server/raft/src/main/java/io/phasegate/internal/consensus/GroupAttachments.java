package io.phasegate.internal.consensus;

import io.phasegate.internal.consensus.protocol.PeerMessage;
import java.util.function.Consumer;

/** The parts of a replica that handle attachments. */
record GroupAttachments(
    AttachmentReplicator replicator, AttachmentFetcher fetcher, AttachmentCollector collector) {
  static GroupAttachments create(
      GroupContext group,
      AttachmentOwner owner,
      StateApplier<?> applier,
      Consumer<PeerMessage> messageHandler) {
    AttachmentWriter writer = new AttachmentWriter(group, owner.getAttachmentFiles());
    return new GroupAttachments(
        new AttachmentReplicator(group, owner.getAttachmentFiles(), writer),
        new AttachmentFetcher(group, writer, messageHandler),
        new AttachmentCollector(group, owner, writer, applier));
  }
}
