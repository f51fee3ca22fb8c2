package io.phasegate.relay;

import com.google.protobuf.MessageLite;
import io.phasegate.core.config.NodeConfig;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.LinkKeepalive;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * One process's connection to the relay that carries its calls to one group's nodes. Thread-safe.
 *
 * <p>A call that fails or stays unanswered does not tell whether the relay or the node is at fault,
 * so the relay is then asked directly. The process leaves it only once another relay has answered,
 * and returns to its preferred relay as soon as that answers again.
 */
final class RelayGroup implements AutoCloseable {
  private static final int PREFERRED_INDEX = 0;
  private static final Duration MAX_SILENCE = Duration.ofMillis(250);
  private static final Duration CHECK_TIMEOUT = Duration.ofMillis(750);

  /** Includes connecting and the TLS handshake. */
  static final Duration CANDIDATE_TIMEOUT = Duration.ofSeconds(3);

  /** After this many candidates have timed out, a whole zone is likely to be unreachable. */
  private static final int QUICK_ATTEMPT_COUNT = 4;

  private static final Duration MAX_ATTEMPT_DELAY = Duration.ofSeconds(8);

  private final Environment environment;
  private final Transport transport;
  private final List<NodeConfig> relays;
  private final List<Runnable> disconnectListeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, RpcChannel> channelsByIndex = new TreeMap<>();
  private final AtomicBoolean checking = new AtomicBoolean();

  private final List<Supplier<RpcChannel>> routes = new ArrayList<>();

  private volatile RpcChannel currentChannel;

  /** Whether the current relay has delivered no response since the latest call. */
  private volatile boolean silent;

  /** Whether it has delivered none since the search for another relay began. */
  private volatile boolean suspected;

  /** The candidates that have timed out since the current relay became suspected. */
  private int timeoutCount;

  private int currentIndex = PREFERRED_INDEX;
  private boolean closed;

  /**
   * Uses the first of {@code relays}, and the others in order if it fails.
   *
   * @param alternates the relays for a node that the current relay cannot reach
   */
  RelayGroup(
      Environment environment,
      Transport transport,
      List<NodeConfig> relays,
      List<Supplier<RpcChannel>> alternates) {
    this.environment = environment;
    this.transport = transport;
    this.relays = relays;
    currentChannel = getChannel(currentIndex);
    routes.add(() -> currentChannel);
    routes.addAll(alternates);
    environment.schedule(LinkKeepalive.INTERVAL, this::checkPreferredRelay);
  }

  /** Returns the channel to the current relay, then those to the alternates. */
  List<Supplier<RpcChannel>> getRoutes() {
    return routes;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  <R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<ForwardRequest, R> method, ForwardRequest request, Duration timeout) {
    scheduleCheck(MAX_SILENCE);
    CompletableFuture<R> response = currentChannel.call(method, request, timeout);
    response.thenRun(this::recordResponse);
    return response;
  }

  private void recordResponse() {
    silent = false;
    suspected = false;
  }

  void execute(Runnable task) {
    currentChannel.execute(task);
  }

  void addDisconnectListener(Runnable listener) {
    disconnectListeners.add(listener);
  }

  private void scheduleCheck(Duration delay) {
    silent = true;
    if (!checking.get() && checking.compareAndSet(false, true)) {
      environment.schedule(delay, () -> checkCurrentRelay().thenRun(this::completeCheck));
    }
  }

  private synchronized void completeCheck() {
    checking.set(false);
    if (silent && !closed) {
      scheduleCheck(MAX_SILENCE);
    }
  }

  private synchronized CompletableFuture<Void> checkCurrentRelay() {
    if (!silent || closed) {
      return CompletableFuture.allOf();
    }
    return pingRelay(currentIndex, CHECK_TIMEOUT)
        .thenCompose(answered -> answered ? CompletableFuture.allOf() : replaceCurrentRelay());
  }

  private synchronized CompletableFuture<Void> replaceCurrentRelay() {
    if (relays.size() == 1 || closed) {
      return CompletableFuture.allOf();
    }
    if (!suspected) {
      suspected = silent;
      timeoutCount = 0;
    }
    // The timeout may have been this process's own pause, so the suspect is asked again.
    pingRelay(currentIndex, CANDIDATE_TIMEOUT);
    return tryCandidates(currentIndex, (currentIndex + 1) % relays.size());
  }

