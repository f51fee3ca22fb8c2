package io.phasegate.harness.timeline;

import static io.phasegate.internal.rpc.config.YamlFiles.requireSetting;

import io.phasegate.core.format.Format;
import io.phasegate.harness.application.ReleaseLoader;
import io.phasegate.harness.deployment.Operator;
import io.phasegate.harness.process.Machines;
import io.phasegate.harness.setup.FleetGroup;
import io.phasegate.harness.setup.Release;
import io.phasegate.harness.setup.Setup;
import io.phasegate.harness.workload.Dataset;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FleetState;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.FormatState;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Runs {@code phasegate apply} with a release, for the service of each of {@code groups}. */
record ApplyAction(Release release, List<String> groups, Duration revertWindow)
    implements Action.WithRelease {
  ApplyAction {
    requireSetting("groups", groups);
    requireSetting("revertWindow", revertWindow);
  }

  @Override
  public boolean runsOn(Machines machines) {
    return machines.isOperator();
  }

  @Override
  public void validate(Setup setup) {
    Action.WithRelease.super.validate(setup);
    if (!setup.fleet().keySet().containsAll(groups)) {
      throw new IllegalArgumentException(
          "groups=" + groups + " must be among " + setup.fleet().keySet());
    }
  }

  @Override
  public void run(Branch branch) throws IOException, InterruptedException {
    branch.printProgress("Applying " + release + " for " + groups);
    List<Dataset<?>> datasets =
        ReleaseLoader.loadRelease(branch.setup.getJar(release), ApplyAction.class.getClassLoader())
            .createDatasets(release.parameters());
    Operator operator = branch.getOperator();
    for (String name : groups) {
      FleetGroup group = Objects.requireNonNull(branch.setup.fleet().get(name));
      Collection<String> datasetNames =
          group.datasets().isEmpty() ? branch.setup.data().records().keySet() : group.datasets();
      List<FormatCapability> capabilities =
          datasets.stream()
              .filter(dataset -> datasetNames.contains(dataset.name()))
              .flatMap(ReleaseLoader::streamFormats)
              .map(Format::getCapability)
              .distinct()
              .sorted(Comparator.comparing(FormatCapability::getFormat))
              .toList();
      recordStarts(operator, capabilities);
      operator.executeCommand(
          AdminCommand.newBuilder()
              .setApply(
                  ApplyBuild.newBuilder()
                      .setRevertWindowMillis(revertWindow.toMillis())
                      .setBuild(
                          ServiceBuild.newBuilder()
                              .setService(group.service())
                              .setBuild(release.name())
                              .addAllCapabilities(capabilities))));
    }
  }

  private void recordStarts(Operator operator, List<FormatCapability> capabilities)
      throws InterruptedException {
    FleetState state = operator.getCurrentStatus().getCommittedState();
    for (FormatCapability capability : capabilities) {
      FormatState format = state.getFormatsMap().get(capability.getFormat());
      capability.getVersionsList().stream()
          .filter(layout -> format != null && layout.getVersion() > format.getWriteVersion())
          .forEach(
              layout ->
                  operator.recordAppliedChange(
                      capability.getFormat(), layout.getVersion(), revertWindow));
    }
  }
}
