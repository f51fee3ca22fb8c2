package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;
import static java.util.Objects.requireNonNullElse;

import io.phasegate.harness.deployment.Deployment;
import io.phasegate.harness.setup.Data;
import io.phasegate.harness.setup.FleetGroup;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.setup.Topology;
import io.phasegate.harness.spec.Ranges;
import io.phasegate.internal.rpc.config.YamlFiles;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A validated scenario file. */
public final class Scenario {
  private final Document document;
  private final Setup setup;
  private final Expectations expectations;

  record Document(
      Long seed,
      Duration timeout,
      Duration statusInterval,
      String releaseDirectory,
      @Nullable String previousBuildCommand,
      List<String> jvmOptions,
      Topology topology,
      Data data,
      Map<String, FleetGroup> fleet,
      List<Action> timeline,
      boolean benchmark,
      Map<String, BigDecimal> expectedMinimums,
      Map<String, BigDecimal> expectedMaximums) {
    Document {
      seed = requireNonNullElse(seed, 1L);
      timeout = requireNonNullElse(timeout, Duration.ofHours(1));
      statusInterval = requireNonNullElse(statusInterval, Duration.ofMillis(10));
      jvmOptions = requireNonNullElse(jvmOptions, List.of());
      expectedMinimums = requireNonNullElse(expectedMinimums, Map.of());
      expectedMaximums = requireNonNullElse(expectedMaximums, Map.of());
    }
  }

  private Scenario(Document document) {
    this.document = document;
    this.setup =
        new Setup(
            Path.of(requireSetting("releaseDirectory", document.releaseDirectory())),
            document.previousBuildCommand() == null
                ? null
                : Path.of(document.previousBuildCommand()),
            document.jvmOptions(),
            document.statusInterval(),
            requireSetting("topology", document.topology()),
            requireSetting("data", document.data()),
            requireSetting("fleet", document.fleet()));
    this.expectations =
        new Expectations(
            document.expectedMinimums(), document.expectedMaximums(), document.benchmark());
    Action.validateAll("timeline", document.timeline(), setup);
    Ranges.checkRange(
        "the number of verify actions with checksums",
        document.timeline().stream()
            .filter(action -> action instanceof DataActions.Verify verify && verify.checksums())
            .count(),
        0,
        1);
  }

  /** Reads {@code file}, or throws INVALID_ARGUMENT with the setting that is wrong. */
  public static Scenario load(Path file) {
    try {
      return new Scenario(YamlFiles.convertTree(Templates.expandFile(file), Document.class));
    } catch (IllegalArgumentException e) {
      throw YamlFiles.createError(file, e.getMessage());
    }
  }

  public Setup getSetup() {
    return setup;
  }

  public long getSeed() {
    return document.seed();
  }

  /** Returns the time limit of the whole timeline. */
  public Duration getTimeout() {
    return document.timeout();
  }

  public Expectations getExpectations() {
    return expectations;
  }

  /** Runs every action, and then stops the remaining applications. */
  public void runTimeline(Deployment deployment, long seed)
      throws IOException, InterruptedException {
    new Branch(setup, deployment, new SplittableRandom(seed)).runActions(document.timeline());
    deployment.getFleet().stopInstances(setup.resolveName("applications"));
  }
}
