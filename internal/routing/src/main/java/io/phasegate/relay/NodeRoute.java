package io.phasegate.relay;

import com.google.protobuf.MessageLite;
import io.phasegate.core.PhasegateException;
import io.phasegate.core.config.Address;
import io.phasegate.core.runtime.Environment;
import io.phasegate.internal.membership.LinkKeepalive;
import io.phasegate.internal.membership.SessionMethods;
import io.phasegate.internal.protocol.ForwardRequest;
import io.phasegate.internal.routing.RelayMethods;
import io.phasegate.internal.rpc.RpcChannel;
import io.phasegate.internal.rpc.RpcMethod;
import io.phasegate.protocol.Empty;
import io.phasegate.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's route to one node. If calls stay unanswered, the node is pinged on the current
 * route, then through the alternate relays, and then through each further relay in turn. The route
 * changes only once the node has answered on another, so a node that is down moves no traffic.
 * Thread-safe.
 */
final class NodeRoute {
  private static final int DEFAULT_INDEX = 0;
  private static final int FURTHER_INDEX = -1;
  private static final Duration MAX_SILENCE = Duration.ofMillis(250);
  private static final Duration PING_TIMEOUT = Duration.ofMillis(750);

  /** The bound of the delay between searches for a node that answers on no route. */
  private static final Duration MAX_SEARCH_DELAY = Duration.ofSeconds(4);

  private final Environment environment;
  private final RelayGroup group;
  private final String address;
  private final List<Supplier<RpcChannel>> furtherRelays;
  private final FurtherRelayPacer pacer;
  private final AtomicInteger furtherAttemptCount = new AtomicInteger();
  private final AtomicBoolean checking = new AtomicBoolean();
  private final AtomicLong callCount = new AtomicLong();
  private final Map<Long, CompletableFuture<?>> pendingCalls = new ConcurrentHashMap<>();

  /** An index of {@link RelayGroup#getRoutes}, or {@link #FURTHER_INDEX}. */
  private volatile int routeIndex = DEFAULT_INDEX;

  /** The connection to the further relay that has last reached the node. */
  private volatile @Nullable RpcChannel furtherChannel;

  /** Whether the node has delivered no response since the latest call. */
  private volatile boolean silent;

  private volatile long searchDelayNanos = MAX_SILENCE.toNanos();

  /** Each of {@code furtherRelays} opens a new connection. */
  NodeRoute(
      Environment environment,
      RelayGroup group,
      Address address,
      List<Supplier<RpcChannel>> furtherRelays,
      FurtherRelayPacer pacer) {
    this.furtherRelays = furtherRelays;
    this.pacer = pacer;
    this.environment = environment;
    this.group = group;
    this.address = address.toString();
  }

  RelayGroup getGroup() {
    return group;
  }

