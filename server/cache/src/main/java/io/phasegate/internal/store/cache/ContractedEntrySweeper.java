package io.phasegate.internal.store.cache;

import com.google.protobuf.ByteString;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.LocatorRange;
import io.phasegate.protocol.RequestHeader;
import io.phasegate.protocol.ScanRequest;
import io.phasegate.protocol.VersionCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the replica's cache-only entries of contracted versions to {@link ContractedEntries},
 * until none remains. Confined to its event loop, except for {@link #requestSweep}.
 */
final class ContractedEntrySweeper {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final EventLoop eventLoop;
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final EntryScanner scanner;
  private final ContractedEntries contractedEntries;
  private boolean running;

  ContractedEntrySweeper(
      EventLoop eventLoop,
      ReplicaMemory memory,
      ReplicaFence fence,
      EntryScanner scanner,
      ContractedEntries contractedEntries) {
    this.eventLoop = eventLoop;
    this.memory = memory;
    this.fence = fence;
    this.scanner = scanner;
    this.contractedEntries = contractedEntries;
  }

  /** Call it after each raise of the fence. */
  void requestSweep() {
    eventLoop.execute(
        () -> {
          if (!running) {
            startSweep();
          }
        });
  }

  private void startSweep() {
    FleetState state = fence.getFence();
    List<String> formats =
        state.getFormatsMap().keySet().stream()
            .filter(format -> hasContractedEntries(state, format))
            .toList();
    running = !formats.isEmpty();
    if (running) {
      sweepFormats(formats, ByteString.EMPTY);
    }
  }

  private boolean hasContractedEntries(FleetState state, String format) {
    VersionCounts.Builder counts = VersionCounts.newBuilder();
    memory.visitSegments(segment -> segment.addCounts(format, counts));
    return !ContractedEntries.getLiveVersions(state, format)
        .containsAll(counts.getRecordCountsMap().keySet());
  }

  /** Continues with the first of {@code formats} at the scan position {@code start}. */
  private void sweepFormats(List<String> formats, ByteString start) {
    if (formats.isEmpty()) {
      eventLoop.schedule(RETRY_DELAY, this::startSweep);
      return;
    }
    CompletableFuture.completedFuture(formats.get(0))
        .thenCompose(format -> sweepPage(format, start))
        // A raise of the fence fails the scan, and the next sweep repeats it.
        .exceptionally(error -> ByteString.EMPTY)
        .thenAcceptAsync(
            next ->
                sweepFormats(next.isEmpty() ? formats.subList(1, formats.size()) : formats, next),
            eventLoop);
  }

  /** Returns the next scan position, which is empty after the last page. */
  private CompletableFuture<ByteString> sweepPage(String format, ByteString start) {
    FleetState state = fence.getFence();
    List<EntryKey> keys = new ArrayList<>();
    ByteString next =
        scanner
            .scanRecords(
                ScanRequest.newBuilder()
                    .setHeader(RequestHeader.newBuilder().setEpoch(state.getEpoch()))
                    .setFormat(format)
                    .setTargetVersion(state.getFormatsOrThrow(format).getWriteVersion())
                    .setRange(LocatorRange.newBuilder().setStart(start))
                    .build(),
                keys,
                () -> {})
            .getNextStart();
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(next)
        : contractedEntries.replaceEntries(keys).thenApply(unused -> next);
  }
}
