package io.phasegate.internal.coordinator.term;

import io.phasegate.core.PhasegateException;
import io.phasegate.core.runtime.Environment;
import io.phasegate.core.runtime.EventLoop;
import io.phasegate.internal.coordinator.log.LogCommand;
import io.phasegate.internal.coordinator.state.CoordinatorState;
import io.phasegate.internal.protocol.AdminResult;
import io.phasegate.internal.protocol.StoreError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period of leadership of this replica. As an executor, it runs tasks on the coordinator's loop
 * and drops them once the term has ended. Everything else is confined to that loop.
 */
public final class LeaderTerm implements Executor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderTerm.class);

  private final Environment environment;
  private final EventLoop loop;
  private final CoordinatorState state;
  private final CommandLog log;
  private final ReplacedMembers replacedMembers;
  private final List<Runnable> endListeners = new ArrayList<>();
  private Consumer<LogCommand.Builder> commandObserver = command -> {};
  private Runnable evaluator = () -> {};
  private Supplier<List<StoreError>> maintenanceErrors = List::of;
  private boolean evaluationQueued;
  private boolean ended;

  public LeaderTerm(
      Environment environment, EventLoop loop, CoordinatorState state, CommandLog log) {
    this.environment = environment;
    this.loop = loop;
    this.state = state;
    this.log = log;
    this.replacedMembers = new ReplacedMembers(state);
  }

  public CoordinatorState getState() {
    return state;
  }

  public ReplacedMembers getReplacedMembers() {
    return replacedMembers;
  }

  public long getNowNanos() {
    return environment.getMonotonicNanos();
  }

  public long nextRandomLong() {
    return environment.nextRandomLong();
  }

  public long getWallClockMillis() {
    return environment.getWallClockMillis();
  }

  /** Sets the task that decides what the leader does next. */
  public void setEvaluator(Runnable evaluator) {
    this.evaluator = evaluator;
  }

  /** Shows {@code observer} each command when the leader decides it, before its replication. */
  public void setCommandObserver(Consumer<LogCommand.Builder> observer) {
    commandObserver = observer;
  }

  /** Runs the evaluator soon. Requests made before it runs share one run. */
  public void requestEvaluation() {
    if (!evaluationQueued) {
      evaluationQueued = true;
      execute(
          () -> {
            evaluationQueued = false;
            evaluator.run();
          });
    }
  }

  /** Appends {@code command}. The future completes on the loop, and only within this term. */
  public CompletableFuture<AdminResult> appendCommand(LogCommand.Builder command) {
    commandObserver.accept(command);
    return log.appendCommand(command)
        .whenCompleteAsync(
            (result, error) -> {
              if (error != null) {
                LOGGER.info(
                    "Command action={} failed: {}",
                    command.getActionCase(),
                    PhasegateException.from(error).getMessage());
              }
            },
            this);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runUnlessEnded(task));
  }

  public void schedule(Duration delay, Runnable task) {
    loop.schedule(delay, () -> runUnlessEnded(task));
  }

  /** Sets the source of the errors of the store maintenance that runs during this term. */
  public void setMaintenanceErrors(Supplier<List<StoreError>> source) {
    maintenanceErrors = source;
  }

  public List<StoreError> listMaintenanceErrors() {
    return maintenanceErrors.get();
  }

  public void addEndListener(Runnable listener) {
    endListeners.add(listener);
  }

  public void end() {
    ended = true;
    endListeners.forEach(Runnable::run);
  }

  private void runUnlessEnded(Runnable task) {
    if (!ended) {
      task.run();
    }
  }
}
