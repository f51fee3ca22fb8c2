package io.phasegate.simulator.random;

import io.phasegate.core.PhasegateException;
import io.phasegate.protocol.ErrorCode;
import io.phasegate.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts and stops application processes, as a rollout with crashes and code rollbacks would. */
final class Deployment {
  static final List<String> HOSTS =
      List.of("application-1", "application-2", "application-3", "application-4");
  private static final int MIN_PROCESS_COUNT = 2;
  private static final int MAX_PROCESS_COUNT = 4;

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Checkers checkers;
  private final Consumer<Application> startListener;
  private final List<Application> applications = new ArrayList<>();
  private int startingCount;
  private int release = 1;
  private int converterVariant = 1;

  Deployment(
      RunContext run,
      SimulatedCluster cluster,
      Checkers checkers,
      Consumer<Application> startListener) {
    this.run = run;
    this.cluster = cluster;
    this.checkers = checkers;
    this.startListener = startListener;
  }

  List<Application> getApplications() {
    return List.copyOf(applications);
  }

  Optional<Application> drawApplication() {
    return applications.isEmpty() ? Optional.empty() : Optional.of(run.drawElement(applications));
  }

  /** Returns the newest version of the build that is being rolled out. */
  int getRelease() {
    return release;
  }

  boolean isStartingProcess() {
    return startingCount > 0;
  }

  /** Starts or stops one process. */
  void changeFleet() {
    if (release == 1 || (release < Build.FINAL_VERSION && run.drawBoolean(0.06))) {
      release++;
    }
    if (run.drawBoolean(0.08)) {
      converterVariant = converterVariant == 1 ? 2 : 1;
    }
    int processCount = applications.size() + startingCount;
    if (applications.size() > MIN_PROCESS_COUNT
        && (processCount >= MAX_PROCESS_COUNT || run.drawBoolean(0.5))) {
      // A paused process does not react to the rollout, so it can outlive its versions.
      applications.stream()
          .filter(
              application -> !application.participant.process.isPaused() && run.drawBoolean(0.8))
          .findFirst()
          .ifPresent(this::stopApplication);
    } else if (processCount < MAX_PROCESS_COUNT) {
      startApplication(drawBuild());
    }
  }

  /**
   * Deploys the other converters, as a team does whose converter made it roll back. If admitted,
   * the hotfix replaces the fleet.
   */
  void deployHotfix() {
    converterVariant = converterVariant == 1 ? 2 : 1;
    Build hotfix = new Build(1, release, converterVariant);
    startApplication(hotfix)
        .thenRun(
            () ->
                run.simulation.schedule(
                    Duration.ZERO,
                    () ->
                        getApplications().stream()
                            .filter(
                                application ->
                                    application.build.converterVariant()
                                            != hotfix.converterVariant()
                                        && !application.participant.process.isPaused())
                            .forEach(this::stopApplication)));
  }

  CompletableFuture<Application> startApplication(Build build) {
    Participant participant =
        checkers.fleet.getParticipant(run.simulation.startProcess(run.drawElement(HOSTS)));
    participant.build = build;
    startingCount++;
    checkers.health.updateHealth();
    return Application.declareFormats(cluster.createClientBuilder(participant.process), build)
        .connectAsync()
        .thenApply(client -> addApplication(new Application(participant, build, client)))
        .whenComplete(
            (application, error) -> {
              startingCount--;
              if (error != null) {
                ErrorCode code = PhasegateException.from(error).getCode();
                run.checkProperty(
                    Property.NO_EXCEPTION,
                    code == ErrorCode.NOT_ADMITTED,
                    () -> participant + " failed to start: " + error);
                run.recordEvent("processes.refused", participant);
                participant.closing = true;
                run.simulation.schedule(run.drawDuration(0.01, 100), participant.process::kill);
              }
            });
  }

  /** Starts a build with every version. It retries, because a switch can pin other converters. */
  CompletableFuture<Application> startFinalBuild() {
    Build build =
        new Build(1, Build.FINAL_VERSION).withPinnedConverters(checkers.fleet.getCommittedState());
    return startApplication(build)
        .exceptionallyCompose(
            error ->
                startApplication(build.withPinnedConverters(checkers.fleet.getCommittedState())));
  }

  void stopApplication(Application application) {
    Participant participant = application.participant;
    applications.remove(application);
    participant.closing = true;
    if (run.drawBoolean(0.5)) {
      run.recordEvent("processes.killed", participant);
      participant.process.kill();
    } else {
      run.recordEvent("processes.closed", participant);
      application
          .client
          .closeAsync()
          .thenRun(() -> run.simulation.schedule(Duration.ZERO, participant.process::kill));
    }
  }

  private Application addApplication(Application application) {
    run.recordEvent("processes.admitted", application.participant);
    application.participant.connected = true;
    checkers.confirmation.checkCodecs(application.participant);
    applications.add(application);
    startListener.accept(application);
    return application;
  }

  private Build drawBuild() {
    if (run.drawBoolean(0.2)) {
      int newestVersion = run.random.nextInt(release) + 1;
      return new Build(
          run.random.nextInt(newestVersion) + 1, newestVersion, run.random.nextInt(2) + 1);
    }
    return new Build(
            Build.streamLiveVersions(checkers.fleet.getCommittedState()).min().orElseThrow(),
            release,
            converterVariant)
        .withPinnedConverters(checkers.fleet.getCommittedState());
  }
}
