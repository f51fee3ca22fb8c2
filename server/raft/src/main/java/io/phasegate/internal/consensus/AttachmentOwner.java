package io.phasegate.internal.consensus;

import java.util.Set;

/** The part of a {@link StateMachine} whose state refers to attachments. */
public interface AttachmentOwner {
  AttachmentFiles getAttachmentFiles();

  /**
   * Returns those of {@code fileIds} that neither the current nor the durable state refers to. Runs
   * on a background thread while entries are applied, but not beside a snapshot, restore or reopen.
   */
  Set<Long> selectUnreferencedFiles(Set<Long> fileIds);
}
