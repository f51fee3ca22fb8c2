package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.phasegate.harness.process.Machines;
import io.phasegate.harness.setup.Release;
import io.phasegate.harness.setup.Setup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** One item of a timeline, written as {@code - name: settings}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonSubTypes({
  @JsonSubTypes.Type(name = "load", value = DataActions.Load.class),
  @JsonSubTypes.Type(name = "drain", value = DataActions.Drain.class),
  @JsonSubTypes.Type(name = "verify", value = DataActions.Verify.class),
  @JsonSubTypes.Type(name = "deploy", value = FleetActions.Deploy.class),
  @JsonSubTypes.Type(name = "stop", value = FleetActions.Stop.class),
  @JsonSubTypes.Type(name = "join", value = FleetActions.Join.class),
  @JsonSubTypes.Type(name = "startStaleWrites", value = FleetActions.StartStaleWrites.class),
  @JsonSubTypes.Type(name = "expectAdmitted", value = FleetActions.ExpectAdmitted.class),
  @JsonSubTypes.Type(name = "expectRefused", value = FleetActions.ExpectRefused.class),
  @JsonSubTypes.Type(name = "apply", value = ApplyAction.class),
  @JsonSubTypes.Type(name = "removeQueue", value = ChangeActions.RemoveQueue.class),
  @JsonSubTypes.Type(name = "start", value = ChangeActions.Start.class),
  @JsonSubTypes.Type(name = "promote", value = ChangeActions.Promote.class),
  @JsonSubTypes.Type(name = "contract", value = ChangeActions.Contract.class),
  @JsonSubTypes.Type(name = "rollback", value = ChangeActions.Rollback.class),
  @JsonSubTypes.Type(name = "throttle", value = ChangeActions.Throttle.class),
  @JsonSubTypes.Type(name = "pairedWindow", value = PairedWindow.class),
  @JsonSubTypes.Type(name = "waitForPhase", value = ChangeActions.WaitForPhase.class),
  @JsonSubTypes.Type(name = "expectPhase", value = ChangeActions.ExpectPhase.class),
  @JsonSubTypes.Type(name = "addNodes", value = NodeActions.Add.class),
  @JsonSubTypes.Type(name = "drainNodes", value = NodeActions.Drain.class),
  @JsonSubTypes.Type(name = "waitForMoves", value = NodeActions.WaitForMoves.class),
  @JsonSubTypes.Type(name = "waitForRepair", value = NodeActions.WaitForRepair.class),
  @JsonSubTypes.Type(name = "replaceBuild", value = UpgradeActions.ReplaceBuild.class),
  @JsonSubTypes.Type(name = "finalizeUpgrade", value = UpgradeActions.FinalizeUpgrade.class),
  @JsonSubTypes.Type(name = "kill", value = FaultActions.Kill.class),
  @JsonSubTypes.Type(name = "restart", value = FaultActions.Restart.class),
  @JsonSubTypes.Type(name = "restartServer", value = FaultActions.RestartServer.class),
  @JsonSubTypes.Type(name = "loseServer", value = FaultActions.LoseServer.class),
  @JsonSubTypes.Type(name = "failOver", value = FaultActions.FailOver.class),
  @JsonSubTypes.Type(name = "pause", value = FaultActions.Pause.class),
  @JsonSubTypes.Type(name = "waitForPause", value = FaultActions.WaitForPause.class),
  @JsonSubTypes.Type(name = "resume", value = FaultActions.Resume.class),
  @JsonSubTypes.Type(name = "saveDisk", value = FaultActions.SaveDisk.class),
  @JsonSubTypes.Type(name = "backUp", value = FaultActions.BackUp.class),
  @JsonSubTypes.Type(name = "jumpClock", value = FaultActions.JumpClock.class),
  @JsonSubTypes.Type(name = "slowDown", value = FaultActions.SlowDown.class),
  @JsonSubTypes.Type(name = "evict", value = FaultActions.Evict.class),
  @JsonSubTypes.Type(name = "partition", value = FaultActions.Partition.class),
  @JsonSubTypes.Type(name = "heal", value = FaultActions.Heal.class),
  @JsonSubTypes.Type(name = "waitForMachineLoss", value = FaultActions.WaitForMachineLoss.class),
  @JsonSubTypes.Type(
      name = "waitForMachineRecovery",
      value = FaultActions.WaitForMachineRecovery.class),
  @JsonSubTypes.Type(name = "stage", value = ControlActions.StartStage.class),
  @JsonSubTypes.Type(
      name = "expectEvictionAfter",
      value = ControlActions.ExpectEvictionAfter.class),
  @JsonSubTypes.Type(name = "sleep", value = ControlActions.Sleep.class),
  @JsonSubTypes.Type(name = "sleepAtMost", value = ControlActions.SleepAtMost.class),
  @JsonSubTypes.Type(name = "sleepUntil", value = ControlActions.SleepUntil.class),
  @JsonSubTypes.Type(name = "choose", value = ControlActions.Choose.class),
  @JsonSubTypes.Type(name = "during", value = ControlActions.During.class),
  @JsonSubTypes.Type(name = "repeat", value = Repeat.class)
})
interface Action {
  /**
   * Throws an IllegalArgumentException if the action refers to something that {@code setup} lacks.
   */
  default void validate(Setup setup) {}

  /** Returns whether this runner has a part in the action. */
  default boolean runsOn(Machines machines) {
    return true;
  }

  /** Returns the name of the action in a scenario file. */
  static String getName(Action action) {
    return Stream.of(Action.class.getAnnotation(JsonSubTypes.class).value())
        .filter(type -> type.value().isInstance(action))
        .findFirst()
        .orElseThrow()
        .name();
  }

  /** Blocks until the action is complete. */
  void run(Branch branch) throws IOException, InterruptedException;

  /** Validates the items of the list {@code name}, and adds the position to an error. */
  static void validateAll(String name, List<Action> actions, Setup setup) {
    for (int index = 0; index < requireSetting(name, actions).size(); index++) {
      try {
        requireSetting("a value", actions.get(index)).validate(setup);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(name + "[" + index + "]: " + e.getMessage(), e);
      }
    }
  }

  /** A command or a condition, which one runner handles for all. */
  interface OfOperator extends Action {
    @Override
    default boolean runsOn(Machines machines) {
      return machines.isOperator();
    }
  }

  /** An action on the machines of some nodes. */
  interface WithMachines extends WithTargets {
    @Override
    default void validate(Setup setup) {
      requireSetting("targets", targets()).validateNodes(setup);
      if (!setup.topology().isMultiHost()) {
        throw new IllegalArgumentException("a machine fault requires topology.network=hosts");
      }
    }
  }

  /** An action on some instances. */
  interface WithTargets extends Action {
    Targets targets();

    @Override
    default void validate(Setup setup) {
      requireSetting("targets", targets()).validate(setup);
    }
  }

  /** An action on application instances. */
  interface WithApplications extends WithTargets {
    @Override
    default void validate(Setup setup) {
      requireSetting("targets", targets()).validateApplications(setup);
    }
  }

  /** An action that starts a release with some datasets. */
  interface WithRelease extends Action {
    Release release();

    default List<String> datasets() {
      return List.of();
    }

    @Override
    default boolean runsOn(Machines machines) {
      return machines.hasApplications();
    }

    @Override
    default void validate(Setup setup) {
      Path jar = setup.getJar(requireSetting("release", release()));
      if (!Files.isRegularFile(jar)) {
        throw new IllegalArgumentException("release=" + release().name() + " has no file " + jar);
      }
      setup.data().checkDatasets(datasets());
    }
  }
}
