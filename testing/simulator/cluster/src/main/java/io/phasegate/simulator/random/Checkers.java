package io.phasegate.simulator.random;

import io.phasegate.client.queue.MessageSettledException;
import io.phasegate.client.result.ReadResult;
import io.phasegate.client.result.WriteResult;
import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The checkers of one run, and the checks that apply to every operation. */
final class Checkers {
  final FleetObserver fleet;
  final Partitions partitions;
  final HealthModel health;
  final DurabilityChecker durability;
  final ReplicationChecker replication;
  final ExactlyOnceChecker exactlyOnce;
  final CacheChecker cache;
  final ConfirmationChecker confirmation;
  private final RunContext run;
  private final StaleWriteChecker staleWrites;
  private final AvailabilityChecker availability;

  Checkers(RunContext run, SimulatedCluster cluster, FleetObserver fleet) {
    this.run = run;
    this.fleet = fleet;
    partitions = new Partitions(run.simulation);
    health = new HealthModel(run, cluster, fleet, partitions);
    fleet.addChecker(new PlacementChecker(run, cluster, fleet));
    FleetStepParticipants step = fleet.addChecker(new FleetStepParticipants(fleet));
    fleet.addChecker(new DecodabilityChecker(run, fleet));
    durability = fleet.addChecker(new DurabilityChecker(run, fleet));
    fleet.addChecker(new StagingChecker(run, fleet));
    replication = fleet.addChecker(new ReplicationChecker(run));
    exactlyOnce = new ExactlyOnceChecker(run);
    staleWrites = fleet.addChecker(new StaleWriteChecker(run, fleet));
    cache = new CacheChecker(run, health);
    fleet.addChecker(new PartitionChecker(run, fleet, step, partitions, cluster));
    confirmation = fleet.addChecker(new ConfirmationChecker(run, fleet, step));
    availability = fleet.addChecker(new AvailabilityChecker(run, fleet, health));
  }

  /** Checks the result of a write that has just begun. */
  CompletableFuture<WriteResult> trackWrite(
      Application application, String name, CompletableFuture<WriteResult> write) {
    BiConsumer<ErrorCode, Object> failureCheck = startOperation(application, name, write);
    Consumer<WriteResult> epochCheck = staleWrites.startWrite();
    return run.reportException(
        write.thenApply(
            result -> {
              epochCheck.accept(result);
              if (result instanceof WriteResult.Refused refused) {
                failureCheck.accept(refused.code(), result);
              } else if (result instanceof WriteResult.Unknown unknown) {
                failureCheck.accept(unknown.code(), result);
              }
              return result;
            }));
  }

  /** Checks the result of a read that has just begun. {@code check} gets a value or a miss. */
  <T> CompletableFuture<?> trackRead(
      Application application,
      String name,
      CompletableFuture<ReadResult<T>> read,
      Consumer<ReadResult<T>> check) {
    BiConsumer<ErrorCode, Object> failureCheck = startOperation(application, name, read);
    return run.reportException(
        read.thenAccept(
            result -> {
              if (result instanceof ReadResult.Refusal<T> refusal) {
                failureCheck.accept(refusal.code(), result);
              } else {
                check.accept(result);
              }
            }));
  }

  /** Checks the failure, if any, of a handler's step that has just begun. */
  <T> CompletableFuture<T> trackStep(Application application, CompletableFuture<T> step) {
    BiConsumer<ErrorCode, Object> failureCheck = startOperation(application, "step", step);
    return step.whenComplete(
        (result, error) -> {
          if (error != null && !(error.getCause() instanceof MessageSettledException)) {
            failureCheck.accept(PhasegateException.from(error).getCode(), error);
          }
        });
  }

  private BiConsumer<ErrorCode, Object> startOperation(
      Application application, String name, CompletableFuture<?> operation) {
    long startNanos = run.simulation.getNowNanos();
    run.incrementCount("operations." + name);
    application.pendingOperations.add(name);
    operation.whenComplete((result, error) -> application.pendingOperations.remove(name));
    return (code, result) -> {
      run.incrementCount("operationErrors." + code);
      availability.checkFailure(
          application.participant, startNanos, code, name + " result=" + result);
    };
  }
}
