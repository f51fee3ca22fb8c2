package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonValue;
import io.phasegate.harness.history.Event;
import io.phasegate.harness.setup.Setup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/** Actions that control time and the order of other actions. */
final class ControlActions {
  private ControlActions() {}

  record StartStage(@JsonValue Event.Stage stage) implements Action {
    @Override
    public void run(Branch branch) {
      branch.printProgress("Stage " + stage);
      branch.deployment.getLog().appendEvent(micros -> new Event.StageStarted(micros, stage));
    }
  }

  record ExpectEvictionAfter(@JsonValue Duration retention) implements Action {
    @Override
    public void run(Branch branch) {
      branch
          .deployment
          .getLog()
          .appendEvent(micros -> new Event.EvictionExpected(micros, retention.toMillis() * 1000));
    }
  }

  record Sleep(@JsonValue Duration duration) implements Action {
    @Override
    public void run(Branch branch) throws InterruptedException {
      Thread.sleep(duration.toMillis());
    }
  }

  record SleepAtMost(@JsonValue Duration maxDuration) implements Action {
    @Override
    public void run(Branch branch) throws InterruptedException {
      Thread.sleep(branch.random.nextLong(maxDuration.toMillis() + 1));
    }
  }

  record SleepUntil(@JsonValue Duration elapsedTime) implements Action {
    @Override
    public void run(Branch branch) throws InterruptedException {
      Thread.sleep(
          Math.max(0, elapsedTime.minus(branch.deployment.getLog().getElapsedTime()).toMillis()));
    }
  }

  record Choose(@JsonValue List<List<Action>> alternatives) implements Action {
    @Override
    public void validate(Setup setup) {
      checkRange("the number of alternatives", alternatives.size(), 1, Integer.MAX_VALUE);
      for (int index = 0; index < alternatives.size(); index++) {
        Action.validateAll("choose[" + index + "]", alternatives.get(index), setup);
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.runActions(branch.chooseItem(alternatives));
    }
  }

  /**
   * Repeats {@code loop} on another thread while {@code actions} run, and completes its last pass.
   */
  record During(List<Action> actions, List<Action> loop) implements Action {
    @Override
    public void validate(Setup setup) {
      Action.validateAll("actions", actions, setup);
      Action.validateAll("loop", loop, setup);
      if (setup.topology().isMultiHost()) {
        throw new IllegalArgumentException(
            "during is not available with topology.network=hosts, whose runners would repeat the loop different numbers of times");
      }
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      Branch loopBranch = new Branch(branch.setup, branch.deployment, branch.random.split());
      AtomicBoolean actionsComplete = new AtomicBoolean();
      CountDownLatch loopComplete = new CountDownLatch(1);
      branch.deployment.startTask(
          () -> {
            do {
              loopBranch.runActions(loop);
            } while (!actionsComplete.get());
            loopComplete.countDown();
          });
      branch.runActions(actions);
      actionsComplete.set(true);
      loopComplete.await();
    }
  }
}
