package io.phasegate.harness.timeline;

import static io.phasegate.harness.spec.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import io.phasegate.harness.deployment.Program;
import io.phasegate.harness.deployment.RunLog;
import io.phasegate.harness.process.Machines;
import io.phasegate.harness.process.ManagedProcess;
import io.phasegate.harness.process.RunFailure;
import io.phasegate.harness.setup.ProcessGroup;
import io.phasegate.harness.setup.Release;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.spec.ProcessProtocol;
import io.phasegate.harness.spec.Task;
import java.io.IOException;
import java.util.List;

/** Actions on application processes. */
final class FleetActions {
  private FleetActions() {}

  record Deploy(Release release, Targets targets, Integer batchSize) implements Action.WithRelease {
    Deploy {
      targets = requireNonNullElse(targets, Targets.APPLICATIONS);
      batchSize = requireNonNullElse(batchSize, ProcessGroup.MAX_INSTANCE_COUNT);
      checkRange("batchSize", batchSize, 1, ProcessGroup.MAX_INSTANCE_COUNT);
    }

    /** Every runner tracks the state of every instance. */
    @Override
    public boolean runsOn(Machines machines) {
      return true;
    }

    @Override
    public void validate(Setup setup) {
      Action.WithRelease.super.validate(setup);
      targets.validateApplications(setup);
    }

    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      branch.getFleet().deployRelease(targets.selectInstances(branch), release, batchSize);
    }
  }

  record Stop(@JsonValue Targets targets) implements Action.WithApplications {
    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> instances = targets.selectInstances(branch);
      branch.printProgress("Stopping " + RunLog.abbreviateNames(instances));
      branch.getFleet().stopInstances(instances);
    }
  }

  record Join(@JsonValue Targets targets) implements Action.WithApplications {
    @Override
    public void run(Branch branch) throws InterruptedException {
      branch.getFleet().sendLine(targets.selectInstances(branch), ProcessProtocol.JOIN);
    }
  }

  record StartStaleWrites(@JsonValue Targets targets) implements Action.WithApplications {
    @Override
    public void run(Branch branch) throws InterruptedException {
      List<String> instances = targets.selectInstances(branch);
      branch.printProgress(
          "Starting writes with a stale epoch in " + RunLog.abbreviateNames(instances));
      branch.getFleet().sendLine(instances, ProcessProtocol.START_STALE_WRITES);
    }
  }

  record ExpectAdmitted(@JsonValue Release release) implements Action.WithRelease {
    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      ManagedProcess process = startIdleSession(branch, release);
      process.waitUntilReady();
      process.requestStop();
      process.waitUntilStopped();
      branch.printProgress("Release " + release + " is admitted, as expected");
    }
  }

  record ExpectRefused(@JsonValue Release release) implements Action.WithRelease {
    @Override
    public void run(Branch branch) throws IOException, InterruptedException {
      ManagedProcess process = startIdleSession(branch, release);
      if (process.waitForStart()) {
        throw new RunFailure("release=" + release + " was admitted; expected a refusal");
      }
      process.waitForExit(ProcessProtocol.EXIT_NOT_ADMITTED);
      branch.printProgress("Release " + release + " is refused, as expected");
    }
  }

  private static ManagedProcess startIdleSession(Branch branch, Release release)
      throws IOException {
    Task task =
        new Task.Serve(
            /* sessionCount= */ 1,
            0,
            /* separateSessions= */ false,
            0,
            0,
            0,
            List.of(),
            0,
            0,
            /* maxInFlightCount= */ 1);
    return branch
        .getFleet()
        .startProgram("admission", new Program(release, task, List.of(), List.of()));
  }
}
