package io.phasegate.harness.deployment;

import static java.util.Objects.requireNonNull;

import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.process.Network;
import java.io.IOException;
import java.time.Duration;

/** A fault under which a node keeps running, slowly. */
public enum Slowdown {
  /** The process is stopped for 80 ms of every 100. */
  CPU,
  /** Everything that the node sends arrives 100 ms later. */
  DELAY,
  /** 5% of the packets that the node sends are lost. */
  LOSS,
  /** Each sync of the log takes 30 ms longer, as three operations do at 100 a second. */
  DISK;

  private static final Duration STOP_DURATION = Duration.ofMillis(80);
  private static final Duration RUN_DURATION = Duration.ofMillis(20);
  private static final int NETWORK_DELAY_MILLIS = 100;
  private static final int LOSS_PERCENT = 5;
  private static final int LOG_DELAY_MILLIS = 30;

  /** Returns when the fault of the local {@code node} has ended. */
  void slowNode(Instance node, Network network, Duration duration)
      throws IOException, InterruptedException {
    ManagedProcess process = requireNonNull(node.process);
    switch (this) {
      case CPU -> process.throttleCpu(STOP_DURATION, RUN_DURATION, duration);
      case DELAY ->
          holdSetting(
              process, HarnessNodeMain.Setting.NETWORK_DELAY, NETWORK_DELAY_MILLIS, duration);
      case DISK ->
          holdSetting(process, HarnessNodeMain.Setting.LOG_DELAY, LOG_DELAY_MILLIS, duration);
      case LOSS -> {
        network.setPacketLoss(node.name, LOSS_PERCENT);
        Thread.sleep(duration.toMillis());
        network.setPacketLoss(node.name, 0);
      }
    }
  }

  private static void holdSetting(
      ManagedProcess process, HarnessNodeMain.Setting setting, int millis, Duration duration)
      throws InterruptedException {
    process.sendLine(setting + " " + millis);
    Thread.sleep(duration.toMillis());
    process.sendLine(setting + " 0");
  }
}