  /** Attempts overlap, because several candidates may be silent. */
  private synchronized CompletableFuture<Void> tryCandidates(int suspectIndex, int candidateIndex) {
    if (candidateIndex == suspectIndex || !isSuspected(suspectIndex)) {
      return CompletableFuture.allOf();
    }
    long startNanos = environment.getMonotonicNanos();
    CompletableFuture<Void> nextAttemptDue = new CompletableFuture<>();
    CompletableFuture<Void> attempt =
        pingRelay(candidateIndex, CANDIDATE_TIMEOUT)
            .thenAccept(
                answered -> {
                  completeAttempt(suspectIndex, candidateIndex, answered);
                  if (answered
                      || environment.getMonotonicNanos() - startNanos < CHECK_TIMEOUT.toNanos()) {
                    nextAttemptDue.complete(null);
                  } else {
                    recordTimeout();
                  }
                });
    environment.schedule(drawAttemptDelay(), () -> nextAttemptDue.complete(null));
    return CompletableFuture.allOf(
        attempt,
        nextAttemptDue.thenCompose(
            unused -> tryCandidates(suspectIndex, (candidateIndex + 1) % relays.size())));
  }

  private synchronized void recordTimeout() {
    timeoutCount++;
  }

  private Duration drawAttemptDelay() {
    return timeoutCount < QUICK_ATTEMPT_COUNT
        ? CHECK_TIMEOUT
        : MAX_ATTEMPT_DELAY.minusNanos(
            Math.floorMod(environment.nextRandomLong(), MAX_ATTEMPT_DELAY.toNanos() / 2));
  }

  private synchronized void completeAttempt(
      int suspectIndex, int candidateIndex, boolean answered) {
    if (answered && isSuspected(suspectIndex)) {
      selectRelay(candidateIndex);
      // Fails the calls in progress, which their callers then repeat.
      closeUnusedChannel(suspectIndex);
    } else {
      closeUnusedChannel(candidateIndex);
    }
  }

  private boolean isSuspected(int index) {
    return index == currentIndex && suspected && !closed;
  }

  /** Also the keepalive of an idle process. */
  private synchronized void checkPreferredRelay() {
    if (closed) {
      return;
    }
    environment.schedule(LinkKeepalive.INTERVAL, this::checkPreferredRelay);
    scheduleCheck(MAX_SILENCE);
    if (currentIndex != PREFERRED_INDEX) {
      pingRelay(PREFERRED_INDEX, CANDIDATE_TIMEOUT)
          .thenAccept(
              answered -> {
                if (answered) {
                  // The other channel stays open, so its calls in progress complete.
                  selectRelay(PREFERRED_INDEX);
                }
              });
    }
  }

  private synchronized CompletableFuture<Boolean> pingRelay(int index, Duration timeout) {
    RpcChannel channel = getChannel(index);
    return channel
        .call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), timeout)
        .handle(
            (response, error) -> {
              if (error == null && channel.equals(currentChannel)) {
                recordResponse();
              }
              return error == null;
            });
  }

  private synchronized void selectRelay(int index) {
    if (!closed) {
      suspected = false;
      currentIndex = index;
      currentChannel = getChannel(index);
    }
  }

  private synchronized RpcChannel getChannel(int index) {
    return channelsByIndex.computeIfAbsent(index, this::openChannel);
  }

  private RpcChannel openChannel(int index) {
    RpcChannel channel = transport.openChannel(relays.get(index).address());
    channel.addDisconnectListener(
        () -> {
          if (channel.equals(currentChannel)) {
            scheduleCheck(Duration.ZERO);
            disconnectListeners.forEach(Runnable::run);
          }
        });
    return channel;
  }

  private synchronized void closeUnusedChannel(int index) {
    RpcChannel channel = index == currentIndex ? null : channelsByIndex.remove(index);
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    channelsByIndex.values().forEach(RpcChannel::close);
  }
}
