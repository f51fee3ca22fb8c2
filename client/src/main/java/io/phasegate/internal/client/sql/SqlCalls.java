package io.phasegate.internal.client.sql;

import io.phasegate.client.result.WriteResult;
import io.phasegate.client.table.RowMutation;
import io.phasegate.core.format.Format;
import io.phasegate.internal.client.operation.Attempt;
import io.phasegate.internal.spi.OutboxPosition;
import io.phasegate.protocol.GetRowRequest;
import io.phasegate.protocol.GetRowResponse;
import io.phasegate.protocol.OutboxMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The library's calls that run on a connection of the calling thread. Each blocks. */
public interface SqlCalls {
  /** Returns whether a read can see a write that has not committed. */
  boolean mayHaveWritten();

  GetRowResponse readRow(GetRowRequest.Builder request);

  default GetRowResponse readRow(Format<?> format, String key) {
    return readRow(
        GetRowRequest.newBuilder()
            .setFormat(format.getName())
            .setKey(key)
            .addAllReadableVersions(format.getVersions()));
  }

  /** Applies all of {@code mutations} or none. A refusal leaves the transaction usable. */
  WriteResult writeRows(List<RowMutation> mutations);

  /**
   * Adds a message that the commit stores in the outbox.
   *
   * @param relay receives the message's outbox sequence after the commit, and must not block
   */
  WriteResult addMessage(Function<Attempt, OutboxMessage> encoder, Consumer<OutboxPosition> relay);
}
