package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.EntryBatch;
import io.phasegate.protocol.EntryBatchResponse;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.EntryReply;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FillToken;

/** Accessors of a cache batch and its replies. */
public final class EntryBatches {
  /** The version of the entry that a DELETE stores, which has no envelope. */
  public static final int TOMBSTONE_VERSION = 0;

  private EntryBatches() {}

  /** Returns the token that {@code command} has for the replica that {@code batch} is sent to. */
  public static FillToken getCommandToken(EntryBatch batch, EntryCommand command) {
    return command.getTokensCount() == 0
        ? FillToken.getDefaultInstance()
        : command.getTokens(Integer.remainderUnsigned(batch.getShard(), command.getTokensCount()));
  }

  /** Returns the revision that breaks a tie between equal orders. A DELETE without one wins. */
  public static long getWriteRevision(EntryCommand command) {
    return command.getKind() == EntryCommand.Kind.DELETE && command.getRevision() == 0
        ? Long.MAX_VALUE
        : command.getRevision();
  }

  /** Returns the reply to a batch of one command, or throws its failure. */
  public static EntryReply getOnlyReply(EntryBatchResponse response) {
    EntryReply reply = response.getReplies(0);
    if (reply.hasFailure()) {
      throw new PhasegateException(reply.getFailure());
    }
    return reply;
  }

  public static PhasegateException createUnknownKindError(EntryCommand command) {
    return new PhasegateException(
        ErrorCode.INVALID_ARGUMENT, "kind=" + command.getKindValue() + " is not a cache command");
  }
}
