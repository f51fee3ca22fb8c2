package io.phasegate.harness.timeline;

import io.phasegate.harness.deployment.Deployment;
import io.phasegate.harness.deployment.FaultInjector;
import io.phasegate.harness.deployment.Fleet;
import io.phasegate.harness.deployment.Operator;
import io.phasegate.harness.setup.Setup;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** A sequence of actions that one thread runs. Its random choices depend only on the seed. */
final class Branch {
  final Setup setup;
  final Deployment deployment;
  final SplittableRandom random;
  List<String> previousSelection = List.of();

  Branch(Setup setup, Deployment deployment, SplittableRandom random) {
    this.setup = setup;
    this.deployment = deployment;
    this.random = random;
  }

  void runActions(List<Action> actions) throws IOException, InterruptedException {
    for (Action action : actions) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      deployment.getMachines().beginAction(Action.getName(action));
      if (action.runsOn(deployment.getMachines())) {
        action.run(this);
      }
    }
  }

  <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }

  Fleet getFleet() {
    return deployment.getFleet();
  }

  Operator getOperator() {
    return deployment.getOperator();
  }

  FaultInjector getFaultInjector() {
    return deployment.getFaultInjector();
  }

  void printProgress(String message) {
    deployment.getLog().printProgress(message);
  }
}
