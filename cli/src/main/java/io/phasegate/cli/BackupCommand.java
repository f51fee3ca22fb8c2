package io.phasegate.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.phasegate.core.config.ClusterConfig;
import io.phasegate.core.runtime.WorkerPool;
import io.phasegate.internal.consensus.SystemDisk;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.node.OwnerOnlyFiles;
import io.phasegate.internal.node.backup.BackupDirectory;
import io.phasegate.internal.node.backup.BackupDriver;
import io.phasegate.internal.rpc.ChannelPool;
import io.phasegate.rpc.Role;
import io.phasegate.rpc.SystemEnvironment;
import io.phasegate.rpc.netty.NettyTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = {
      "Copies the coordinator, the built-in table and the built-in queue of a running cluster, as of one instant.",
      "The backup starts again, up to four times, after a step has failed for --timeout (default: 15s)."
    },
    footer = {"%nExample:", "  phasegate backup /backups/monday"})
final class BackupCommand extends OperatorCommand {
  @Parameters(paramLabel = "DIRECTORY", description = "A new or empty directory on this machine.")
  private Path outputDirectory;

  @Override
  int runCommand(AdminClient admin) throws IOException {
    ClusterConfig cluster = loadClusterWithStores();
    try (SystemEnvironment environment = new SystemEnvironment();
        WorkerPool diskPool =
            environment.createWorkerPool("backup", BackupDriver.DISK_THREAD_COUNT);
        NettyTransport transport = NettyTransport.create(cluster, Role.OPERATOR, 1);
        ChannelPool channels = new ChannelPool(transport)) {
      BackupDriver driver =
          new BackupDriver(
              environment, channels, cluster, getCallTimeout(), diskPool, this::printProgress);
      OwnerOnlyFiles.createDirectory(outputDirectory);
      BackupManifest manifest =
          driver.createBackup(new BackupDirectory(new SystemDisk(), outputDirectory)).join();
      printResult(
          describeBackup(manifest),
          List.of(
              "Backed up the cluster as of %s to %s"
                  .formatted(getTime(manifest), outputDirectory)));
    }
    return ExitCode.SUCCESS;
  }

  static Instant getTime(BackupManifest manifest) {
    return Instant.ofEpochMilli(manifest.getTimeMillis());
  }

  static ObjectNode describeBackup(BackupManifest manifest) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("time", getTime(manifest).toString())
        .put("groupCount", manifest.getGroupsCount())
        .put(
            "byteCount",
            manifest.getGroupsMap().values().stream().mapToLong(BackupDirectory::countBytes).sum());
  }
}
