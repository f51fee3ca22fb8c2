package io.phasegate.simulator.random;

import io.phasegate.internal.client.queue.DefaultDeadLetters;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.Change;
import io.phasegate.internal.protocol.ContractChange;
import io.phasegate.internal.protocol.EvictMembers;
import io.phasegate.internal.protocol.Hold;
import io.phasegate.internal.protocol.PromoteChange;
import io.phasegate.internal.protocol.ResumeChange;
import io.phasegate.internal.protocol.RollbackChange;
import io.phasegate.internal.protocol.StartChange;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.util.List;

/**
 * Issues random commands, many of which the coordinator must refuse, and later finishes the
 * changes.
 */
record Operator(RunContext run, SimulatedCluster cluster, FleetObserver fleet) {
  private static final List<Hold> HOLDS =
      List.of(Hold.BEFORE_EXPAND, Hold.BEFORE_SWITCH, Hold.BEFORE_BACKFILL, Hold.BEFORE_CONTRACT);

  /** Issues one command. {@code release} is the newest version that any build has. */
  void issueCommand(int release) {
    String format = run.drawElement(Build.FORMAT_NAMES);
    AdminCommand.Builder command = AdminCommand.newBuilder();
    switch (run.random.nextInt(24)) {
      case 0, 1, 2 ->
          command.getRollbackBuilder().setFormat(format).setToVersion(run.random.nextInt(release));
      case 3, 4 -> command.getPromoteBuilder().setFormat(format);
      case 5, 6 -> command.getContractBuilder().setFormat(format);
      case 7 -> command.getPauseBuilder().setFormat(format);
      case 8, 9, 10 -> command.getResumeBuilder().setFormat(format);
      case 11 ->
          command
              .getThrottleBuilder()
              .setFormat(format)
              .setMaxRecordsPerSecond(run.random.nextInt(5, 50));
      case 12 -> replayDeadLetters();
      case 13, 14, 15 -> evictTerminatedMembers();
      default ->
          command
              .getStartBuilder()
              .setFormat(format)
              .setTargetVersion(
                  run.drawBoolean(0.8) ? release : run.random.nextInt(2, Build.FINAL_VERSION + 1))
              .setContractDelayMillis(run.drawDuration(0.5, 10_000).toMillis())
              .addAllHolds(HOLDS.stream().filter(hold -> run.drawBoolean(0.1)).toList());
    }
    if (command.getActionCase() != AdminCommand.ActionCase.ACTION_NOT_SET) {
      executeCommand(command);
    }
  }

  /** Issues every command that the changes to the final version can be waiting for. */
  void promoteAllChanges() {
    evictTerminatedMembers();
    for (String format : Build.FORMAT_NAMES) {
      List<Change> changes = fleet.getState().getChanges().listUnfinishedChanges(format);
      executeCommand(
          AdminCommand.newBuilder()
              .setStart(
                  StartChange.newBuilder()
                      .setFormat(format)
                      .setTargetVersion(Build.FINAL_VERSION)
                      .setContractDelayMillis(0)));
      if (!changes.isEmpty()) {
        executeCommand(
            AdminCommand.newBuilder().setResume(ResumeChange.newBuilder().setFormat(format)));
        executeCommand(
            AdminCommand.newBuilder()
                .setContract(
                    ContractChange.newBuilder()
                        .setFormat(format)
                        .setTargetVersion(Build.FINAL_VERSION)));
      }
      for (Change change : changes) {
        for (Hold hold : change.getHoldsList()) {
          executeCommand(
              AdminCommand.newBuilder()
                  .setPromote(
                      PromoteChange.newBuilder()
                          .setFormat(format)
                          .setHold(hold)
                          .setTargetVersion(change.getTargetVersion())));
        }
      }
    }
  }

  void rollBackChanges(String format) {
    executeCommand(
        AdminCommand.newBuilder()
            .setRollback(RollbackChange.newBuilder().setFormat(format).setToVersion(1)));
  }

  void replayDeadLetters() {
    for (String queue : List.of("orders", "receipts")) {
      new DefaultDeadLetters(cluster.getStores().getQueue(), Build.ORDER, queue).replayAllAsync();
    }
  }

  /** Does what an orchestrator hook would for a crash that the leader cannot verify. */
  private void evictTerminatedMembers() {
    fleet
        .streamParticipants()
        .filter(
            participant ->
                participant.process.isKilled()
                    && (participant.isMember(fleet.getState())
                        || fleet
                            .getState()
                            .getMembers()
                            .getNonMembers()
                            .getHeardProcesses()
                            .containsKey(participant.sessionId)))
        .forEach(
            participant ->
                executeCommand(
                    AdminCommand.newBuilder()
                        .setEvict(EvictMembers.newBuilder().setSessionId(participant.sessionId))));
  }

  private void executeCommand(AdminCommand.Builder command) {
    cluster
        .getAdmin()
        .executeCommand(command)
        .thenAccept(
            result -> {
              if (result.getChanged()) {
                run.recordEvent(
                    "commands." + command.getActionCase(),
                    result.getChange().getFormat() + " " + result.getMessage());
              }
            });
  }
}
