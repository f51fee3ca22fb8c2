package io.phasegate.harness.application;

import io.phasegate.core.PhasegateException;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.history.EventLog;
import io.phasegate.harness.history.HarnessClock;
import io.phasegate.harness.history.HistoryEntry;
import io.phasegate.harness.history.HistoryWriter;
import io.phasegate.harness.history.Operation;
import io.phasegate.harness.history.Outcome;
import io.phasegate.harness.history.WriteIds;
import io.phasegate.harness.spec.ApplicationSpec;
import io.phasegate.protocol.FleetState;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the history and the event log of this process. Thread-safe. */
final class Recorder implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recorder.class);
  private static final int MAX_LOGGED_ERROR_COUNT = 100;

  final HarnessClock clock;
  private final int processIndex;
  private final EventLog eventLog;
  private final List<HistoryWriter> writers = new ArrayList<>();
  private final Set<Long> loggedEpochs = ConcurrentHashMap.newKeySet();
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicLong errorCount = new AtomicLong();

  /** Creates {@code fileCount} histories, so that as many threads can record without contention. */
  Recorder(ApplicationSpec spec, Event.ProcessStarted description, int fileCount)
      throws IOException {
    clock = new HarnessClock(spec.clockOffsetNanos());
    processIndex = spec.processIndex();
    eventLog = new EventLog(spec.historyDirectory(), spec.name());
    eventLog.appendEvent(description);
    for (int index = 0; index < fileCount; index++) {
      writers.add(new HistoryWriter(spec.historyDirectory(), spec.name(), index));
    }
  }

  long allocateWriteId() {
    return WriteIds.createWriteId(processIndex, writeCount.updateAndGet(Math::incrementExact));
  }

  HistoryEntry beginEntry(
      Operation operation, int dataset, long key, int groupMask, long writeId, long micros) {
    HistoryWriter writer = writers.get((int) (Thread.currentThread().getId() % writers.size()));
    return writer.beginEntry(operation, dataset, key, groupMask, writeId, micros);
  }

  HistoryEntry beginSessionEntry(Operation operation, int sessionIndex) {
    return beginEntry(operation, 0, sessionIndex, 0, WriteIds.ABSENT, clock.getMicros());
  }

  /** Completes {@code entry} as successful, or with {@code error} if that is not null. */
  void completeEntry(HistoryEntry entry, @Nullable Throwable error) {
    if (error == null) {
      entry.complete(Outcome.OK, clock.getMicros());
    } else {
      PhasegateException failure = PhasegateException.from(error);
      entry.completeExceptionally(failure, clock.getMicros());
      logError(entry, failure::toString);
    }
  }

  void recordAdoption(int sessionIndex, FleetState state) {
    HistoryEntry entry = beginSessionEntry(Operation.SESSION_ADOPT, sessionIndex);
    entry.setEpoch(state.getEpoch());
    completeEntry(entry, null);
    if (loggedEpochs.add(state.getEpoch())) {
      Map<String, Event.Versions> formats = new TreeMap<>();
      state
          .getFormatsMap()
          .forEach(
              (name, format) ->
                  formats.put(
                      name,
                      new Event.Versions(format.getLiveVersionsList(), format.getWriteVersion())));
      eventLog.appendEvent(
          new Event.StateReceived(entry.getInvokedMicros(), state.getEpoch(), formats));
    }
  }

  void appendEvent(LongFunction<Event> createEvent) {
    eventLog.appendEvent(createEvent.apply(clock.getMicros()));
  }

  /** Logs the details that the history has no room for, for the first errors only. */
  void logError(HistoryEntry entry, Supplier<String> details) {
    if (errorCount.incrementAndGet() <= MAX_LOGGED_ERROR_COUNT) {
      LOGGER.warn("{}: {}", entry, details.get());
    }
  }

  @Override
  public void close() throws IOException {
    for (HistoryWriter writer : writers) {
      writer.close();
    }
    eventLog.close();
  }
}
