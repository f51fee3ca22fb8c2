package io.phasegate.internal.node.http;

import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.membership.AdminClient;
import java.time.Duration;

/** Feeds the gauges and the samples with the leader's status, until its loop is closed. */
record StatusPoller(
    Environment environment,
    EventLoop loop,
    AdminClient admin,
    FleetGauges gauges,
    StatusSamples samples) {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  void pollStatus() {
    admin
        .getStatus("")
        .whenCompleteAsync(
            (status, error) -> {
              loop.schedule(INTERVAL, this::pollStatus);
              gauges.updateGauges(status);
              if (error == null) {
                samples.addSample(environment.getWallClockMillis(), status);
              }
            },
            loop);
  }
}
