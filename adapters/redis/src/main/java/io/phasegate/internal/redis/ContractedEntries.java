package io.phasegate.internal.redis;

import io.phasegate.core.store.FenceRules;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.EntryBatches;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.EntryCommand;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.WriteOrder;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Gives a server that was excluded from a contract the conversions of its peers, for each entry
 * that a command finds. The next command for that key repeats a failed transfer. Thread-safe.
 */
final class ContractedEntries {
  /** Each transfer holds up to one entry of 1 MiB from each peer. */
  private static final int MAX_PENDING_TRANSFER_COUNT = 16;

  /** A cache-only entry that the caller of a command cannot decode. */
  record UnreadableEntry(int version, long revision, WriteOrder order) {}

  private final FencedReplica target;
  private final List<FencedReplica> peers;
  private final Semaphore transferPermits = new Semaphore(MAX_PENDING_TRANSFER_COUNT);

  ContractedEntries(FencedReplica target, List<FencedReplica> replicas) {
    this.target = target;
    this.peers = replicas.stream().filter(replica -> !replica.equals(target)).toList();
  }

  /**
   * Returns whether a peer may hold the conversion of {@code entry}, and starts its transfer. A
   * caller with a higher epoch may know of a contract that the server's fence does not show yet.
   */
  boolean requestConversion(EntryCommand command, UnreadableEntry entry) {
    if (peers.isEmpty() || entry.version() == EntryBatches.TOMBSTONE_VERSION) {
      return false;
    }
    FleetState fence = target.getKnownFence();
    FormatState format =
        fence.getFormatsOrDefault(command.getFormat(), FormatState.getDefaultInstance());
    if (format.getLiveVersionsList().contains(entry.version())) {
      return command.getHeader().getEpoch() > fence.getEpoch();
    }
    if (transferPermits.tryAcquire()) {
      transferConversion(command, entry).whenComplete((unused, error) -> transferPermits.release());
    }
    return true;
  }

  /** Waits for a silent peer only if the other lacks the conversion. */
  private CompletableFuture<?> transferConversion(EntryCommand command, UnreadableEntry entry) {
    CompletableFuture<List<CopiedEntry>> copies = new CompletableFuture<>();
    List<CompletableFuture<Optional<CopiedEntry>>> fetches =
        peers.stream().map(peer -> fetchEntry(peer, command)).toList();
    for (CompletableFuture<Optional<CopiedEntry>> fetch : fetches) {
      fetch.thenAccept(
          reply ->
              reply
                  .filter(copy -> isConversion(command, entry, copy))
                  .ifPresent(copy -> copies.complete(List.of(copy))));
    }
    Futures.collectResults(fetches)
        .thenAccept(
            replies -> copies.complete(replies.stream().flatMap(Optional::stream).toList()));
    return copies.thenCompose(received -> replaceEntry(command, entry, received));
  }

  private static boolean isConversion(
      EntryCommand command, UnreadableEntry entry, CopiedEntry copy) {
    return copy.getRevision() == entry.revision()
        && command.getReadableVersionsList().contains(copy.getEnvelope().getVersion());
  }

  private static CompletableFuture<Optional<CopiedEntry>> fetchEntry(
      FencedReplica peer, EntryCommand command) {
    return peer.runOperation(
            new FunctionCall("fetch_entry").addAddress(command).addIdentifier(0),
            fence -> FenceRules.checkEpoch(fence, command.getHeader()))
        .thenApply(reply -> Optional.of(PeerEntries.readEntry(reply)))
        .exceptionally(error -> Optional.empty());
  }

  /**
   * Removes the entry only if a peer has a higher order for its key, or every peer has answered
   * without its conversion.
   */
  private CompletableFuture<?> replaceEntry(
      EntryCommand command, UnreadableEntry entry, List<CopiedEntry> copies) {
    for (CopiedEntry copy : copies) {
      if (isConversion(command, entry, copy)) {
        return target.storeEnvelope(
            FunctionCall.createConversion(
                command.getFormat(), command.getKey(), entry.revision(), entry.version()),
            command.getHeader(),
            command.getFormat(),
            copy.getEnvelope());
      }
    }
    if (copies.size() < peers.size()
        && copies.stream()
            .noneMatch(copy -> WriteOrders.compareOrders(copy.getOrder(), entry.order()) > 0)) {
      return CompletableFuture.allOf();
    }
    return target.runOperation(
        new FunctionCall("repair_entry")
            .addKey(command.getFormat(), command.getKey().toStringUtf8())
            .addIdentifier(entry.revision()),
        fence -> FenceRules.checkEpoch(fence, command.getHeader()));
  }
}
