package io.phasegate.cli;

import io.phasegate.internal.node.http.AdminJson;
import io.phasegate.internal.protocol.ServiceBuild;
import io.phasegate.protocol.FormatCapability;
import io.phasegate.protocol.VersionLayout;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "manifest",
    description = {
      "Prints the formats and versions of a build. Needs no cluster.",
      "It runs the static initializer of the class that holds the formats."
    },
    footer = {"%nExample:", "  phasegate manifest web.jar --service web --json > web.json"})
final class ManifestCommand implements Callable<Integer> {
  @Mixin private BuildOptions buildOptions;

  @Option(
      names = "--json",
      description = "Print the JSON that 'can-deploy' and 'record-build' read.")
  private boolean json;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() {
    ServiceBuild build = buildOptions.readBuild();
    TextTable table = new TextTable("FORMAT", "VERSION", "FINGERPRINT", "FIELDS");
    for (FormatCapability capability : build.getCapabilitiesList()) {
      for (VersionLayout layout : capability.getVersionsList()) {
        table.addRow(
            capability.getFormat(),
            layout.getVersion(),
            Long.toHexString(layout.getFingerprint()),
            layout.getFieldsCount());
      }
    }
    PrintWriter output = spec.commandLine().getOut();
    (json ? List.of(AdminJson.toJson(build).toString()) : table.formatLines())
        .forEach(output::println);
    output.flush();
    return ExitCode.SUCCESS;
  }
}
