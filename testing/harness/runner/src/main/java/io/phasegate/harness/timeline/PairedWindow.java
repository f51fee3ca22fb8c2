package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import io.phasegate.harness.history.Event;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.PauseChange;
import io.phasegate.internal.protocol.ResumeChange;
import java.util.List;

/**
 * Stops the backfill of {@code formats} once, at a random time within a period. The end of the stop
 * is a latency baseline that shares the machine's drift with the time around it.
 */
record PairedWindow(List<String> formats) implements Action.OfOperator {
  private static final long PERIOD_MILLIS = 15_000;
  private static final long SETTLING_MILLIS = 1_000;
  private static final long BASELINE_MILLIS = 2_000;

  PairedWindow {
    requireSetting("formats", formats);
  }

  @Override
  public void run(Branch branch) throws InterruptedException {
    long runningMillis = PERIOD_MILLIS - SETTLING_MILLIS - BASELINE_MILLIS;
    long offsetMillis = branch.random.nextLong(runningMillis + 1);
    Thread.sleep(offsetMillis);
    for (String format : formats) {
      branch
          .getOperator()
          .executeCommand(
              AdminCommand.newBuilder()
                  .setPause(PauseChange.newBuilder().setFormat(format).setReason("paired window")));
    }
    Thread.sleep(SETTLING_MILLIS);
    branch.deployment.getLog().appendEvent(micros -> new Event.BackfillToggled(micros, true));
    Thread.sleep(BASELINE_MILLIS);
    branch.deployment.getLog().appendEvent(micros -> new Event.BackfillToggled(micros, false));
    for (String format : formats) {
      branch
          .getOperator()
          .executeCommand(
              AdminCommand.newBuilder().setResume(ResumeChange.newBuilder().setFormat(format)));
    }
    Thread.sleep(runningMillis - offsetMillis);
  }
}
