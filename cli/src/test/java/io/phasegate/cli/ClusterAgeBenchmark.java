package io.phasegate.cli;

import io.phasegate.client.Phasegate;
import io.phasegate.core.format.Format;
import io.phasegate.core.format.JsonCodec;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.protocol.AdminCommand;
import io.phasegate.internal.protocol.ApplyBuild;
import io.phasegate.internal.protocol.FleetStatus;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the coordinator's restart and the status reply as changes accumulate. The argument is a
 * new directory.
 */
final class ClusterAgeBenchmark {
  private static final String COORDINATOR_ID = "coordinator-1";
  private static final int SERVICE_COUNT = 25;
  private static final int FORMATS_PER_SERVICE = 40;
  private static final int CHANGE_COUNT = 3200;

  record Item(String name) {}

  private ClusterAgeBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (TestCluster cluster = TestCluster.start(Files.createDirectory(Path.of(arguments[0])));
        SystemEnvironment environment = new SystemEnvironment();
        NettyTransport transport = NettyTransport.create(cluster.config, Role.OPERATOR, 1)) {
      AdminClient admin =
          new AdminClient(
              environment, new ChannelPool(transport), cluster.config, "age", TestCluster.TIMEOUT);
      for (int index = 0; index < SERVICE_COUNT + CHANGE_COUNT / FORMATS_PER_SERVICE; index++) {
        deployBuild(cluster, admin, index % SERVICE_COUNT, index / SERVICE_COUNT + 1);
        int changeCount = (index + 1 - SERVICE_COUNT) * FORMATS_PER_SERVICE;
        if (changeCount < 0 || changeCount % (CHANGE_COUNT / 4) != 0) {
          continue;
        }
        for (int run = 0; run < 3; run++) {
          cluster.stopNode(COORDINATOR_ID);
          long startNanos = System.nanoTime();
          cluster.startNode(COORDINATOR_ID);
          FleetStatus status = admin.getStatus("").join();
          System.out.printf(
              "changeCount=%d restartMillis=%d statusBytes=%d stateBytes=%d epoch=%d%n",
              changeCount,
              (System.nanoTime() - startNanos) / 1_000_000,
              status.getSerializedSize(),
              status.getCommittedState().getSerializedSize(),
              status.getCompletedEpoch());
        }
      }
    }
  }

  /** Deploys a build of one service, and waits until its formats have only {@code version}. */
  private static void deployBuild(
      TestCluster cluster, AdminClient admin, int serviceIndex, int version) throws Exception {
    ServiceBuild.Builder build =
        ServiceBuild.newBuilder()
            .setService("service-" + serviceIndex)
            .setBuild("build-" + version);
    Phasegate.Builder builder =
        Phasegate.builder()
            .clusterFile(cluster.clusterFile)
            .service(build.getService())
            .buildName(build.getBuild())
            .backfill(true);
    for (int index = 0; index < FORMATS_PER_SERVICE; index++) {
      Format<Item> format =
          Format.define(
              "format-" + serviceIndex + "-" + index,
              Math.max(1, version - 1),
              JsonCodec.of(Item.class));
      if (version > 1) {
        format = format.addVersion(version, JsonCodec.of(Item.class), item -> item, item -> item);
      }
      builder.format(format);
      build.addCapabilities(format.getCapability());
    }
    admin
        .executeCommand(AdminCommand.newBuilder().setApply(ApplyBuild.newBuilder().setBuild(build)))
        .join();
    try (Phasegate client = builder.connect()) {
      for (FormatCapability capability : build.getCapabilitiesList()) {
        TestCluster.waitUntil(
            () ->
                client.getState().getFormatsOrThrow(capability.getFormat()).getLiveVersions(0)
                    == version);
      }
    }
  }
}
