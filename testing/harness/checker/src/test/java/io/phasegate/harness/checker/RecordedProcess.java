package io.phasegate.harness.checker;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.HistoryWriter;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.protocol.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;

/** Writes the history of an invented process. Times are in milliseconds. */
final class RecordedProcess implements Closeable {
  private final HistoryWriter writer;
  private long key = 7;
  private int groupMask = 1;

  RecordedProcess(Path directory, String name) throws IOException {
    writer = new HistoryWriter(directory, name, 0);
  }

  RecordedProcess setKey(long key) {
    this.key = key;
    return this;
  }

  RecordedProcess setGroupMask(int groupMask) {
    this.groupMask = groupMask;
    return this;
  }

  HistoryEntry recordPending(Operation operation, long writeId, long millis) {
    return writer.beginEntry(operation, 0, key, groupMask, writeId, millis * 1000);
  }

  HistoryEntry recordSuccess(Operation operation, long writeId, long fromMillis, long toMillis) {
    HistoryEntry entry = recordPending(operation, writeId, fromMillis);
    entry.complete(Outcome.OK, toMillis * 1000);
    return entry;
  }

  void recordRefusal(Operation operation, long writeId, long millis, ErrorCode code) {
    recordPending(operation, writeId, millis)
        .completeExceptionally(new PhasegateException(code, "refused"), millis * 1000 + 500);
  }

  void recordTimeout(Operation operation, long writeId, long millis) {
    recordPending(operation, writeId, millis)
        .completeExceptionally(
            PhasegateException.createUnknownOutcome(ErrorCode.TIMEOUT, "timeout"),
            millis * 1000 + 500);
  }

  void recordLoad(long keyCount) {
    writer.beginEntry(Operation.LOAD, 0, keyCount, groupMask, 1, 1).complete(Outcome.OK, 2);
  }

  void recordAdoption(long epoch, long millis) {
    recordSuccess(Operation.SESSION_ADOPT, 0, millis, millis).setEpoch(epoch);
  }

  void recordAdmission(long epoch, long millis) {
    recordSuccess(Operation.SESSION_OPEN, 0, millis, millis);
    recordAdoption(epoch, millis);
  }

  void recordExit(long millis) {
    recordSuccess(Operation.SESSION_CLOSE, 0, millis, millis + 1);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}
