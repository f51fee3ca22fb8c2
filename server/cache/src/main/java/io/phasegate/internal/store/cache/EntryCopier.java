package io.phasegate.internal.store.cache;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.StringValue;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.internal.rpc.NodeContext;
import io.phasegate.internal.rpc.ProbeResult;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.internal.runtime.Futures;
import io.phasegate.internal.spi.RemovalRules;
import io.phasegate.internal.spi.RemovalRules.Verdict;
import io.phasegate.internal.spi.WriteOrders;
import io.phasegate.internal.store.cache.StoredEntry.Field;
import io.phasegate.internal.store.driver.CacheDriver;
import io.phasegate.internal.store.driver.CacheMethods;
import io.phasegate.protocol.CopiedEntries;
import io.phasegate.protocol.CopiedEntry;
import io.phasegate.protocol.CopiedKey;
import io.phasegate.protocol.CopiedKeyPage;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.EntryCopyRequest;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.protocol.FormatState;
import io.phasegate.protocol.RemovalEvidence;
import io.phasegate.protocol.WriteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the cache-only entries of its peers to a started replica. Every peer must report a key,
 * because any one of them may have acknowledged its last write together with the replica's earlier
 * incarnation. Confined to its event loop, except for {@link #findUnreadyReason}.
 */
final class EntryCopier implements SkipPreparer.PeerCalls {
  static final String COPYING_REASON = "the cache replica is copying the entries of its peers";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_PENDING_KEY_COUNT = 4096;

  private static final Comparator<CopiedEntry> ENTRY_ORDER =
      Comparator.comparing(CopiedEntry::getOrder, WriteOrders::compareOrders)
          .thenComparingLong(CopiedEntry::getRevision);

  private final NodeContext context;
  private final EventLoop eventLoop;
  private final List<NodeConfig> peers;
  private final ChannelPool channels;
  private final ReplicaMemory memory;
  private final ReplicaFence fence;
  private final StartNumbers startNumbers;
  private final ReplicaAdmission admission;
  private final StoppedPeers stoppedPeers;

  /** The keys whose entries a removal in transit may replace, to be fetched again. */
  private final List<CopiedKey> pendingKeys = new ArrayList<>();

  /** Complete unless a fetched entry may be about to be stored. */
  private CompletableFuture<?> fetchEnd = CompletableFuture.allOf();

  private int peerIndex;
  private boolean running;
  private volatile boolean restartRequested;

  /** Whether a peer's replica map lacks this replica. */
  private volatile boolean refusedByPeer;

  private ByteString position = ByteString.EMPTY;
  private volatile @Nullable String unreadyReason = COPYING_REASON;

  EntryCopier(
      NodeContext context,
      EventLoop eventLoop,
      List<NodeConfig> peers,
      ChannelPool channels,
      ReplicaMemory memory,
      ReplicaFence fence,
      StartNumbers startNumbers,
      ReplicaAdmission admission) {
    this.admission = admission;
    this.stoppedPeers = new StoppedPeers(context, channels);
    this.context = context;
    this.eventLoop = eventLoop;
    this.peers = peers;
    this.channels = channels;
    this.memory = memory;
    this.fence = fence;
    this.startNumbers = startNumbers;
  }

  Optional<String> findUnreadyReason() {
    // A replacement is ready before it joins the map, so that an operator can wait for its start.
    String address =
        fence
            .getFence()
            .getCacheReplicaMap()
            .getReplacedAddressesOrDefault(context.node().id(), "");
    return refusedByPeer && !address.equals(context.node().address().toString())
        ? Optional.empty()
        : Optional.ofNullable(unreadyReason);
  }

  /**
   * Call it when the replica has its fence and start number, and after it has dropped its entries.
   */
  void startCopying() {
    restartRequested = true;
    unreadyReason = COPYING_REASON;
    eventLoop.execute(
        () -> {
          if (!running) {
            running = true;
            copyNextPage();
          }
        });
  }

  /** Runs {@code task} on the event loop, but not between the fetch of an entry and its storage. */
  <T> CompletableFuture<T> runBetweenFetches(Supplier<T> task) {
    return CompletableFuture.allOf()
        .thenComposeAsync(unused -> fetchEnd.thenApply(ended -> task.get()), eventLoop);
  }

  private void copyNextPage() {
    if (restartRequested) {
      restartRequested = false;
      peerIndex = 0;
      position = ByteString.EMPTY;
      // Any peer may admit this replica, also while the first is silent.
      fetchEntries(List.of());
      setState(/* awaitingCopies= */ true, COPYING_REASON);
    }
    if (pendingKeys.size() > (peerIndex == peers.size() ? 0 : MAX_PENDING_KEY_COUNT)) {
      copyPendingKeys();
      return;
    }
    if (peerIndex == peers.size()) {
      running = false;
      memory.completeCopy(fence.getFence().getCacheReplicaMap().getGeneration());
      memory.visitSegments(segment -> segment.removedOrders.stopTrackingKeys());
      setState(/* awaitingCopies= */ false, null);
      return;
    }
    callPeer(
            peers.get(peerIndex),
            CacheMethods.LIST_KEYS,
            createRequest().setPosition(position).build())
        .thenComposeAsync(
            page -> copyEntries(selectMissingKeys(page)).thenApply(unused -> page), eventLoop)
        .whenCompleteAsync(
            (page, error) -> {
              if (error != null) {
                handleFailure(PhasegateException.from(error));
                return;
              }
              refusedByPeer = false;
              if (page.getKeysCount() > 0) {
                setState(/* awaitingCopies= */ true, COPYING_REASON);
              }
              position = page.getNextPosition();
              peerIndex += position.isEmpty() ? 1 : 0;
              copyNextPage();
            },
            eventLoop);
  }

  private void copyPendingKeys() {
    List<CopiedKey> keys = List.copyOf(pendingKeys);
    pendingKeys.clear();
    copyEntries(keys)
        .whenCompleteAsync(
            (unused, error) -> {
              if (error == null) {
                eventLoop.schedule(
                    pendingKeys.isEmpty() ? Duration.ZERO : RETRY_DELAY, this::copyNextPage);
              } else {
                pendingKeys.clear();
                pendingKeys.addAll(keys);
                handleFailure(PhasegateException.from(error));
              }
            },
            eventLoop);
  }

  /**
   * The replica answers for the keys that it lacks only if waiting would save no entry: with the
   * peers that are not running, or have restarted too, a majority has lost its memory.
   */
  private void handleFailure(PhasegateException failure) {
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      eventLoop.schedule(RETRY_DELAY, this::copyNextPage);
      return;
    }
    CompletableFuture<List<Boolean>> incompleteCopies =
        Futures.collectResults(
            peers.stream()
                .map(
                    peer ->
                        callPeer(peer, CacheMethods.FETCH_ENTRIES, createRequest().build())
                            .handle(
                                (entries, error) -> error == null && entries.getCopyIncomplete()))
                .toList());
    String reason =
        COPYING_REASON
            + ", which failed: "
            + failure.getMessage()
            + "; if a peer has ended, start, replace or evict it";
    Futures.collectResults(peers.stream().map(this::isRefusingConnections).toList())
        .thenApplyAsync(
            refusals -> {
              refusedByPeer = failure.getCode() == ErrorCode.NOT_FOUND;
              int stoppedCount = refusedByPeer ? 0 : Collections.frequency(refusals, true);
              if (stoppedCount == 0) {
                unreadyReason = reason;
              } else if (formsMajority(stoppedCount)) {
                setState(/* awaitingCopies= */ false, null);
              }
              return stoppedCount;
            },
            eventLoop)
        .thenAcceptBothAsync(
            incompleteCopies,
            (stoppedCount, incomplete) -> {
              boolean isLost =
                  formsMajority(stoppedCount + Collections.frequency(incomplete, true));
              setState(!isLost, isLost && stoppedCount > 0 ? null : reason);
              eventLoop.schedule(RETRY_DELAY, this::copyNextPage);
            },
            eventLoop);
  }

  /** Returns whether this replica and {@code peerCount} others are a majority of the group. */
  private boolean formsMajority(int peerCount) {
    return 2 * peerCount >= peers.size();
  }

  private void setState(boolean awaitingCopies, @Nullable String reason) {
    memory.setAwaitingCopies(awaitingCopies);
    unreadyReason = reason;
  }

  private List<CopiedKey> selectMissingKeys(CopiedKeyPage page) {
    List<CopiedKey> missingKeys = new ArrayList<>();
    for (CopiedKey listedKey : page.getKeysList()) {
      EntryKey key = EntryKey.of(listedKey);
      Segment segment = memory.getSegment(key);
      synchronized (segment) {
        if (isUnwritten(segment, key)) {
          missingKeys.add(listedKey);
        }
      }
    }
    return missingKeys;
  }

  private CompletableFuture<Void> copyEntries(List<CopiedKey> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.allOf();
    }
    EntryCopyRequest request = createRequest().addAllKeys(keys).build();
    // A TTL counts from before the request, so that a delayed response does not extend it.
    long requestNanos = memory.getElapsedNanos();
    CompletableFuture<Void> end = new CompletableFuture<>();
    fetchEnd = end;
    return Futures.collectResults(
            peers.stream()
                .map(peer -> callPeer(peer, CacheMethods.FETCH_ENTRIES, request))
                .toList())
        .thenApplyAsync(
            responses -> {
              int entryCount =
                  responses.stream().mapToInt(CopiedEntries::getEntriesCount).min().orElseThrow();
              for (int index = 0; index < entryCount; index++) {
                if (!tryCopyEntry(EntryKey.of(keys.get(index)), responses, index, requestNanos)) {
                  pendingKeys.add(keys.get(index));
                }
              }
              return entryCount;
            },
            eventLoop)
        .whenCompleteAsync((entryCount, error) -> end.complete(null), eventLoop)
        .thenComposeAsync(
            entryCount -> copyEntries(keys.subList(entryCount, keys.size())), eventLoop);
  }

  /**
   * Stores the latest entry, unless a write may have replaced it. Returns false if that is not yet
   * known.
   */
  private boolean tryCopyEntry(
      EntryKey key, List<CopiedEntries> responses, int index, long requestNanos) {
    int writeVersion =
        fence
            .getFence()
            .getFormatsOrDefault(key.format(), FormatState.getDefaultInstance())
            .getWriteVersion();
    // A replica that missed a contract holds the same write in a version that no build reads.
    Comparator<CopiedEntry> preference =
        ENTRY_ORDER.thenComparing(entry -> entry.getEnvelope().getVersion() == writeVersion);
    CopiedEntries holder =
        responses.stream()
            .filter(response -> response.getEntries(index).getRevision() != 0)
            .max(Comparator.comparing(response -> response.getEntries(index), preference))
            .orElse(null);
    if (holder == null) {
      return true;
    }
    CopiedEntry latest = holder.getEntries(index);
    List<RemovalEvidence> evidence = new ArrayList<>();
    for (CopiedEntries response : selectWitnesses(responses)) {
      CopiedEntry entry = response.getEntries(index);
      if (entry.getRevision() == 0
          && WriteOrders.compareOrders(entry.getOrder(), latest.getOrder()) >= 0) {
        evidence.add(entry.getRemovalEvidence());
      }
    }
    Segment segment = memory.getSegment(key);
    synchronized (segment) {
      if (!isUnwritten(segment, key)) {
        return true;
      }
      if (!segment.removedOrders.isTrackingKeys()) {
        evidence.add(
            segment.removalHistory.createEvidence(key.hash(), WriteOrder.getDefaultInstance()));
      }
      Set<Verdict> verdicts = EnumSet.of(Verdict.NOT_REPLACED);
      evidence.forEach(
          each ->
              verdicts.add(
                  RemovalRules.judgeEntry(
                      latest.getOrder(), holder.getRemovalPositionsList(), each)));
      if (verdicts.size() == 1) {
        storeEntry(segment, key, latest, requestNanos);
      }
      return !verdicts.equals(EnumSet.of(Verdict.NOT_REPLACED, Verdict.PENDING));
    }
  }

  /**
   * Omits the peers that are copying too, if the others are a majority of the group: one of those
   * has then applied each acknowledged write.
   */
  private static List<CopiedEntries> selectWitnesses(List<CopiedEntries> responses) {
    List<CopiedEntries> complete =
        responses.stream().filter(response -> !response.getCopyIncomplete()).toList();
    return 2 * complete.size() > responses.size() + 1 ? complete : responses;
  }

  private static void storeEntry(
      Segment segment, EntryKey key, CopiedEntry copy, long requestNanos) {
    StoredEntry entry =
        segment.storeEntry(
            key,
            null,
            new EntryContent(
                copy.getRevision(),
                copy.getEnvelope(),
                /* tableBacked= */ false,
                copy.getMergedWrites()));
    entry.setOrder(copy.getOrder());
    entry.setField(Field.WRITER_VERSION, copy.getWriterVersion());
    entry.setExpiry(EntryOperations.computeExpiry(requestNanos, copy.getRemainingNanos()));
    segment.reservations.tryRecordWrite(
        key.hash(), copy.getOrder().getSequence(), copy.getWriterVersion());
  }

  /** A write that this incarnation has applied may not have reached a peer yet. */
  private boolean isUnwritten(Segment segment, EntryKey key) {
    return segment.findEntry(key, memory.getElapsedNanos()) == null
        && !segment.removedOrders.isKnownAsRemoved(key.hash());
  }

  /** Returns the call to each peer. Thread-safe. */
  List<CompletableFuture<CopiedEntries>> fetchEntries(List<EntryKey> keys) {
    EntryCopyRequest.Builder builder = createRequest();
    keys.forEach(key -> builder.addKeysBuilder().setFormat(key.format()).setKey(key.key()));
    EntryCopyRequest request = builder.build();
    return peers.stream().map(peer -> callPeer(peer, CacheMethods.FETCH_ENTRIES, request)).toList();
  }

  @Override
  public CompletableFuture<CopiedKeyPage> listKeys(
      NodeConfig peer, EntryCopyRequest.Builder request) {
    return callPeer(
        peer, CacheMethods.LIST_KEYS, request.mergeFrom(createRequest().build()).build());
  }

  /**
   * A firewall refuses connections too, so each other peer that runs must get a refusal as well,
   * and the coordinator must not hear from {@code peer}.
   */
  @Override
  public CompletableFuture<Boolean> isRefusingConnections(NodeConfig peer) {
    return probeAddress(peer)
        .thenCompose(
            isRefused ->
                isRefused
                    ? Futures.collectResults(
                            peers.stream()
                                .filter(other -> !other.equals(peer))
                                .map(other -> confirmRefusal(other, peer))
                                .toList())
                        .thenApply(confirmations -> !confirmations.contains(false))
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            isRefused ->
                isRefused
                    ? stoppedPeers.confirmStop(peer.id())
                    : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> confirmRefusal(NodeConfig witness, NodeConfig peer) {
    return channels
        .getChannel(getAddress(witness))
        .call(CacheMethods.PROBE_PEER, StringValue.of(peer.id()), CALL_TIMEOUT)
        .thenApply(BoolValue::getValue)
        .exceptionallyCompose(error -> probeAddress(witness));
  }

  /** Returns whether the peer {@code nodeId} refuses this replica's connections. Thread-safe. */
  CompletableFuture<Boolean> probePeer(String nodeId) {
    return peers.stream()
        .filter(peer -> peer.id().equals(nodeId))
        .findFirst()
        .map(this::probeAddress)
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /**
   * Returns the address that the peer {@code nodeId} has in its own cluster file, or in this node's
   * if it does not answer. Thread-safe.
   */
  CompletableFuture<String> readPeerAddress(String nodeId) {
    Address address =
        peers.stream()
            .filter(peer -> peer.id().equals(nodeId))
            .findFirst()
            .orElseThrow(
                () ->
                    new PhasegateException(
                        ErrorCode.FAILED_PRECONDITION,
                        "the cluster file of nodeId=%s lacks its peer nodeId=%s"
                            .formatted(context.node().id(), nodeId)))
            .address();
    return channels
        .getChannel(address)
        .call(CacheMethods.GET_ADDRESS, Empty.getDefaultInstance(), CALL_TIMEOUT)
        .handle((answer, error) -> error == null ? answer.getValue() : address.toString());
  }

  private CompletableFuture<Boolean> probeAddress(NodeConfig peer) {
    return context
        .transport()
        .probe(getAddress(peer), CALL_TIMEOUT)
        .thenApply(ProbeResult.Refused.class::isInstance);
  }

  private EntryCopyRequest.Builder createRequest() {
    return EntryCopyRequest.newBuilder()
        .setNodeId(context.node().id())
        .setAddress(context.node().address().toString())
        .setStartNumber(startNumbers.getOwnNumber());
  }

  private <R extends MessageLite> CompletableFuture<R> callPeer(
      NodeConfig peer, RpcMethod<EntryCopyRequest, R> method, EntryCopyRequest request) {
    return channels
        .getChannel(getAddress(peer))
        .call(method, request, CALL_TIMEOUT)
        .whenComplete(
            (response, error) -> {
              admission.recordAnswer(peer, error);
              if (error == null) {
                stoppedPeers.recordAnswer(peer.id());
              }
            });
  }

  private Address getAddress(NodeConfig peer) {
    return CacheDriver.getReplicaAddress(
        fence.getHighestReceivedFence().getCacheReplicaMap(), peer);
  }
}