  <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      RpcMethod<Q, R> method, Q request, Duration timeout) {
    silent = true;
    scheduleCheck();
    int index = routeIndex;
    CompletableFuture<R> response =
        index == DEFAULT_INDEX
            ? group.call(
                RelayMethods.wrapMethod(method), wrapRequest(method, request, timeout), timeout)
            : callThrough(getChannel(index), method, request, timeout);
    long callNumber = callCount.incrementAndGet();
    pendingCalls.put(callNumber, response);
    response.whenComplete(
        (result, error) -> {
          pendingCalls.remove(callNumber);
          if (error == null) {
            silent = false;
          }
        });
    return response;
  }

  private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callThrough(
      RpcChannel relay, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return relay.call(
        RelayMethods.wrapMethod(method), wrapRequest(method, request, timeout), timeout);
  }

  private RpcChannel getChannel(int index) {
    return index == FURTHER_INDEX
        ? Objects.requireNonNull(furtherChannel)
        : group.getRoutes().get(index).get();
  }

  /** Moves the calls to the next further relay if only that reaches the node. */
  void tryFurtherRelay() {
    if (!silent || group.isClosed()) {
      return;
    }
    RpcChannel candidate =
        furtherRelays
            .get(Math.floorMod(furtherAttemptCount.getAndIncrement(), furtherRelays.size()))
            .get();
    callThrough(
            candidate,
            SessionMethods.CHECK_PEER,
            Empty.getDefaultInstance(),
            RelayGroup.CANDIDATE_TIMEOUT)
        .thenCompose(response -> pingNode(routeIndex))
        .whenComplete(
            (isCurrentRouteAlive, error) -> {
              if (error == null && !isCurrentRouteAlive && !group.isClosed()) {
                closeFurtherChannel();
                furtherChannel = candidate;
                selectRoute(FURTHER_INDEX);
              } else {
                candidate.close();
              }
            });
  }

  void closeFurtherChannel() {
    RpcChannel channel = furtherChannel;
    if (channel != null) {
      channel.close();
    }
  }

  private ForwardRequest wrapRequest(
      RpcMethod<?, ?> method, MessageLite request, Duration timeout) {
    return ForwardRequest.newBuilder()
        .setAddress(address)
        .setMethodId(method.id())
        .setTimeoutMillis((int) Math.min(Integer.MAX_VALUE, timeout.toMillis()))
        .setRequest(request.toByteString())
        .build();
  }

  private void scheduleCheck() {
    if (!checking.get() && checking.compareAndSet(false, true)) {
      environment.schedule(
          Duration.ofNanos(searchDelayNanos), () -> checkRoute().thenAccept(this::completeCheck));
    }
  }

  private void completeCheck(boolean answered) {
    searchDelayNanos =
        answered
            ? MAX_SILENCE.toNanos()
            : Math.min(2 * searchDelayNanos, MAX_SEARCH_DELAY.toNanos());
    checking.set(false);
    if (!answered && !furtherRelays.isEmpty()) {
      pacer.requestAttempt(this);
    }
    if (silent && !pendingCalls.isEmpty() && !group.isClosed()) {
      scheduleCheck();
    }
  }

  /** Returns whether the node answers on some route. */
  private CompletableFuture<Boolean> checkRoute() {
    if (!silent || group.isClosed()) {
      return CompletableFuture.completedFuture(true);
    }
    return pingNode(routeIndex)
        .thenCompose(
            answered -> answered ? CompletableFuture.completedFuture(true) : searchRoutes(0));
  }

  private CompletableFuture<Boolean> searchRoutes(int index) {
    if (index == group.getRoutes().size() || !silent || group.isClosed()) {
      return CompletableFuture.completedFuture(!silent);
    }
    if (index == routeIndex) {
      return searchRoutes(index + 1);
    }
    return pingNode(index)
        .thenCompose(answered -> answered ? replaceSilentRoute(index) : searchRoutes(index + 1));
  }

  /** The node or this process may have been paused, so the current route is tried again. */
  private CompletableFuture<Boolean> replaceSilentRoute(int newIndex) {
    return pingNode(routeIndex)
        .thenApply(
            answered -> {
              if (!answered) {
                selectRoute(newIndex);
              }
              return true;
            });
  }

  private void selectRoute(int newIndex) {
    List<CompletableFuture<?>> abandonedCalls = new ArrayList<>(pendingCalls.values());
    if (routeIndex == DEFAULT_INDEX) {
      environment.schedule(LinkKeepalive.INTERVAL, this::checkDefaultRoute);
    }
    routeIndex = newIndex;
    PhasegateException failure =
        PhasegateException.createUnknownOutcome(
            ErrorCode.UNAVAILABLE, "the relay cannot reach address=" + address);
    abandonedCalls.forEach(call -> call.completeExceptionally(failure));
  }

  private void checkDefaultRoute() {
    if (routeIndex != DEFAULT_INDEX && !group.isClosed()) {
      pingNode(DEFAULT_INDEX)
          .thenAccept(
              answered -> {
                if (answered) {
                  routeIndex = DEFAULT_INDEX;
                } else {
                  environment.schedule(LinkKeepalive.INTERVAL, this::checkDefaultRoute);
                }
              });
    }
  }

  private CompletableFuture<Boolean> pingNode(int index) {
    return callThrough(
            getChannel(index), SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), PING_TIMEOUT)
        .handle(
            (response, error) -> {
              if (error == null && index == routeIndex) {
                silent = false;
              }
              return error == null;
            });
  }
}
