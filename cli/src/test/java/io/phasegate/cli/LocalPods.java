package io.phasegate.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.phasegate.internal.node.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the containers of the chart as local processes. Each pod has its own loopback address, and a
 * directory that replaces the root of its mount paths.
 */
final class LocalPods implements AutoCloseable {
  private static final String DOMAIN = ".phasegate.shop.svc.cluster.local";

  private final Path directory;
  private final String clusterFile;
  private final Map<String, String> addresses = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();

  /** {@code directory} has the Secret in tls/, and the service account in account/. */
  LocalPods(Path directory, String clusterFile) {
    this.directory = directory;
    this.clusterFile = clusterFile;
  }

  /** Starts the pod's container on a new address. */
  Process startPod(String name, JsonNode spec) throws IOException {
    addresses.put(name, "127.0.1." + (processes.size() + 1));
    StringBuilder hosts = new StringBuilder();
    if (spec.has("hostAliases")) {
      hosts.append(
          spec.at("/hostAliases/0/ip").asText()
              + " "
              + spec.at("/hostAliases/0/hostnames/0").asText());
    } else {
      addresses.forEach((pod, address) -> hosts.append(address + " " + pod + DOMAIN + "\n"));
    }
    Path hostsFile = directory.resolve(spec.has("hostAliases") ? name + ".hosts" : "hosts");
    Files.move(
        Files.writeString(directory.resolve("hosts.new"), hosts),
        hostsFile,
        StandardCopyOption.ATOMIC_MOVE);

    Path tlsDirectory = createMount(name, "/etc/phasegate/tls");
    for (JsonNode item : spec.findPath("secret").path("items")) {
      Files.copy(
          directory.resolve("tls").resolve(item.path("key").asText()),
          tlsDirectory.resolve(item.path("path").asText()),
          StandardCopyOption.REPLACE_EXISTING);
    }
    Path file = createMount(name, "/etc/phasegate/config").resolve("cluster.yaml");
    Files.writeString(file, relocatePaths(name, clusterFile));
    List<String> arguments = listArguments(name, spec.at("/containers/0/args"));
    arguments.add("--cluster=" + file);
    List<String> options =
        List.of(
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:ActiveProcessorCount=2",
            "-Dsun.net.inetaddr.ttl=5",
            "-Djdk.net.hosts.file=" + hostsFile);
    Process process =
        startProcess(
            name, JavaCommand.createCommand(options, PhasegateCommand.class.getName(), arguments));
    processes.add(process);
    return process;
  }

  boolean runReadinessProbe(String name, JsonNode spec) throws IOException, InterruptedException {
    List<String> command =
        listArguments(name, spec.at("/containers/0/readinessProbe/exec/command"));
    command.replaceAll(
        argument -> argument.replace("$POD_NAME" + DOMAIN, requireNonNull(addresses.get(name))));
    return startProcess(name + "-probe", command).waitFor() == 0;
  }

  Path createMount(String name, String mountPath) throws IOException {
    return Files.createDirectories(directory.resolve(name + mountPath));
  }

  String readLog(String name) throws IOException {
    return Files.readString(directory.resolve(name + ".log"));
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private Process startProcess(String name, List<String> command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(name + ".log").toFile())
        .start();
  }

  private List<String> listArguments(String name, JsonNode array) {
    List<String> arguments = new ArrayList<>();
    array.forEach(
        item -> arguments.add(relocatePaths(name, item.asText()).replace("$(POD_NAME)", name)));
    return arguments;
  }

  private String relocatePaths(String name, String text) {
    return text.replaceAll(
            "/etc/phasegate|/var/lib/phasegate|/build", directory.resolve(name) + "$0")
        .replace(
            "/var/run/secrets/kubernetes.io/serviceaccount",
            directory.resolve("account").toString());
  }
}
