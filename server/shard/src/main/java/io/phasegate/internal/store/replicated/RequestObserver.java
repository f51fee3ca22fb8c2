package io.phasegate.internal.store.replicated;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.phasegate.internal.membership.SessionActivity;
import io.phasegate.protocol.RequestHeader;
import org.jspecify.annotations.Nullable;

/** Reports fenced requests to the node's metrics and to the coordinator. Thread-safe. */
final class RequestObserver {
  private final SessionActivity activity;
  private final Counter requests;
  private final Counter staleWrites;

  RequestObserver(MeterRegistry registry, SessionActivity activity) {
    this.activity = activity;
    this.requests = registry.counter("phasegate.store.requests");
    this.staleWrites = registry.counter("phasegate.store.stale.writes");
  }

  void recordRequest(@Nullable RequestHeader header) {
    requests.increment();
    if (header != null) {
      activity.recordRequest(header.getSessionId());
    }
  }

  void recordStaleWrite(RequestHeader header) {
    staleWrites.increment();
    activity.recordStaleWrite(header);
  }
}
