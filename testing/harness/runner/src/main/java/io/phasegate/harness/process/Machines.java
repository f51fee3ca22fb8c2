package io.phasegate.harness.process;

import io.phasegate.internal.protocol.FleetStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A runner's relation to the other machines of its run. The defaults describe a single machine. */
public interface Machines {
  Machines SINGLE = new Machines() {};

  /** Returns whether this runner sends the operator commands and checks the phases. */
  default boolean isOperator() {
    return true;
  }

  /** Returns whether this runner has application processes, and so a slice of the keys. */
  default boolean hasApplications() {
    return true;
  }

  /** Returns false if the nodes join a cluster that already runs. */
  default boolean bootstrapsNodes() {
    return true;
  }

  default Path getDataDirectory(Supervisor supervisor) {
    return supervisor.getDirectory().resolve("data");
  }

  /** Returns how often to take a sample that a single machine takes every {@code interval}. */
  default Duration adjustSamplingInterval(Duration interval) {
    return interval;
  }

  /** Describes the resources of a machine that the run does not share, since the previous call. */
  default Optional<String> describeMachine() {
    return Optional.empty();
  }

  /** Waits until every machine has completed the preceding action. */
  default void beginAction(String actionName) throws InterruptedException {}

  /** Returns the coordinator's status, from {@code request} or from the operator's runner. */
  default CompletableFuture<FleetStatus> getStatus(
      Supplier<CompletableFuture<FleetStatus>> request) {
    return request.get();
  }

  default List<String> listInstancesInZone(String zone) {
    throw createSingleMachineFailure();
  }

  /** Returns every instance on the machines of {@code instances}. */
  default List<String> listColocatedInstances(List<String> instances) {
    throw createSingleMachineFailure();
  }

  /** Waits until something outside the harness has stopped the machines of {@code instances}. */
  default void waitForLoss(List<String> instances) throws InterruptedException {
    throw createSingleMachineFailure();
  }

  /** Waits until the lost machines of {@code instances} have ready nodes again. */
  default void waitForRecovery(List<String> instances) throws InterruptedException {
    throw createSingleMachineFailure();
  }

  private static RunFailure createSingleMachineFailure() {
    return new RunFailure("zones and machine faults require `phasegate scenario host`");
  }
}
