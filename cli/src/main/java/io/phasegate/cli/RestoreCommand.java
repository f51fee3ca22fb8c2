package io.phasegate.cli;

import io.phasegate.core.config.ClusterConfig;
import io.phasegate.internal.consensus.protocol.BackupManifest;
import io.phasegate.internal.node.ClusterInitializer;
import io.phasegate.internal.node.LocalNodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = {
      "Verifies a backup, and fills the empty data directories of this host's nodes from it.",
      "Run it with the same backup on every host, instead of `cluster init`."
    },
    footer = {"%nExample:", "  phasegate restore /backups/monday && phasegate cluster up"})
final class RestoreCommand implements Callable<Integer> {
  @Mixin private CommonOptions options;
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIRECTORY", description = "The output of `phasegate backup`.")
  private Path backupDirectory;

  @Override
  public Integer call() throws IOException {
    ClusterConfig cluster = options.loadCluster();
    BackupManifest manifest =
        ClusterInitializer.restoreNodes(
            cluster, new LocalNodes(cluster).getNodes(), backupDirectory);
    PrintWriter output = spec.commandLine().getOut();
    if (options.isJson()) {
      output.println(BackupCommand.describeBackup(manifest));
    } else {
      output.printf(
          "Restored this host's nodes as of %s, with data in %s. Next: phasegate cluster up%n",
          BackupCommand.getTime(manifest), cluster.dataDirectory());
    }
    output.flush();
    return ExitCode.SUCCESS;
  }
}
