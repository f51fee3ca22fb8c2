package io.phasegate.membership;

import io.phasegate.core.runtime.Cancellable;
import io.phasegate.core.runtime.Environment;
import io.phasegate.protocol.Empty;
import io.phasegate.rpc.RpcChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One round's check of some links. A link passes when any call on it is answered before the
 * timeout. A call that fails or is slow is repeated on that link alone, because a failed link
 * repeats the round of the whole fleet. Thread-safe.
 */
final class LinkCheck {
  private static final Duration INITIAL_RETRY_DELAY = Duration.ofMillis(25);

  /** The time from which a link is called again although its latest call is still pending. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(400);

  private static final class Link {
    final String nodeId;
    final RpcChannel channel;
    volatile boolean failed;

    Link(String nodeId, RpcChannel channel) {
      this.nodeId = nodeId;
      this.channel = channel;
    }
  }

  private final Environment environment;
  private final Duration timeout;
  private final long startNanos;
  private final Map<String, Link> unansweredLinks = new LinkedHashMap<>();
  private final CompletableFuture<List<String>> unreachableNodeIds = new CompletableFuture<>();
  private volatile Cancellable timer = () -> {};

  private LinkCheck(Environment environment, Duration timeout) {
    this.environment = environment;
    this.timeout = timeout;
    this.startNanos = environment.getMonotonicNanos();
  }

  /** Returns the IDs of the nodes that answer no call within {@code timeout}. */
  static CompletableFuture<List<String>> findUnreachableNodes(
      Environment environment, Map<String, RpcChannel> channelsByNodeId, Duration timeout) {
    if (channelsByNodeId.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    LinkCheck check = new LinkCheck(environment, timeout);
    channelsByNodeId.forEach(
        (nodeId, channel) -> check.unansweredLinks.put(nodeId, new Link(nodeId, channel)));
    check.scheduleRetry(Duration.ZERO);
    for (Link link : check.listUnansweredLinks()) {
      check.callNode(link, timeout);
    }
    return check.unreachableNodeIds;
  }

  private void callNode(Link link, Duration callTimeout) {
    link.failed = false;
    link.channel
        .call(SessionMethods.CHECK_PEER, Empty.getDefaultInstance(), callTimeout)
        .whenComplete(
            (response, error) -> {
              if (error != null) {
                link.failed = true;
              } else if (removeLink(link) == 0) {
                timer.cancel();
                unreachableNodeIds.complete(List.of());
              }
            });
  }

  /** Doubles the delay each time, up to the end of the timeout. */
  private void scheduleRetry(Duration elapsed) {
    long delayNanos = Math.max(INITIAL_RETRY_DELAY.toNanos(), elapsed.toNanos());
    timer =
        environment.schedule(
            Duration.ofNanos(Math.min(delayNanos, timeout.minus(elapsed).toNanos())),
            this::retryCalls);
  }

  private void retryCalls() {
    Duration elapsed = Duration.ofNanos(environment.getMonotonicNanos() - startNanos);
    List<Link> links = listUnansweredLinks();
    if (links.isEmpty() || elapsed.compareTo(timeout) >= 0) {
      unreachableNodeIds.complete(links.stream().map(link -> link.nodeId).toList());
      return;
    }
    scheduleRetry(elapsed);
    for (Link link : links) {
      if (link.failed || elapsed.compareTo(HEDGE_DELAY) >= 0) {
        callNode(link, timeout.minus(elapsed));
      }
    }
  }

  private synchronized List<Link> listUnansweredLinks() {
    return new ArrayList<>(unansweredLinks.values());
  }

  /** Returns the number of links that remain unanswered. */
  private synchronized int removeLink(Link link) {
    unansweredLinks.remove(link.nodeId);
    return unansweredLinks.size();
  }
}
