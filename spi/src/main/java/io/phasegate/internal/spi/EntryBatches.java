package io.phasegate.internal.spi;

import io.phasegate.core.PhasegateException;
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

  /** Returns the token that {@code command} has for the replica of {@code shard}. */
  public static FillToken getCommandToken(int shard, EntryCommand command) {
    return command.getTokensCount() == 0
        ? FillToken.getDefaultInstance()
        : command.getTokens(Integer.remainderUnsigned(shard, command.getTokensCount()));
  }

  /** Returns the revision that breaks a tie between equal orders. A DELETE without one wins. */
  public static long getWriteRevision(EntryCommand.Kind kind, long revision) {
    return kind == EntryCommand.Kind.DELETE && revision == 0 ? Long.MAX_VALUE : revision;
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
